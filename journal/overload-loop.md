# The overload loop

## Problem

On saturated processors a late reply widened the search for a receiver, each further offer needed a handshake, and its dial went on after the offer had timed out.
A search that timed out also halved its batch, so an overloaded archive made more and smaller transfers. Eight peers on a slow machine never caught up.

## Choice

- Only a refusal for space halves a batch. A receiver answers every handoff that is too large with `IsFull`. Matching the error's text was the first prototype.
  A peer of the base format sends that report only for some offers, so its `CodeIneligible` counts too.
- The envelope of a call carries its timeout to the transport, which ends the dial then. An offer that was sent still awaits its reply, because a late reply is a latency sample.
- Four offers at a time may wait for a new connection, and a search that waits for a slot does not widen. The slots are in the core, so the simulator tests them.
  [overload-collapse.md](overload-collapse.md) says why a cap in the transport was not built.

## Measurements

32 peers with 600 objects each and a 60 s epoch, built so that every offer dials. They use 0.12 cores. After a pause of 45 s they share a quota, which stops and resumes them five times a second.
The variants ran once each, at the same time on four cores, beside other work. With 1.3 times the steady load all of them had no overdue object after about 100 s, and so had the last release.
Only a quota of 0.09 cores, which is below the load, separated them:

| Variant | Objects/s in the first 30 s of the quota | Failed dials in the first two periods | Failed handoffs | Objects/s in the last two periods |
|---|---|---|---|---|
| `c229af4` | 40 | 89 | 2 | 174, 203 |
| 16 slots, free after 0.7 s; dials end with their offers | 18 | 417 | 14 | 189, 191 |
| The same, but dials go on | 23 | 150 | 11 | 206, 200 |
| 2 slots, free after 0.7 s | 43 | 148 | 7 | 201, 198 |
| 4 slots, free after 2 s | 38 | 88 | 5 | 220, 219 |

**A wrong guess.** One slot for each handoff that may run, which is 16, bounded nothing. Ending the dials then made it worse than the last release:
handshakes that share a processor all finish late, so they were cancelled just before their end. Cancellation helps only beside a tight bound.
The shipped 4 slots, free after 1.4 s, start as many dials a second as the fourth row, and allow twice as many at once on a distant path.

With 8 connected peers, 3,000 objects each and 0.025 cores, a transfer in the first period had 1.8 objects in `c229af4` and 89 now, against 245 in the steady state. That is the gain of the first rule.

## What is left

`TestPeersUnderAProcessorQuotaRecoverFromAPause` checks the promise, but `c229af4` recovered in such runs too. The simulator's tests of batch sizes and dial slots are the ones that fail without the change.
An overloaded archive still sends 2.1 offers for each transfer instead of 1.3, because uneven backlogs make more receivers decline. [connections.md](connections.md) has an attempt to cut those.
A rotation that finds most of its candidates silent, and does not yet suspect them, asks about three a second.
That made an evacuation beside 33 silent receivers of 36 take 48 and 63 s instead of 6.7 s, so an evacuation waits for a slot only while replies are slow.

## The loop returned

The quota test failed once in a full suite: 3.6 offers for each transfer, 51 failed dials, and 365 objects a second instead of 664. A trace of every offer showed three causes.
In the epoch after the pause, 650 transfers took 1,700 offers.

| Cause | Offers | Rule now |
|---|---|---|
| Hedges, and the offers that followed their refusals. The delay was 2.3 latencies, but an offer that dials took 2 in the median and 4.5 at the 90th percentile. | 890 | A hedge waits for 6 latencies, unless its search is urgent. |
| Among those, one starved sender's. It got no reply, so its latency stayed at 39 ms. Its connections were open, so its hedges took no slot. | Up to 20 in a search | Every hedge takes a slot. |
| Refusals for load, because a backlog makes the loads uneven. | 460 | A congested search accepts 1.5 instead of 1.15 times the mean. The limit for uplinks stays. |
| Refusals by receivers that seemed three times as slow as the sender. They compared with the latency from the start of the search, seconds earlier. | 230 | The latency is read for each offer, and a congested sender omits it. |

The next runs have 32 peers that dial for every offer and need 0.3 cores. They ran side by side on four cores, beside other work. A cell has one figure for each run.

| | Before | Hedges only | Refusals only, with the limit at the cap | Both |
|---|---|---|---|---|
| Epoch after the pause, 0.4 cores: offers for a transfer | 2.5, 2.8, 3.4 | 1.9 | 1.7 | 1.3, 1.2 |
| Objects/s, the pause included | 387, 335, 270 | 342 | 416 | 433, 427 |
| Oldest hold at its end, s | 28, 82, 87 | 91 | 28 | 27, 27 |
| Three epochs at 0.2 cores: offers for a transfer | 2.1, 1.9, 1.9 | | 1.8 | 1.2, 1.2 |
| Objects/s | 472, 532, 573 | | 505 | 550, 553 |
| Fullest peer that answered, MB; the mean is 2.6 | 4.8, 4.5, 5.0 | 4.6 | 5.8 | 5.0, 5.2 |

A backlog now clears in one epoch. Below the steady load the throughput is about the same, because offers are a small part of a transfer's cost.

**The test was also wrong.** It calibrated its quota in one epoch, and allowed 1.3 times that for the next four minutes. On this virtual machine the same steady work,
with no quota and 1.3 offers a transfer, took from 368 to 620 µs an object within ten minutes, depending on what else ran. In the failed run a transfer took 26 ms
in the calibration, and 44 ms with only 0.7 more offers. No system passes with less than its steady load, and a calibration at a dear moment made the test lenient.
The quota now follows an equal archive that runs beside the limited one.

## The quota test on an idle machine

`connected peers with large batches` passed beside the other tests, and then failed alone: 716 objects a second, against a limit of 718. Nothing was overdue, and a transfer still took 1.3 offers, so this is not the loop above.
The peers used their whole quota of 0.12 cores, at about 170 µs an object instead of 107.

**A wrong guess** was that the quota's own signals cost the headroom. Three equal archives ran side by side on four cores. These are their cores in three consecutive epochs:

| Five times a second, in the last two epochs | | | |
|---|---|---|---|
| No signal | 0.062 | 0.055 | 0.066 |
| Stopped for 1 ms | 0.062 | 0.065 | 0.072 |
| Stopped for 170 ms, as under the quota | 0.061 | 0.060 | 0.065 |

So the signals cost less than equal work varies from one epoch to the next. An idle machine was not available, and why that run's work was dearer is unknown. A cost of 170 µs did not recur.

The rate is the processor time used, divided by the work for each object and by the time for each unit of work. The test bounded their product, and the last factor is the machine's.
It now bounds the first two separately, with the same tolerance. A rate below 85% of the reference's fails unless 85% of the quota was used. And no count for an object
(messages, their bytes, handshakes, failed dials, fsyncs) may exceed 1.3 / 0.85 times the steady one, also if the rate is met. The limits on holds are unchanged.
It no longer notices processor time that grows without any count, unless objects become overdue.
