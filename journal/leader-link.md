# A leader on a bad link

**Superseded** by [fewer-mechanisms.md](fewer-mechanisms.md): this mechanism was removed.

## Problem

Raft replaces a leader only when its heartbeats stop. With 30% packet loss, or a saturated uplink of 0.3 Mbit/s, they are
only late, and every request to the group crosses that link. In `TestLeaderOnABadLinkGivesUpLeadership` (7 real peers on
packet-level home links) such a leader still led when the test gave up after 120 s, in both cases.

## Options

| Option | Result |
|---|---|
| A shorter election timeout, or stepping down at a fixed delay | Not built. Neither tells a bad link from an archive that is slow everywhere, where elections add load. |
| Compare the leader's delay to a majority with its followers', and transfer | Chosen. The leader changed after 25 and 35 s with loss, and 25 and 26 s at 0.3 Mbit/s (two runs each, on a busy machine). With every link slow, the simulator saw no election in 4 minutes. |
| The same, without deferring the former leader's campaigns | It won a later election in the first seed of both simulated cases. |
| The same, with the former leader reporting its true delay | Where the load of leading causes the delay: 27 elections in 4 minutes, against at most 4. |

## Cost

A leader sends one ping in 2 s. During a comparison a peer pings each other voter 4 times a second, however many groups
they share. Followers measure only after the leader has found itself slow, which doubles the detection time, and spares
healthy archives their pings. A comparison without a result delays the next by up to a minute.

A narrow link that is idle has no delay, so its leader stays until the load arrives. The effect on read latency was not measured.
