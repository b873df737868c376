# The advice for a nameless record deleted an intact document

- **Found by:** An independent tester of [the fix for incomplete listings](listing-omits-nameless.md), on real processes.
- **Symptom:** After `recover-group --accept-stale --accept-loss`, a healthy holder returned, and every listing failed. The changelog advised `rm --object-id`, which deleted the only copy.
- **Cause:** The leader adopts the copies of a returning peer, but has no sealing key for their names. The error message named `recover-group` first, whereas two documents named only the delete.
- **Fix:** They advise `recover-group`.
- **Later:** [A listing reads such names itself.](returning-holder-fails-listings.md)
- **Test:** `TestListingsAreIncompleteWhileARecordHasNoName` covers the refusal.
