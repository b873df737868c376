# A new gateway process admitted the writes of a misled rclone

- **Found by:** An independent tester of the S3 gateway, on real processes.
- **Symptom:** rclone failed to list a directory, the gateway started or restarted, and rclone overwrote documents in spite of `--ignore-existing` or `--update`. A delete that a placeholder had caused passed likewise.
- **Cause:** The guards were records of failures, in memory.
- **Fix:** A process assumes that every lookup before its start failed. rclone's overwrite or delete needs one of these since then:
  1. A listing, HEAD or GET that covers the key.
  2. A HEAD of a parent directory, which rclone sends when it starts. All its lookups follow that.
  3. A refusal of that key. rclone's next attempt repeats its lookup, if it makes any. A refused copy admits only a copy: a tester showed that `--copy-dest` follows it by an upload.
  4. For a store, an `mtime` later than the start. `rcat` sends a bare PUT and cannot repeat it, but dates it to its own start. The age is taken against `X-Amz-Date`, so no two clocks are compared.
- **Rejected:** By reasoning, not built. A file of failures lacks those that happen while no gateway runs, which is the common case. The new rule cannot replace the records of failures: yesterday's run has listed the directory, and its requests equal today's.
- **Failed attempt:** The same rule for s3fs with `enable_noobj_cache`. Its empty PUT got 409, the shell ignored that, and s3fs sent a HEAD and then the appended line alone. Those two requests are also the flush of a file that was open across the restart.
- **Cost:** 53 fault-free commands of rclone 1.73.3, its mount, s3fs 1.90, restic 0.14, the aws CLI and boto3 ran over an existing document, each on a new gateway. Three with `--no-check-dest` needed their second attempt, and `copy --no-check-dest --retries 1` to the root of a bucket failed. Its requests equal those of a copy whose listing has failed unseen, so no rule admits only one. The others were not affected. An `rcat` that began before the gateway is refused for the same reason. `TestKnownIssueNewGatewayRefusesAnUploadWithoutALookup`. Up to two million hashes in memory.
- **The alternative:** `56a7e44` withdrew the rule for stores, after a tester showed that a refused `rcat` cannot repeat its input. It was restored, because that command reports its failure, whereas the overwrite silently destroys an acknowledged document.
- **A regression:** A GET counted only after its body had been sent, so a write could overtake it, and an existing test failed under load. `TestDownloadCountsAsALookupBeforeItEnds`.
- **Still open:** A second rclone on the machine can supply 1 to 3 for the first, and so can a refusal that is lost on its way. So can an earlier run, if the network loses a listing while the gateway keeps running; [an expiry of lookups failed](#three-builds-with-an-expiry). A file that is edited after the start meets 4. `TestKnownIssueGatewayForgetsAFailedListing`.
- **Test:** `TestRcloneOverwritesNothingAfterALookupThatTheGatewayMissed`, `TestNewGatewayLetsRcloneDestroyOnlyWhatItHasLookedUp`, `TestRefusedCopyAdmitsNoUpload`. `TestRcloneOverwritesWithoutALookupOnANewGateway` covers the exemptions.

## Three builds with an expiry

A gateway sees a network outage only as a time without requests. Each build dropped its record of rclone's lookups after such a time: 5 s in these trials.
With default flags a listing failed after 233 s, so a real limit must be below that. Each command ran once, with rclone 1.73.3 and a real gateway.

| Case | No expiry | As after a restart | Only for uploads of files older than the gateway | That, and once for each key |
|---|---|---|---|---|
| `copy --ignore-existing` loses its listing | **Overwrites** | Right | Right | Right |
| It does so in two runs | **Overwrites** | Right | Right | **Overwrites** |
| It does so after the file was edited | **Overwrites** | **Overwrites** | **Overwrites** | **Overwrites** |
| No fault: `rm` in an idle mount | Right | **EIO** | Right | Right |
| No fault: a slow `rcat` beside an `lsf` | Right | **Fails, and its input is gone** | Right | Right |
| No fault: `copy` pauses after its listing, by `--interactive` or `--tpslimit` | Right | **Every attempt fails** | **Every attempt fails** | Right |
| That, by `--interactive`, with `--retries 1` | Right | **Fails** | **Fails** | **Fails** |

None was kept: each fails commands in a healthy archive, and none protects an edited file, which is what `--ignore-existing` is for.

No rule can separate the cases. A listing, a pause and a PUT are both a slow healthy run, and an earlier run followed by a misled one.
A bare PUT with a recent `mtime` is both the upload of an edited file and an `rcat`, which cannot be repeated.
