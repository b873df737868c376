# Tree commands ran for hours on a dead link

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** Each group of 64 documents waited for its own timeout.
- **Cause:** No limit applied to the job.
- **Fix:** After a refusal, a job or listing stops if no peer has sent a byte for the timeout. A limit on the time without a finished file was rejected: absent holders and large files cause that on a healthy link.
- **Cost:** None.
- **Test:** `TestExportEndsSoonAfterItsLinkHasFailed`.
