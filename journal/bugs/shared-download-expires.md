# A shared download expired while it progressed

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** The leading `Get` was refused when its stream broke after more than the timeout.
- **Cause:** It read the whole body under the deadline of the call.
- **Fix:** Each read renews the deadline, as in `Reader.Read`.
- **Cost:** None.
- **Test:** `TestSharedDownloadResumesAfterMoreThanItsTimeout`.
