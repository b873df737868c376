# `import` from a slow disk took an idle link for dead

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** Beside one absent holder, it stopped with "no peer has answered".
- **Cause:** It asks the holders first, and reports an absent one only after it has read the file. That report counted as a request that had waited through the silence.
- **Fix:** That report causes no check of the link. A failed lookup or store still does.
- **Cost:** None.
- **Test:** `TestImportTakesNoIdleLinkForDead`.
