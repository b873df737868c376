# A wipe between a listing and its adoption passed for a fork

- **Found by:** A reading of [the fix for unknown histories](unknown-history-keeps-deleted-copies.md), confirmed in the simulator.
- **Symptom:** A holder listed a deleted copy, and wiped it before the run offered it to the group. The group kept a version without a copy, refused its name, and made every listing incomplete.
- **Cause:** For a survivor without history IDs, only the unconfirmed wipe shows that its history includes the copy. The leader had removed that entry.
- **Fix:** The leader confirms such a wipe only once the recovery has asked its holder.
- **Cost:** Until then the leader repeats its notice every 2 s, and `status` counts the wipe as unconfirmed.
- **Test:** `TestCopyThatIsWipedBetweenItsListingAndItsAdoptionShowsNoFork`.
