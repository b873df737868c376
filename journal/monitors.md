# Resuming beside a silent voter

## The problem

A replica cannot tell a reboot from a restored backup, so it [waited for every voter](bugs/rolled-back-witness-votes.md). After two reboots and one departure,
four of five witnesses ran, and their group refused everything until an operator acted. `danger` could not evacuate. Ten real processes showed that after 120 s.

## Options

| Option | Result |
|---|---|
| Let one of five voters be silent | Four restored witnesses undo an acknowledged delete (`TestRestoredWitnessesWaitForOneLateWitnessOfFive`). Even one restored disk forks the log; see the fence. |
| The earlier monitors, which kept watermarks in memory while a voter was unresponsive | A power failure erases them, and a healthy group told them nothing. Their silence proved nothing. |
| Monitors save the *appended* position, beside the followers' fsync | It adds no latency. But a leader that dies during a write leaves them an entry that no answering voter has, and the group waits as before. Reasoned, not built. |
| Followers learn of a commit only after the monitors | It would also cover reads. It delays every configuration change by a heartbeat, and a snapshot or a restarted leader still reveals the commit. Reasoned, not built. |
| **Monitors save the committed position, and the leader delays its reply** | Chosen. It replaces the earlier monitors. |

## The rule

- The ledger names three monitors. The leader reports a store or delete once two have saved its position. A resuming replica needs two that have a record, and no later position from any peer.
  A peer without a record does not count, so an emptied disk, a damaged log and an evacuation need no further rule.
- The delay is in one place, around the leader's replies: to a `Commit` of a store, a `Delete`, a `PrepareStore` that repeats an outcome or refuses an item, `GetRecord` and `ListRecords`.
  Clients skip a write whose effect they find in the last two. A new leader saves once before its first such reply, which covers every inherited write.
- A monitor replaces only the record that its caller has seen, and the leader first looks that command up in its timeline. A restored leader therefore cannot erase the evidence, and stops its group instead.
- Monitors are the first 3 of 8 candidates on the ring that answer, and a waiting replica polls all 8. A former monitor is told of each change, and regains its role when it returns.
- Only a waiting client shrinks the set. Otherwise a shutdown that stops the monitors first would leave none for the next start.

**The fence.** The first design had only the monitors. It is unsafe with a single restored disk: a voter acknowledges an entry, is restored, and polls three voters that lack it.
The paused leader wakes, commits the entry on one of those, and the others elect a leader without it. The monitors had answered before that commit.
The answering voters therefore first move to a higher term. `spec/restart.pml` fails without that (`WEAKEN_MAJORITY_OF_OTHERS_ADMITS`), and passes with it (`ALLOWS_SILENT_VOTER`).
The term rises by 1,024, because a silent candidate may hold a lost vote for a term that nobody else has seen. That part is an assumption, not a proof, and the model has one candidate.

**Six voters get one silent voter, not two.** The removal of an answering voter may have committed unseen, and two silent voters and a restored one are a majority of the remaining five.

**The silent voter can return with entries that the group has lost.** Its state is then the most advanced one, and would win a quorum read. It disqualifies itself when it sees a later term at a committed index.

## What cannot be had

- **Restored monitors.** If every running peer is restored to one instant, each has the disk that a power failure at that instant would have left, and that must resume.
- **Writes in a split.** In one execution, all peers lose power and one voter dies. In the other, the group is cut off from its monitors, replaces them and acknowledges a delete; then its disks are restored, and the same voter dies.
  The voters and the former monitors have equal states. Only the new monitors differ, so a rule must either hear from every possible one, or refuse writes when two named ones are unreachable, as in 35% of the groups on the larger side of a 60/40 split.
  Polling the candidates narrows this case to new monitors that are silent too.
- **A read before the acknowledgement.** A quorum read can show a committed write that the monitors have not saved yet. The writer has no acknowledgement, and undoing it takes two restored disks and a silent voter as well.

A lost handoff leaves its copy with the receiver, as a foreign copy. So does a lost rebuild or a lost parity object, and a lost removal of parity only leaves a slot to fill. None of them waits for the monitors, which save them within 5 s.

## A restore of every witness

The monitors also stop such a group, which formerly ran until a holder reported a foreign copy, and never noticed a lost delete. The tests of foreign copies therefore run without monitors.

They do not replace the 60 s for which a rebooted leader keeps the store of an unreachable receiver. The witnesses may start 30 s before all other peers.
Without that delay the leader aborts the store first, and `TestMonitorsStopAGroupWhoseWitnessesAreAllRestored/late_monitors` loses its record.

## Cost

A store or delete takes one more round trip and one more fsync in sequence, and up to three more fsyncs in all. A leader has one call to each monitor in flight, and a monitor writes all groups into its witness log with one fsync.
The first write after two monitors have vanished waits up to 6 s.

`custody bench --parity off --peers 20 --epoch 1h --phases load`, alternately on `bc4b4042` and `a743e6e6`, on 4 cores of a machine whose load average was about 70:

| Objects a second | Before | After |
|---|---|---|
| `--objects 200000` | 19,281 (18,536–21,651) | 18,520 (15,668–20,564) |
| `--objects 10000 --load put` | 744 (716–946) | 643 (557–731) |
| `--objects 600 --load put --concurrency 1` | 113 (111–152) | 85 (82–115) |

The ranges overlap, so only the direction is certain. Home links were not measured.

## What went wrong on the way

- A repeated delete first counted as a new write. A key's walk over its earlier request IDs then paid a round of the monitors for each.
- A store that is split for lack of room kept doubling its backoff after each stored part. It had finished just within its timeout, and the added round trips exposed that.
