# Reads get what rotation leaves

## Problem

A 200 KB document that is read 180 times a second needs 14 times a 20 Mbit/s uplink. Its holder handed nothing off, even in danger.

## Choice

Bodies are paced at the rate that the scheduler leaves, with a burst of 3 s. Documents take turns, and one gets at most 80%, so the burst refills for the others.
The holder admits as many reads as get 32 KiB/s each, half of them for one document, and refuses the rest before it asks the witnesses.
Admission without pacing was not built: one admitted 256 MiB read would starve handoffs for minutes.

## Measurements

`custody bench --links home --seed 1 --epoch 30s --warmup 45s --duration 45s --hot-reads 180`, one run each. The machine was overloaded
(59% and 19% of the packets were late), so the rows show only a direction.

| | Other reads answered | Longest hold duration | Largest peer |
|---|---|---|---|
| The client retries each refusal until its timeout | 3.6% | 60 s | 85 MB |
| The refusal of a busy document is final | 98.9% | 55 s | 87 MB |

Each retry began with a quorum read, and thousands of pending reads overloaded the readers' own host.

A holder that has not yet measured its uplink has no rate, and only the limit of 128 large reads applies. Both runs reached it.
While rotation was paused, the first version still reserved its rate, and a read-back of 7,999 documents had 1,064 refusals; without that, 6.

## Receiving

A handoff's receiver sets `SO_RCVLOWAT` to 64 KiB while that many bytes are certain to follow. On mixed links a peer used 5.7% of a core before and 3.6% after,
in one run each, with other changes in between and a different load on the machine.
