# A keyed delete applied again soon after its success

- **Found by:** An independent tester of the core, on real processes.
- **Symptom:** A delete failed, and succeeded with the same key almost 4,096 writes later. 201 writes after that, another process repeated the key, and removed a newer document.
- **Cause:** Each failure gives a key another request ID, and a new process starts with the first. The group had discarded that one's outcome, so it counted as new.
- **Fix:** A delete names the first ID of its key. Once outcomes are being discarded, the leader derives the first 256 IDs, and replays a success of any. `Apply` is unchanged.
- **Cost:** One appended field, and 256 hashes for each keyed delete. A leader of an earlier release does not look.
- **Test:** `TestKeyedDeleteIsFoundAfterItsFirstFailureIsDiscarded`, `TestKeyedDeleteDoesNotApplyAgainAfterItsFirstFailureIsDiscarded`.
