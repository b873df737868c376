# `revoke --dry-run` listed a bucket marker as a document

- **Found by:** A reading of the code.
- **Symptom:** The preview counted a document without a name, which no listing shows.
- **Cause:** It took every record of the peer for a document.
- **Fix:** It omits markers, as `status` and `audit` do.
- **Cost:** None.
- **Test:** `TestRevokeDryRunListsNoBucketMarker`.
