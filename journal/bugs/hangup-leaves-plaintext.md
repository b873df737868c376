# A hangup left a plaintext temporary file

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** After SIGHUP, the temporary file of `get` stayed for good.
- **Cause:** Only SIGINT and SIGTERM cancelled a command.
- **Fix:** SIGHUP does too, unless it is ignored, as under `nohup`.
- **Cost:** None.
- **Test:** `TestGetLeavesNoFileAfterAHangup`.
- **Found in the first fix** by an independent tester: A `get` that was blocked on a pipe survived every SIGHUP. Its writes now end with the context. `TestHangupEndsAGetThatIsBlockedOnAPipe`.
