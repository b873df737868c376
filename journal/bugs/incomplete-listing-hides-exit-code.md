# An incomplete listing hid permanent failures

- **Found by:** An independent tester of the command line and the Go package.
- **Symptom:** `verify` exited with 4, "retry later", beside files that differed.
- **Cause:** The listing's error was returned before the failures were considered.
- **Fix:** It counts as one more failure.
- **Cost:** None.
- **Test:** `TestIncompleteListingDoesNotHideAPermanentFailure`.
