# A delete of version 0 hid a lost store that a recovery kept

- **Found by:** An independent tester of [the refusals beside kept copies](listing-omits-kept-lost-store.md), on real processes. It was a regression of that fix.
- **Symptom:** `rm --if-version 0` of a refused name succeeded, and the name was then "not found".
- **Cause:** The leader replaced the precondition of a store of such a name, but not that of a delete.
- **Fix:** It replaces both, since [the fix for lost overwrites](version-before-lost-overwrite-is-served.md).
- **Cost:** None.
- **Test:** `TestDeleteOfVersionZeroIsRefusedBesideAKeptLostStore`.
