# Documents shared the failure of another member of their new stripe

- **Found by:** Independent testing of parity.
- **Symptom:** Documents of 4 KB stayed unprotected beside one of 20 MB whose parity fitted no peer, in an archive that was 9% full. Others starved beside a frequently overwritten name.
- **Cause:** A failed job deferred all its members alike, so they returned to one plan and were packed together again. A write drops a stripe that is not yet encoded, which counted as such a failure.
- **Fix:** A lack of space defers only the members of over half the stripe's length. A write defers none, and the written name gets stripes of its own for an epoch.
  The first such write still drops the stripe, because the encoder may not have read that column.
- **Cost:** A stripe of one document has 11 times its bytes until the next restriping.
- **Test:** `TestSmallDocumentsDoNotWaitForALargeOneWhoseParityFitsNowhere`, `TestFrequentlyOverwrittenDocumentStarvesNoOther`.
