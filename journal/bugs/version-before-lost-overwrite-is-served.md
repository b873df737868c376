# A recovery served the version before an overwrite that it had kept

- **Found by:** A reading of [the fix for a kept store of a new name](listing-omits-kept-lost-store.md), confirmed in the simulator.
- **Symptom:** Every witness was restored to a state before an overwrite, whose predecessor was still on an absent holder. The recovery kept the overwrite and served the predecessor. A write on the condition of that version wiped the kept copy.
- **Cause:** A kept copy counted only if its object had no record.
- **Fix:** It counts if the object has no record with a higher version. The leader also makes the precondition of a delete fail.
- **Cost:** Such a name is refused, and listings are incomplete, until it is stored or deleted without a condition, or the copy is discarded.
- **Test:** `TestVersionBeforeALostOverwriteIsRefusedWhileThatIsKept`.
