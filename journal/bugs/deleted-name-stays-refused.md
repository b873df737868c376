# A name with a kept copy was refused again after a store and a delete

- **Found by:** An independent tester of [the fix for kept lost stores](kept-lost-store-is-not-found.md), on real processes. It was a regression of that fix.
- **Symptom:** `get`, `rm`, `put`, `get`, `rm`, `get` exited with 4, 3, 0, 0, 0, 4.
- **Cause:** After a finished recovery, a delete left no tombstone, so the kept copy again made the name undecided.
- **Fix:** The leader marks the delete of such a name. That delete succeeds even without a record, and withholds the kept versions, which stay until their discard. The commands now exit with 4, 0, 0, 0, 0, 3.
- **Cost:** One tombstone for each such name. The first refusal remains: a survivor that missed a replacement looks like a restored one.
- **Test:** `TestNameWithAKeptCopyIsNotFoundAfterADelete`.
