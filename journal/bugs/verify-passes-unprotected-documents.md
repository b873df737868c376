# `verify --against` passed documents that had one copy

- **Found by:** Independent testing of the clients.
- **Symptom:** After `import --no-wait`, or an interrupted import that `aws s3 sync` had finished, it exited with 0. The loss of one peer then destroyed 15 to 59 of 600 documents.
- **Cause:** A bulk load publishes new names before their parity. `verify` did not look at it, although the manual names it as the proof before originals are deleted.
- **Fix:** A comparison that would succeed first awaits the parity of each document that is not protected. The first fix skipped decodable ones, and so a large document whose manifest alone had parity. `import --no-wait` warns.
- **Cost:** That wait. A reader may now send `AwaitProtection` too, and so can make documents due for their stripes. Without it, a refusal never ended in an archive that is too small for parity, and a warning let `verify && rm` delete the originals. `aws s3 sync` itself still skips such documents.
- **Test:** `TestVerifyAgainstOriginalsAwaitsParity`, `TestVerifyAgainstOriginalsRefusesUnprotectedChunks`.
