# A listing omitted a lost store that a recovery only kept

- **Found by:** A reading of [the fix for reads of such a store](kept-lost-store-is-not-found.md), confirmed in the simulator.
- **Symptom:** After the recovery of a restored group, a complete listing lacked an acknowledged document, and a create-only store of its name succeeded.
- **Cause:** Only reads considered kept copies.
- **Fix:** While such an object has no record, each page of its group is incomplete, and the error names the way out. The leader replaces the version in the precondition of a store of it by one that never exists. So only that item fails, every release refuses it, and stored entries keep their effects. Its code is *unrecovered*.
- **Rejected:** A refusal of the whole request, which would fail the other objects of its batch.
- **Cost:** A kept version has no name, so every listing of the archive is incomplete until each such name is stored, deleted or discarded. A deleted document suffices, if its copy was not yet wiped and the survivor had missed a replacement.
- **Test:** `TestLostStoreThatARecoveryOnlyKeepsFailsListingsAndConditionalStores`.
