# Clients joined two versions

- **Found by:** An independent tester of the S3 gateway, on real processes. Three more broke its fixes: by a restart of the gateway, by a download to a pipe, and by a consumer that paused for longer than the gateway remembered a break.
- **Symptom:** After an overwrite ended a download, rclone and boto3 resumed it, and reported success for a file with both versions.
- **Cause:** They resume without a condition: rclone with a bare `Range`, boto3 by writing the whole object over its partial file, or appending it to a pipe.
- **Fix:** Three rules.
  1. A download is held in memory, so an overwrite does not end it.
  2. Beyond the limits of that memory, or when rclone's connection breaks, the gateway refuses that client an unconditional read of another version for 2 minutes. rclone is refused only the exact rest: refusing it every range also hit new processes after `cat | head`. A client that has stalled meets the break late, so that one is kept until its first refusal, for up to a day for rclone and an hour for others. A close by any other client is no break.
  3. A restarted gateway has seen no break. But rclone always lists or HEADs an object before it reads it, and does neither before it resumes. So it gets a range inside a version of the last hour only if this process has described that version to it.
- **Cost:** Up to 512 MiB, and 20 s before the first byte. Up to two million hashes for rule 3. After a restart, or with two gateways behind one address, `rclone mount` can get 412 for a seek in a new document until it lists it again.
- **Test:** `TestGatewayFinishesTheDownloadOfAReplacedVersion`, `TestBrokenDownloadHasNoContinuationInAnotherVersion`, `TestGatewayRefusesRcloneTheRestOfAnotherVersion`, `TestRcloneJoinsNoVersionsAfterAGatewayRestart`.
- **Still open:** Rule 3 cannot tell two rclone processes of one machine apart: one that lists the new version between the restart and the resumption admits the other, and [identifying the process](s3-failed-head-dates-document-now.md) failed. A broken connection of boto3 has [its own rule](s3-boto3-keeps-tail.md).
