# A version with an old time continued the download of another

- **Found by:** A reading of the code.
- **Symptom:** The retry of a broken download got the new version if its `Last-Modified` was over an hour old: after a long pause of the client, or from a writer with a slow clock or `PutOptions.ModifiedAt`.
- **Cause:** Clocks of two machines were compared, even where the gateway knew which version the client had.
- **Fix:** Each HeadObject and download is recorded, and a recorded description decides at any age. The age counts only without one, as after a restart.
- **Cost:** A mount that has read a document gets 412 for a seek in its successor until it lists it, and no longer for an hour at most.
- **Test:** `TestVersionWithAnOldTimeAdmitsNoRetryOfADownload`.
