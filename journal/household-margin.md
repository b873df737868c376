# The longest hold beside household traffic

## Problem

At `83ddf28`, seed 1 of `TestRotationIsTimelyBesideHouseholdTraffic` held a document for 70.06 s, against a limit of 70 s. A log of every transfer showed two causes.

1. **The plan counted a batch's own size, but its handoff is filled from later batches of the group.** The late stream had 2 MB, and started 4.8 s before its deadline. A full batch is planned with 7 s.
2. **A stream that starts together with a household flow takes 17 to 22 s instead of 4.** All the worst streams had started within seconds of those flows, on peers with a right estimate and with a setup below 1 s.
   By the link model, a loss in slow start leaves such a stream a window of a few packets, which grows by two in each round trip of about 0.5 s. Windows were not logged.

## Options

The test's scenario in the simulator, seeds 0 to 19. No handoff failed in any row. The fifth and the last row are based on `dcce17e`, the others on `83ddf28`.

| Change | Mean of the longest holds, s | The three longest, s | Share of the uplinks | Streams |
|---|---|---|---|---|
| None | 63.3 | 67.3, 67.4, 70.1 | 53.2% | 1,530 |
| Streams with slack yield to one that the network makes late | 63.5 | 67.0, 68.5, 69.3 | 53.2% | 1,528 |
| That, and every batch is planned as a full one | 62.8 | 65.6, 66.8, 67.2 | 53.4% | 1,541 |
| Both, and few streams start beside a late one | 63.4 | 68.2, 68.6, 69.9 | 53.2% | 1,537 |
| A margin of 4 s instead of 2, unless the link is full | 60.4 | 62.3, 62.7, 65.5 | 55.3% | 1,585 |
| A margin of 4 s, and full batches in the plan | 59.9 | 63.5, 63.6, 64.6 | 55.7% | 1,599 |
| Handoffs of half the size, and full batches in the plan | 67.2 | 70.2, 70.8, 71.1 | 53.8% | 3,008 |
| **The plan counts the bytes that the group can add** | 62.6 | 67.1, 68.5, 70.3 | 53.4% | 1,543 |

## Choice

The last row removes the first cause for 0.4% more traffic. Its gain in the mean is within the spread of the seeds, and **it leaves the tail as it was**: about one seed in 20 exceeds 70 s.
The test's five seeds now have 59.7 to 62.8 s, so an unrelated change of timing can still fail it. Real processes were not measured.

- Only the larger margin moved the whole distribution. It costs 4% more traffic at a 60 s epoch, and `TestRotationKeepsRouterQueuesShort` then measured 56.7% of the uplinks against its limit of 56%.
- Yielding shortened the same four worst streams by up to 3.6 s, but alone it did not lower the mean. Slower streams let the peer start more: 10 or 11 ran instead of 6.
- Smaller handoffs spend a larger part of their time in setup, so the peers with household traffic fell behind.

## What stands in the way

The second cause needs more lead, which costs traffic, or a new connection for the unsent objects, which today counts as a failed handoff.
Streams of 6 s instead of 4 would give that lead without ending holds sooner. They were not tried, because the admission of receivers and `longTransferDuration` depend on that duration.
