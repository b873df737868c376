# A HeadObject that ended at rclone's own timeout set no guard

- **Found by:** An independent tester of [the guard after a failed HeadObject](s3-failed-head-dates-document-now.md), on real processes.
- **Symptom:** After an outage, `rclone --timeout 2s sync --max-age 7d` deleted an old document, and exited with 0.
- **Cause:** The guard ignored a cancelled call, so that Ctrl-C would not affect another rclone. A client that times out closes its connection in the same way, and continues.
- **Fix:** Every HeadObject without an answer counts. That alone still lost the document, so a call that its client has cancelled no longer uses the refusal up.
- **Rejected:** Ignoring only a cancelled first attempt, which is the only one under `--low-level-retries 1`.
- **Cost:** After Ctrl-C, another rclone on that machine is refused its next read or delete of each key that was being looked up, [for up to 30 s](s3-lost-refusal-admits-delete.md). `TestKnownIssueInterruptedRcloneFailsOneReadOfAnother`.
- **Test:** `TestHeadThatEndsAtTheTimeoutOfRcloneRefusesADeleteUntilALookup`, `TestCancelledCallLeavesTheRefusalForItsRetry`.
