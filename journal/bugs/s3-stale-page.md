# A page came from an older listing

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** `sync --delete` deleted originals.
- **Cause:** A plain key continued any snapshot.
- **Fix:** Only a marker with the suffix of this process does.
- **Cost:** Other markers gather again.
- **Test:** `TestGatewayContinuesOnlyTheRequestedListing`.
