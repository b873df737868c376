# A name of both a document and a directory stalled `ls` through s3fs

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** The listing of its parent took 90 s in a healthy archive.
- **Cause:** [The refused lookup](s3fs-append-replaces-document.md) of the directory got 503, which s3fs repeats with growing delays.
- **Fix:** It gets 409. The listing takes 0.1 s.
- **Cost:** None.
- **Test:** `TestGatewayLetsS3fsTakeNoStoredFileForAbsent`.
