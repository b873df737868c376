# A holder that reached both sides of a split never handed off, and left 15 copies

- **Found by:** An independent tester of rotation and evacuation, on real processes. The seeds with lasting faults then found the same for stores.
- **Symptom:** Each attempt went to a preferred peer on the side without the majority, and left a copy there.
- **Cause:** A receiver wrote its keys without knowing that it could commit. For a store, a leader that found no receiver named a candidate that had not answered.
- **Fix:** A receiver asks the group while the bytes arrive, and writes no key without an answer. A store skips that if its leader has just sent an offer. After a failed stream, offers ask for the check too, so many peers are tested at once.
- **Cost:** One more request to the leader for each handoff. A receiver of an earlier release makes no check.
- **Test:** `TestHolderOnBothSidesOfASplitHandsOffAndLeavesNoCopy`, `TestStoreLeavesNoCopyOnAReceiverThatCannotReachTheGroup`.
