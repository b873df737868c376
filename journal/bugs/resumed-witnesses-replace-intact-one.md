# Resumed witnesses replace the only intact one (open)

- **Found by:** `TestDivergedHistorySeeds`, with seed 1735.
- **Symptom:** Two of three witnesses were resumed from snapshots of their machines, and replaced the third after 30 s. It returned and deleted its log, so the later recovery saw one history, and wiped a store of the other.
- **No rule on positions can do better:** The new route is beyond the intact witness's log. It would see the same route after an ordinary absence, and must then delete its log. Only comparing the contents of the logs could tell, and the others may have compacted theirs. By then the running second history has also called the holders' copies obsolete, as after [any undetected rollback](rolled-back-witness-votes.md).
- **Tried:** In a build overlay, a replaced witness kept its log until a recovery merged it, unless its peer was in danger or leaving. That closes the case. But every witness that is replaced during an ordinary absence then keeps a log for good: seed 2 of `TestSeeds` and `TestLostWitnessIsReplacedIfOnlyOneVoterReachesTheCandidates` fail with a spare replica, and `TestEvacuatingWitnessIsReleasedBesideOneThatCannotBeReplaced` with an unrepaired group. Withdrawn.
- **Narrowed:** A recovery now [compares history IDs](single-survivor-wipes-foreign-copies.md), and keeps such a store if its label has one that the surviving history lacks: `TestRecoveryKeepsCopiesWithAHistoryIDAfterTheIntactWitnessIsReplaced`. A leader that resumes from its memory keeps its ID.
- **Test:** `TestKnownIssueResumedWitnessesReplaceTheOnlyIntactOne`.
