# A new gateway process admits the writes of a misled rclone

- **Found by:** An independent tester of the S3 gateway, on real processes. Another broke the attempted fix.
- **Symptom:** rclone fails to list a directory, the gateway starts or restarts, and rclone overwrites documents in spite of `--ignore-existing` or `--update`. A delete that a placeholder had caused passed likewise.
- **Cause:** The guards are records of failures, in memory.
- **Fix, for deletes only:** rclone's delete needs one of these since the start: a listing, HEAD or GET that covers the key, a HEAD of a parent directory, which rclone sends when it starts, or a refusal of that key. A GET counts before its body is sent; at first it did not, and a write could overtake it.
- **Cost:** After a restart, `rm` in a mount can fail once. Up to two million hashes in memory.
- **Test:** `TestNewGatewayLetsRcloneDeleteOnlyWhatItHasLookedUp`, `TestDownloadCountsAsALookupBeforeItEnds`.
- **Withdrawn, for stores:** `06eb016` applied the same rule to them, and exempted an `mtime` later than the start, which `rcat` normally has. It prevented the overwrites of one rclone across a restart.
  Of 53 fault-free commands of rclone 1.73.3, s3fs 1.90, restic 0.14, the aws CLI and boto3, it failed `copy --no-check-dest --retries 1` to the root of a bucket.
  A tester then showed that an `rcat` which began before the restart got 409 and lost its input, and that `rc operations/copyurl` failed. Their requests equal those of a misled copy, so no rule admits only them.
  `TestNewGatewayAdmitsAnUploadWithoutALookup` and `TestRcloneOverwritesWithoutALookupOnANewGateway` keep them working.
- **Failed attempt, for s3fs with `enable_noobj_cache`:** Its empty PUT got 409, the shell ignored that, and s3fs sent a HEAD and then the appended line alone. Those two requests are also the flush of a file that was open across the restart.
- **Not built:** A file of failures would cover those that an earlier process saw, but not those while no gateway runs or the network is down. A record of lookups cannot replace that of failures: yesterday's run has listed the directory, and its requests equal today's.
- **Still open:** `TestKnownIssueRcloneOverwritesAfterALookupThatTheGatewayMissed`, `TestKnownIssueGatewayForgetsAFailedListing`.
