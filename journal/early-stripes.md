# Early stripes

## Problem

A version had no parity until its group's stores had paused for a tenth of an epoch, or for at most half of one. At full scale a group gets a write every 34 s, so it rarely pauses for a minute:
the median wait was 110 s, and 59 departures lost 19 documents. The hold existed to fill stripes, but at that rate it gathered only a few documents.

## Options

- **Hold only while stores arrive fast enough to fill a stripe in seconds.** Not built: one hot key, or a small archive with few groups, would keep every document waiting for five minutes, and nothing bounds the bytes.
- **Encode at once, and pause in proportion to the waste.** Not built: one large document would delay the small ones after it.
- **An allowance**, which shipped. Every 2 s the leader takes the smallest documents that have lasted that long, as far as their parity fits a token bucket with the size and rate of the repair budget. The others wait as before.
  So do all during an import, or if over 256 wait, because encoding would slow the load.

The first version packed all documents and then chose stripes, so a small document shared the fate of a large one. The second split a burst of stores at the tick that fell into it, and left 8 full stripes of 12. A burst that has ended now stays together.

## An election made a backlog

A new leader took every document without a stripe for the backlog of an upgrade, which has the repair budget. Among 3,240 peers, 2 of 256 groups therefore needed 10 minutes instead of one to protect an import.
The ledger has no time of a store, and does not know when the setting changed. So only a leader that has itself seen parity become possible has a backlog. The price is that an election within the first epochs of an upgrade lets that group encode at the pace of an import.

## Measurements

Real processes, one run each on four shared cores: `custody bench --links home --epoch 10m --objects 2400 --writes 0.24 --reads 0 --seed 1`, which is 24 homes with lognormal documents. 4 to 7% of the emulator's packets were late.

| | Writes timed | Median | p99 | Stored over the documents' bytes, after 12 minutes | CPU of a peer in the next 30 s |
|---|---|---|---|---|---|
| Before | 23 | 142 s | 297 s | 2.68 | 0.69% of a core |
| After | 172, in a second run with `--duration 12m` | 7.1 s | 24 s | 2.89 | 0.69% |

The simulator, with `-run ProtectionWindows -protection-windows`: one seed, 24 peers, one group of only 512 documents, a 10-minute epoch. Each cell has before → after. Streams include rotation and stores.

| Overwrites | Median, s | p99, s | Derivations | Streams | Peak of the stored bytes |
|---|---|---|---|---|---|
| 4 KiB every 34 s | 124 → 3.4 | 280 → 4.0 | 32 → 129 | 2,435 → 3,677 | 3.4 → 5.1 |
| 4 KiB every second | 126 → 3.6 | 296 → 5.1 | 124 → 347 | 918 → 3,131 | 3.6 → 6.7 |
| 4 KiB every 100 ms | 94 → 4.0 | 174 → 6.1 | 120 → 282 | 705 → 1,863 | 2.9 → 5.3 |
| The same on 3 documents | 61 → 3.9 | 61 → 3.9 | 3 → 3 | 65 → 41 | 2.0 → 2.0 |
| 500 KB every 34 s | 105 → 6.8 | 301 → 8.3 | 35 → 118 | 2,380 → 3,521 | 2.6 → 4.0 |
| 500 KB every 2 s | 147 → 7.0 | 311 → 10.7 | 48 → 227 | 855 → 2,328 | 3.0 → 5.3 |

Eight epochs later every run stored at most 2.02 times its documents, and no hold exceeded the epoch. The peak is 11 times the bytes written since the last restriping, so it matters only in a group that is rewritten within hours.
Nothing else delayed a due version there: new stripes have their own derivations, outside the repair budget. With sleepers the p99 is their absence, since a version whose holder sleeps first waits for it.

Loads are no slower. With `--peers 20 --groups 16 --epoch 10m --phases load`, alternating twice: 13,900 and 24,100 → 26,600 and 25,700 objects a second in bulk, and 1,040 and 830 → 1,100 and 1,060 with `--load put`.


## The daily cycle

`custody bench --scenario daily-cycle --peers 100 --witnesses 7 --groups 4 --objects 4000 --epoch 60s --reads 100` had answered 93.3% of the reads at 30 writes a second. With early stripes one run answered **99.19%**.

- **The lost majority** did not recur: one sample lacked a leader, and no read of the day was refused for it. The earlier run left no logs, so its cause is inferred. I had expected that writes delay a learner, but all 44 replacements ended 30 to 38 s after the witness fell silent, of which 30 s are the timeout.
  The scenario shortens the day 144 times, and not that timeout, so five more peers fall asleep within it. A Monte Carlo model of 40,000 days, with serial repairs of 1 to 8 s, has one of four groups lose its majority in 41% of the runs, and in 34% with instant repairs.
  With a day of 20 minutes it has 1.9%, and with one of an hour none. The outage then lasts until a sleeper wakes, which fits the 145 s. No code was changed for it.
- **The remaining 0.8%** were reads of absent holders; the report's example had no stripe. That fits the window: 30 versions a second, unprotected for 6 s, on 80 holders of which one falls asleep every 6 s, strand 0.4 a second. Each stays so for about 80 s, which makes 30 of 4,000.

## Protection at 83% of the goodput

Parity starts only while no document is due, and on such a link one always is. Protection sends each byte about twice more, as a column and as parity, so the remaining 17% need 2 × 0.83 ÷ 0.17 = 10 epochs at best. Rotating that parity then raises the load to 97%.
The trial let an encoder's outputs start first unless a document had been held for a limit. Simulator, one seed, 18 homes, 4,482 documents of 500 KB, a 60 s epoch:

| Limit | Protected after 12 epochs | Longest hold; in the last epoch |
|---|---|---|
| **Documents always first**, after 11 epochs | 7% | 84 s; 62 s |
| 45 s | 14% | 88 s; 62 s |
| 52 s | 26% | 84 s; 62 s |
| 60 s | 83% | 92 s; 76 s |
| 70 s, stopped after 2 epochs | 32% | 108 s |

Every useful limit pays with the lateness of documents, and one came within 12 s of breaking P5. None shipped. At 47% of the goodput, the unchanged rule protects everything within 4 epochs.

## What remains

A version is still acknowledged with one copy, as P1 prescribes, and an overwrite erases the key of its predecessor, as E2 prescribes. No shorter wait removes the loss, because a holder can vanish in the instant after the acknowledgement.
With W writes a second, a wait of T seconds and N peers, each permanent departure loses W × T ÷ N versions: 0.01 at 30 writes a second, 4 s and 12,000 peers.
Only an acknowledgement after the stripe avoids it, which `put --wait-protected` and `import` give. As the default it would add a derivation and about eight transfers to every write, and refuse writes wherever parity is delayed.
[A write now waits for its parity](confirmed-writes.md).
