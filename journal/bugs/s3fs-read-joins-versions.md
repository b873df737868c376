# A read through s3fs joined two versions

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** `cat` of 80 MiB exited with 0. It printed 30 MiB of the next version after an overwrite, and the XML of an error and zeros after a delete.
- **Cause:** s3fs 1.90 requests ranges without a condition, and takes a 404 of one for its bytes. [The rule for described versions](s3-mixed-download.md) omitted it.
- **Fix:** That rule covers each GetObject of s3fs, also of an absent key. Its own store counts as a description, because it keeps reading after a flush.
- **Cost:** A large file that another client has replaced must be opened again before it can be renamed.
- **A regression:** A restarted gateway refused recent versions, and a further tester showed that s3fs then discards pending appends. It now admits the first version that s3fs reads. That tester also stored two joined versions by an edit, so the rule covers UploadPartCopy too. `TestS3fsKeepsTheVersionThatItFirstReadsFromANewGateway`.
- **Still open:** A later HeadObject by the mount admits the new version, as trials with `ls -l` and a second `open` showed. A reader that reopens the file and seeks sends the same requests, so a refusal could never end. With `use_cache`, later reads in those trials had cached bytes of the old version, padded with zeros. `TestKnownIssueLookupAdmitsS3fsToAnotherVersion`.
- **Test:** `TestS3fsGetsNoRangeOfAnotherVersion`.
