# `rclone move --update` within the archive deleted the newer document

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** The HeadObject of the destination failed in an outage. rclone took it for newer, deleted the source, and exited with 0.
- **Cause:** [The guard](s3-failed-head-dates-document-now.md) covered only the key that had failed.
- **Fix:** It also refuses the delete of a key with the same base name. Covering every key would fail unrelated deletes after each Ctrl-C. The key keeps its own refusal, which another key therefore cannot use up.
- **Cost:** One more attempt of a command that deletes an unrelated key with that base name.
- **Test:** `TestFailedHeadOfADestinationRefusesTheDeleteOfItsSource`, `TestAnsweredHeadEndsNoFailureOfAnotherObjectWithItsBaseName`.
