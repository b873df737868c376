# A retry in a closed group made a delete apply twice

**Found by** an independent tester of the fix in [recovery-forgets-tokens.md](recovery-forgets-tokens.md), on real processes.

**How it showed.** A keyed delete applied, and another client stored a newer version. The group was rebuilt without the only witness that knew both. A retry of the delete was refused while the group awaited that witness.
After the merge, the next retry deleted the newer version.

**Cause.** The closed group recorded its refusal under the request's ID, and the merge kept that instead of the witness's outcome. The client had also moved on to the next ID of its key's sequence.

**Fix.** Any outcome of a survivor replaces a refusal as `unrecovered`. After such a refusal, a client's next attempt asks about that ID again. [That half was incomplete](interrupted-retry-deletes-twice.md).

**Cost.** Each further attempt adds one log entry for each earlier refusal.

**Test.** `TestDeleteThatAClosedGroupRefusedDoesNotApplyTwice`, which fails without either half.
