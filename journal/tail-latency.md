# Tail latency: what each change gained

Real-process figures are from 32-vCPU KVM guests whose host was at times overcommitted. Each list is in run order, disturbed runs included.
A variant is the full system with one change switched off. [read-path.md](read-path.md) has the changes to the read itself.

## The leader applies before its own fsync (`da83244`)

With asynchronous storage, etcd Raft releases a committed entry only once it is durable locally. If three followers are faster than the leader,
the commit index is ahead of the ledger, and every read waits for the leader's disk. The leader now applies such commands itself.

30 peers, 4,000 handoffs and 300 reads a second, with a build whose `fdatasync` first sleeps 20 ms, or 200 ms in one call of 50. Side by side:

| | Read p99, ms | Two-copy window p99, ms |
|---|---|---|
| Without | 316, 151, 151 | 856, 344, 428 |
| With | 428, 15, 53 | 660, 316, 360 |

The first pair was disturbed. On the real disk there was no measurable gain: 7.6 ms both with and without this and the next three changes, one run each.

Answering from the applied state without waiting for the commit index was considered and dropped. It is linearizable, but a holder could then serve
a copy that a follower already knows to be replaced.

## The sender's check waits at the leader (`38977c0`)

After its last byte the sender waited for the receiver's reply, and then asked the group: four round trips in all. Now it asks at once, and the leader
replies when it applies the commit: two and a half, of which two readable copies exist for two. The verdict is the same, so I2 is untouched, and so is the number of messages.

| Two-copy window p99, measured from the last byte | Without | With |
|---|---|---|
| 100 ms round trips | 1,502, 555, 579 ms | 1,159, 344, 392 ms |
| Loopback, one run | 18.1 ms | 17.3 ms |

## Elections (`4ea1af4`, `0a51ea2`)

The real-process scenario yields three or four outages a run, too few for a tail. A scratch test therefore failed the leader of a five-witness group in the simulator
under 600 seeds, with a command every 10 ms, and timed a client's next `GetRecord`. Cells are p50 / p99 in seconds, and the number above 5 s.

| Leader, one-way latency | Before | Forwarded requests fail when the leader changes | Also: a failed election is retried |
|---|---|---|---|
| Silent, up to 1 ms | 4.0 / 4.0, 5 | 2.8 / 4.0, 5 | 2.8 / 4.0, 0 |
| Killed, up to 100 ms | 0.7 / 4.5, 1 | the same | 0.7 / 3.4, 0 |
| Silent, up to 100 ms | 4.3 / 8.2, 47 | 3.2 / 7.2, 44 | 3.6 / 6.3, 14 |
| Killed, up to 300 ms | 2.1 / 9.4, 96 | the same | 2.3 / 6.2, 49 |
| Silent, up to 300 ms | 4.9 / 11.3, 252 | 4.8 / 11.9, 232 | 4.9 / 9.1, 239 |

The rest is the 2.5 s of silence before any campaign, plus about six round trips. A shorter timeout was not tried, because it would risk false elections on congested uplinks.

- The first version let a candidate abandon its own candidacy. `TestVoteInFlightAcrossRollbackIsNotForgotten` failed, rightly: slow votes are not a failed election.
- The first measurement showed outages of 20 s in 5 to 9% of the seeds at low latency. The leader had died in the first 2 s, while another founder was still in its restart check, which then waits 20 s by design.
- The changed random draws exposed an unrelated delay. A search for a receiver among silent peers took 700 ms for each and 5 s for the last, so a stopping peer waited
  for its whole timeout. The search now doubles its offers in flight and ends after about 5 s (`a147582`). Its gain in a split was not measured by itself.

## Reads in a storm (`ec83aa6`)

The storm's reads are slow in one second only, in which 53,000 extra handoffs saturate all 32 cores: each fleeing peer started eight streams of 1 MiB.
They finish no sooner than two would, since the storm's 6 s are spent on the seats. Read p99 over the storm, in ms. The host starved the second and third rounds.

| Variant | First round | Second | Third |
|---|---|---|---|
| Up to 16 handoffs and 8 MiB | 266 (66 in an earlier, undisturbed run) | 4,438 | 487 |
| The same with `GOMAXPROCS` 4 | 47 | 6,554 | 344 |
| 3 handoffs | 21 | 509 | 579 |
| 1 handoff | 29 | 196 | 64 |

A fixed small count would starve a slow link with long round trips, or a fragmented archive. An evacuation now runs two handoffs, and more up to the measured reply time at 50 MB/s.
Alternating runs of the final code gave 316, 17 and 21 ms with that bound, and 133, 30 and 29 ms without. The host disturbed the first pair.
The gain is about a third, less than the table suggests.

## Open

- With a frozen leader the longest outage of a run was 3.8 to 6.1 s over nine runs on real processes, and above 5 s in five of them. The simulator's worst case at that latency is 4.0 s.
  The difference is not explained. One suspect is the router: each new call may try the frozen leader again, and then waits 1.5 to 3 s before the next witness.
- In a split, 4 to 63 of about 45,000 reads a run were refused with a code other than "holder unreachable" or "no majority". They may be reads that the client's
  limit queued behind a holder without a majority; that was not confirmed.

## Ideas that were not built

- Encoding checkpoints outside the event loop. By arithmetic a peer at 67,000 handoffs a second stalls for about 30 ms a minute, which is below the 99th percentile.
- Giving keys and wipes priority over bulk fsyncs. They are already in their own file, and the window is half of its target.

## A frozen leader, again

The reply "lost its leader" arrives after an election's wait and counted as a latency sample, so the router then paused for up to 2 s. Without that sample the
longest outage in three alternating runs with 100 peers was 2.8, 3.4 and 3.8 s, against 4.3, 3.3 and 4.3 s. In the simulator 11 of 1,000 seeds still exceed 5 s,
because a repeated call waits 1.5 s on the suspect leader.

**Failed:** hedging at once past a suspect witness cut that to 2 of 1,000, but with it the simulator suite did not finish and its memory grew without
bound, apparently in a loop of messages to the local replica. It was dropped.

In a split, the reads that were refused "where holder and majority are up" had timed out in the client's limiter behind holders without a majority, and were
misreported as `overloaded`. They now report `no_majority`. No more reads are answered than before.
