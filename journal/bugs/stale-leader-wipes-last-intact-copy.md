# A leader with a stale ledger had the last intact copy wiped

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** A record had been `corrupt` for seconds when a peer with an intact spare copy started. It wiped that copy: in 9 of 10 runs beside a deposed leader in a split, and in 5 of 16 during an election.
- **Cause:** `CheckCopies` was answered from any applied state, because *obsolete* had been final. The rescue ended that: damage turns an obsolete copy into a spare.
- **Fix:** An answer with *obsolete* needs a majority's confirmation after the question arrived. A sender that asks before its handoff's commit is proposed gets that from the commit. Any other needs a `ReadIndex` round.
  Afterwards 16 of 16 archives rescued the document in an election, and 3 of 3 in a split. Three more runs of the second script ended in its setup, where a listing failed during an election.
- **Cost:** One round of heartbeats before the wipe of a deleted or overwritten copy, and of a sent one whose holder asks late.
  The changed schedule took one seed of `TestSharesFollowUplinks` to 70.8 s against its limit of 70, which [no build meets on every seed](../lateness-at-high-load.md).
- **Test:** `TestDeposedLeaderOrdersNoWipeOfTheLastIntactCopy`.
