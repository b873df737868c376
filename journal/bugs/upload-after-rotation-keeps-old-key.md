# An upload that began just after a key rotation could never succeed

- **Found by:** Independent testing of the clients.
- **Symptom:** Every UploadPart got 503, also once the gateway had the new key.
- **Cause:** The upload fixed its key generation when it opened, from keys that were seconds out of date.
- **Fix:** Its first stored chunk fixes the generation.
- **Cost:** None.
- **Test:** `TestUploadWithoutAChunkOutlastsAKeyRotation`.
