# A returning holder made every listing fail

- **Found by:** An independent tester of [the fix for incomplete listings](listing-omits-nameless.md), on real processes.
- **Symptom:** After `recover-group --accept-stale --accept-loss`, a healthy holder returned. Every listing was refused until the administrator repeated the command.
- **Cause:** The leader adopts the copies of a returning peer, but has no sealing key for their names.
- **Fix:** A listing reads the header of each nameless record, and applies its prefix and delimiter to that name. It is still refused if a header is unreadable or has another version. An independent tester got that refusal beside an overwrite, with the advice to delete the object; the message now advises a retry first.
- **Rejected:** Writing the name back. Only an administrator may describe a record.
- **Cost:** Each listing reads those headers, whatever its prefix, until `recover-group` has run again.
- **Test:** `TestListingsNameTheDocumentsOfAHolderThatReturnsAfterARecovery`.
