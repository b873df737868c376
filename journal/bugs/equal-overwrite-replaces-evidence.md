# A change of metadata replaced the depositor's signature

- **Found by:** Independent testing of large documents and of the archivist's commands.
- **Symptom:** After `aws s3 cp` onto the same key from 8 MiB on, or `import --metadata --overwrite`, `stat` named the writer as the depositor and that moment as the time. The signature was gone for good. So it was after `put` or PutObject with equal contents.
- **Cause:** Only CopyObject and a key rotation passed the evidence on. Every other path signed anew.
- **Fix:** The step that seals every store looks up the current version, and keeps its evidence if that is valid for the new contents. `put`, `import` and every S3 write ask for that with `PutOptions.KeepsEvidence`. A version with invalid or no evidence, or without a readable copy, is signed anew, as its repair needs.
- **Cost:** One lookup for each `put` and S3 write that may overwrite, and one read of the trailer if the contents are equal. On 10 peers of a loaded machine without parity, the median PutObject of 2 KB took 8.9, 11.2 and 10.9 ms, against 7.6, 11.4 and 7.5 at `ba9d0474`. A Go program keeps the documented default of a new signature.
- **Test:** `TestOverwriteWithEqualContentsKeepsTheEvidence`
