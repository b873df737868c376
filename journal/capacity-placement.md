# Placement follows each uplink

## Problem

Peers were balanced by object count, so a 5 Mbit/s home received as much as a 100 Mbit/s one and held it far past the epoch.
A volunteer's upload limit was a hard refusal, so a shorter epoch stopped all rotation and evacuation.

## Choice

A peer's capacity is the lower of 3 times the mean load and what 92% of its uplink sends in an epoch. One number, bytes over capacity,
then covers both the cap and lateness. Each answer to an offer reports bytes and uplink. Candidates are uniform, so a sender's last 16 answers estimate
the archive's utilization, and its offers ask for a peer at most slightly above that. The tolerance shrinks as the links fill.
If all decline, the least loaded one takes the batch anyway.

Not built: uplinks in the directory with a weighted draw, which gossips every new measurement and makes receivers easier to predict;
and always comparing several candidates, which costs a handshake each even in an idle archive.

## Measurements

Longest hold duration in seconds, simulator, 18 peers, a 60 s epoch, up to five seeds; a series ended at the first seed above 70.
"By count" already refused first offers above 92% of the uplink.

| Uplinks in Mbit/s; load as a share of 20 Mbit/s | By count | By utilization |
|---|---|---|
| 4 on a sixth, else 200; 60% | 231 | 64 to 69 |
| 5, 20 and 100; 47% | 90 | 62 to 63 |
| The same, while a sixth evacuate | 89 | 66 to 75 |
| 5, 20 and 100; 85% | 274 | 76 |
| All 20; 85% | 75 on the third seed | 65 to 76; fullest peer 1.05 to 1.10 times the mean |

- Asking 12 candidates instead of 8 while all are full gave 71 in the fourth row. The scheduler changed in between, so that gain is not isolated.
- In the storm I suspected the slow peers, and gave an evacuated batch at least three times its own upload time: still 75. The late peers were ordinary ones, whose
  plans have no slack for a new early deadline. A first hold duration of at least the upload time of the whole inventory gave 60 to 67.
- The first version preferred a receiver with a slow downlink, which never measures its uplink and so accepts everything, to a good one that had declined.

On the packet network (`custody bench --links mixed --seed 1`, one run each, on an overloaded machine) the longest hold duration by count was 209 s and still growing.
By utilization it was 68 s after `--warmup 190s`, and 155 s within that warm-up: the benchmark imports before any link is measured,
so each slow home starts with about two epochs of upload. A fast import into a new archive has the same effect.
