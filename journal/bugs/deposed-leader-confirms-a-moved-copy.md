# A deposed leader's answer kept a duplicate until the next sweep

- **Found by:** An independent tester of the core, as a lead, and then the simulator.
- **Symptom:** A sender restarted before its wipe, and asked a resumed leader that had missed the handoff. It kept the copy although it reached the majority again.
- **Cause:** A leader answered *current* without a majority's confirmation, and that answer ends the holder's checks until its sweep.
- **Attempt:** Confirming *current* like *obsolete* fixed the case, for one `ReadIndex` round in each check. It was dropped because three simulator tests then failed. In `TestPeerCostDoesNotGrowWithThePopulation`, four times the peers cost each 1.33 times the messages in a storm, against a limit of 1.3. The others were seed 486 of `TestRescueSeeds`, and `TestPredecessorOfALostAdoptedStoreStaysOrphanedInTheNextGeneration`. The changed schedule alone may explain all three.
- **Fix:** The holder asks for that confirmation, with `CheckCopies.ConfirmsCurrent`, only if the answer would end its checks: after a start or a handoff. Seed 486 was [a bug of the client](ping-shares-a-dial-of-an-old-address.md).
- **Cost:** One `ReadIndex` round for each such check, and one appended field.
- **Test:** `TestDeposedLeaderDelaysNoWipe`.
