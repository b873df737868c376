# `rclone sync --delete-during` deletes the originals if a listing is refused (open)

- **Found by:** An independent tester of the clients and the S3 gateway, on real processes.
- **Symptom:** Beside one group without a majority, a sync from the archive deleted 50 of 50 local files, and exited with 1. Within the archive it deleted documents if the outage covered only the listing of the source.
- **Cause:** rclone 1.73.3 matches both sides before it examines the error of a listing (`processJob` in `fs/march`), with any remote. With this flag or `--delete-before` it deletes meanwhile. Its default and 1.60.1 keep the files.
- **Test:** `TestKnownIssueRcloneDeletesDuringARefusedListing`.

## Three attempts

A local delete sends no request, so the gateway can only withhold its answer, or `s3-config` can change rclone's settings. Each case ran once, with 20 files and paused witnesses.

| Attempt | Result | Why it was not kept |
|---|---|---|
| `global.delete_mode` in the remote | **0 files left** | rclone ignores that key. |
| `global.track_renames = true`, which implies `--delete-after` | 20 left | `copy` then logs an error in a healthy archive. Every `sync` matches files by hash and renames them, which its user has not asked for. |
| The gateway sends 200, and then spaces until the listing succeeds | 20 left if the outage ends, **0** if the gateway stops first | A `sync` with default flags hung without a message until it was killed after 60 s. It would for as long as a group is lost. |

Refusing the deletes within the archive was not built. A listing does not name the destination of its sync, so each interrupted `rclone ls` would refuse every delete of that machine.
