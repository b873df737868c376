# A read through s3fs joined two versions

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** `cat` of 80 MiB exited with 0. It printed 30 MiB of the next version after an overwrite, and the XML of an error and zeros after a delete.
- **Cause:** s3fs 1.90 requests ranges without a condition, and takes a 404 of one for its bytes. [The rule for described versions](bug-s3-mixed-download.md) omitted it.
- **Fix:** That rule covers each GetObject of s3fs, also of an absent key. Its own store counts as a description, because it keeps reading after a flush.
- **Cost:** After a restart of the gateway, an open file of the last hour gets EIO.
- **Still open:** A later HeadObject by the mount admits the new version, as trials with `ls -l` and a second `open` showed. A reader that reopens the file and seeks sends the same requests, so a refusal could never end. With `use_cache`, later reads in those trials had cached bytes of the old version, padded with zeros. `TestKnownIssueLookupAdmitsS3fsToAnotherVersion`.
- **Test:** `TestS3fsGetsNoRangeOfAnotherVersion`.
