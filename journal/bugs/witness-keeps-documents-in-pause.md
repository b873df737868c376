# A new witness kept its group's documents while rotation was paused

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** 90 s after a repair it still had 7 to 9 copies.
- **Cause:** A pause stopped every handoff except those of an evacuation.
- **First fixes:** A witness handed off after 10 minutes of a pause, and then after 50 s. The delay spared the moves of a learner that is removed again, but for that time a voter had both the documents and their log.
- **Fix:** A learner hands off at once, and the leader promotes it only when the ledger lists no intact copy and no pending transfer on it.
  All other repair waits for a learner, so the wait is bounded. A learner that moves nothing for 30 s yields to another, and the third in a row is promoted. A group that would not survive another failure, or has a voter in danger, waits 5 s.
- **Wrong guess:** That only the tests of this rule would notice. Ten others assumed that a paused copy stays on its holder, although a recovery or a salvage had made that holder a witness.
- **Cost:** A repair, a recovery or a salvage moves documents in a pause. In a small archive a replacement takes as long as the learner's handoffs. A kept copy leaves at its next check, and the promotion does not wait for it.
- **Test:** `TestLearnerVotesOnlyAfterItsHandoffs`, `TestLearnerThatCannotHandOffYieldsToAnotherCandidate`, `TestRepairEndsIfNoCandidateCanHandOff`, `TestNewWitnessHandsOffAKeptCopyInAPause`.
