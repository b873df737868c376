# A refused handoff made its holder wipe a foreign copy

- **Found by:** An independent tester of the fix for foreign copies, on real processes.
- **Symptom:** After a restore of every witness, a running holder wiped the only copy of a lost store.
- **Cause:** Its own refused `PrepareHandoff` took the position of that store. The entry named the object, so it counted as having prepared the copy.
- **Fix:** An entry prepares a handoff only of a copy whose transfer precedes it.
- **Still open:** For a copy without a [history ID](late-holder-wipes-foreign-copy.md), another entry at that position still hides the contradiction if it stores the same name, or hands off an earlier copy of it.
- **Test:** `TestRefusedHandoffAtThePositionOfALostStoreLeavesItsCopyForeign`.
