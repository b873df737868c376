# Which fork detectors the monitors make unnecessary

A recovery has several detectors for a log with two histories. Without four of them all its simulator tests had passed, so the guess was that timeline IDs and the [monitors](monitors.md) cover them.

That guess was wrong: the tests lacked two cases.

- **An aborted store.** Witnesses are restored to a state in which a store is pending, and abort it. The label of its copy names the transfer, which both histories have, so no timeline ID differs.
- **A resumed leader.** A leader that resumes from a snapshot of its memory keeps its timeline ID.

The monitors prevent neither. A restored group runs while its monitors are away, and a resumed one makes no restart check.
Each detector was removed by itself, and each removal loses an acknowledged store:

| Detector | Test that fails without it |
|---|---|
| No survivor reaches the route | `TestRecoveryKeepsAnAbortedStoreOfASurvivorThatLacksTheRoute/before_the_route's_position` |
| A survivor contradicts the route | The same test, `beyond_it` |
| A survivor has the proof of `DisqualifyGroup` | `TestRecoveryKeepsAnAbortedStoreOfADisqualifiedSurvivor` |
| Most voters have lost writes | `TestRecoveryKeepsAnAbortedStoreOfAMajorityThatHasLostWrites`. The simulator cannot resume a process from memory, so the test sends the watermarks itself. |
| No wipe before every ledger has merged (`fork_awaited.go`) | `TestRecoveryKeepsAnAbortedStoreUntilTheOtherSurvivorHasMerged` |
| Two ledgers have different writes (`fork_writes.go`) | `TestOutdatedSurvivorKeepsAStoreThatAResumedLeaderHasLost`, in package `ledger` |
| One ledger lists what the other has ended (`fork_contradictions.go`) | `TestSurvivorKeepsAStoreThatAResumedLeaderHasAborted`, in package `ledger` |
| The leader reads the transfer's entry (`unprepared_copies.go`) | `TestForeignCopyWithoutAHistoryStaysOnARestartedHolder`, for labels of earlier releases |

The two comparisons of ledgers also run when a merge is applied. Without them, a replica would apply a stored or replicated merge differently from `c229af4`.

Only the monitors of watermarks were deleted, whose job the new monitors do.

## Rejected

- **One rule for three clauses of `mayBeForked`:** assume a fork if any survivor is disqualified (`48f4374a`). It saved 33 lines and passed the recovery tests on 200 new seeds.
  But it also fires for one damaged log among intact survivors. A deleted version with a remaining copy then blocks its name and every listing until the administrator discards it.
- **Never wiping on a missing record** would make every detector unnecessary. A ledger has no tombstones, so every recovery would have that cost.
