# Recovery of many groups

The rules for a group that awaits a witness are superseded by [recovery-verdicts.md](recovery-verdicts.md).

## Problem

Each run of `recover-group` asked every peer about one group, and waited for every peer that was asleep. The command and the simulator
also had separate drivers, so removing the fence from the shipped one failed no test.

## Options

| Option | Result |
|---|---|
| Concurrent single runs | Not built: groups × peers requests in each step, and each lists a disk once per group. |
| One run, all groups in lockstep | Chosen. Each step is one request per peer. A group that cannot recruit voters delays the opening of the others by 60 s, but not their rotation. |

The driver runs one step per call, so the simulator suspends, races and kills the shipped code. A silent peer holds one of 256 slots for 0.5 s, not for its 6 s timeout.

## Sleeping witnesses

At first a sleeping witness blocked its group even if most voters were revoked, because it may be the only one that knows of a delete or a refused store.
With 30 of 60 peers lost and 10 asleep, that left 72 of 128 groups blocked and rebuilt 30.

| Option | Result |
|---|---|
| Ignore its ledger | A deleted document or a refused store returns. It is now a mutation that `TestSleepingWitnessSeeds` catches. |
| Start a further generation from it when it wakes | Not built: its knowledge is void unless the generation between provably never opened, and that one's handoffs would have to be adopted again. |
| Start closed, let no version supersede another, and merge its ledger when it wakes | Chosen. Knowledge that a version is gone only grows, so merges need no order. |

The witness sends its ledger by itself, so one that wakes up in danger does not wait for the administrator.
A group stays blocked if its unrevoked voters could form a majority. It has lost nothing, and heals when they wake.

## Measurements

60 real peers, 128 groups of 5, 3,840 documents, on a 32-core machine with a load average above 70. One run each. Sleeping peers are frozen at the
moment of the loss, which is the worst case: no repair has replaced them. Times are from the start of `revoke`.

```sh
go test ./test -run AfterMassLoss -v -mass-loss-peers 60 -mass-loss-groups 128 -mass-loss-lost 20 -mass-loss-asleep 13
```

| Lost | Asleep | Rebuilt | Blocked | Both commands ended | Rebuilt groups have rotated |
|---|---|---|---|---|---|
| 10 | 0 | 3 | 0 | 8.2 s | 8.8 s |
| 20 | 0 | 24 | 0 | 8.3 s | 8.9 s |
| 30 | 0 | 66 | 0 | 9.1 s | 9.7 s |
| 10 | 16 | 3 | 43 | 14.5 s | 15.5 s |
| 20 | 13 | 14 | 62 | 14.4 s | 16.9 s |
| 30 | 10 | 30 | 72 | 14.7 s | 15.1 s |
| 30 | 10, with the merge, at a load average above 200 | 58 | 46 | 20.5 s | 25.9 s |

Two timeouts of 6 s dominate: one for the sleeping peers, and one for the groups without a majority.

`TestRecoveryOfAllGroupsAsksEachPeerOnce` runs the driver against 12,000 mock peers and 1,024 groups, with a sixth revoked, a third of the rest silent,
round trips of up to 160 ms, and no limit on CPU or bandwidth. In simulated time 40 generations start at 24.9 s, and their copies are adopted at 43.5 s. 378 groups, whose majority only sleeps, wait for a witness.

## Where claims and fences are kept

In the witness log they would keep an evacuated peer's log from being empty. In the directory file they were discarded with it. They now have two equal,
checksummed files. A peer that loses both still grants claims, so that it can be a bootstrap member, but its grants count towards no majority.
