# Review of what users touch

The review was made by a model that wrote none of the code. It ran each command with good and bad input, from a release
archive and from a clone, and followed the guides in a private network namespace, so that the default ports applied.
It read the clients' write, read and listing paths, the commands, the gateway, and the audit and recovery.

## Wrong or misleading results

| Finding | How it showed | Change |
|---|---|---|
| `import` skipped documents on a revoked holder | After `revoke --force`, 36 of 301 documents were unreadable, and `import` of the originals printed "300 unchanged" and exited with 0. A user could then have deleted the originals. | A document on a peer that is revoked or has left is stored again. One on a merely unreachable peer still needs `--force`: replacing it would leave a spare copy on a disk that cannot wipe it. |
| A key backup could be impossible to restore | A trailing space in the passphrase file became part of the passphrase. | Passphrases are trimmed and in NFC, from every source. |
| A reachable holder was reported as `holder_unreachable` in a split | The holder waits 3 s for its group, and a read's last attempt has 2 s. The client took the silence for a dead peer, although its pings were answered. | A stall with answered pings is `no_majority`. A holder whose disk hangs now gets that code too; the message says only what is known. |
| `TestClientSlowReaderNeverMixesVersions` failed once in 11 runs | A wipe zeroed the key, ran fsync, and only then ended the reads. Meanwhile a scan showed no copy while the holder still streamed it. With 3 s added before the fsync, the test failed 3 times of 3. The bytes were a correct, complete version. | Reads end before the key is overwritten. With the same delay the unchanged test passed 3 times of 3. |
| Stores with one key could cancel each other until they timed out | A test failed once with "transfer is not pending". A store backed off between its prepare and its stream, and each prepare cancels the other's. Two clients did not repeat it in 12 runs; six clients with a 2 MiB document failed in 4 of 16. | After a cancellation the store backs off before it prepares. The six clients then passed 16 of 16, in at most 6.4 s. |
| `join` stated the cost at the epoch of `init` | After a change from 10 minutes to an hour, it would overstate the cost six times. | The invitation carries the current epoch. |
| `ls --holder` with a mistyped ID, and `export` with a mistyped prefix, succeeded silently | After a raid, an empty list reads as "nothing was on it". | Both warn. |

## Failures and obstacles

- `aws s3 cp` between keys above 8 MiB failed on GetObjectTagging, with version 2 of the aws CLI. The call now returns an empty
  set, which is true because writes with tags are refused. The test no longer passes `--copy-props`, so it also runs with version 1.
- `dev` printed a relative profile path and assumed an installed binary. Its lines now work in any terminal, also after `go run`.
- A usage error was not JSON if `--json` followed the bad flag.
- `get` could not write a file whose name is near 255 bytes, because the temporary name was longer.
- Only the peer lists and rosters could be UTF-16. Now every typed file can.

## Considered and left

- **`danger --wait` on an emptied disk.** It said SAFE with the peer stopped and 0.5 s after its start, and listed the missing
  copies 5 s later, once the witnesses had reminded it. To know at once, the peer would have to ask every group, and one group without
  a majority would then keep a volunteer in danger at a machine that holds nothing. Both answers mean "switch off", and `audit` listed all 13 losses.
- **`control.sock`.** `cp -r`, `cp -a`, `mv` across file systems and `tar` all succeed on a killed peer's directory. Library copies that
  accept only regular files do not. Each other location can make `danger` miss a running peer (see local-control.md), which is worse.
- **ListMultipartUploads** stays 501. `cp`, `mv`, `sync` and `rclone purge` do not need it, and uploads expire. `rclone purge` logs an error about versioning, and succeeds.
- **S3 writes on a slow uplink.** The reply comes after the store, and the AWS tools wait 60 s. Finishing the write after the client has gone would let a
  retry collect the result, but would also apply writes long after their caller gave up. The page tells users to raise the timeout. This was not measured.
- `export` does not call fsync. A second run repairs what a power loss damaged.

## Logic that was written more than once

| Logic | Copies | Now in |
|---|---|---|
| Removing a byte order mark | 5 | `textfile` |
| An unlinked temporary file | 3 | `fsutil.TemporaryFile` |
| A bounded parallel loop; a sleep that ends with a context | 3; 2 | `concurrency` |
| The test for an empty disk | 2 | One function |

The only dead code was two parts of the peer launcher. A scan for repeated lines found mostly import blocks and generated code.

## Input variants

165 variants of a founder list, a roster, an alert list, a profile, an invitation, `peer.toml` and a passphrase file (line endings,
encodings, separators, title rows, damage) gave one wrong result, the passphrase above. The other rejections were of invalid TOML, invalid
values, or files that lack required content.

## Small and large archive

Seconds, one run each: 12 local peers and the client on 8 cores, 64 groups, documents of a few bytes, and much other work on the machine.

| Command | 100 documents | 200,100 documents |
|---|---|---|
| `put`, `get`, `stat`, `history`, `rm` | 0.03 to 0.18 | 0.03 to 0.17 |
| `status`, `peers`, `groups`, `transfers`, `ls --stranded` | 0.06 to 0.08 | 0.06 to 0.08 |
| `ls b/few/`, which has 100 | 0.06 | 0.07 |
| `ls b/fe`, the same 100 | 0.06 | 0.97 |
| `ls`; `audit` | 0.08; 0.11 | 1.46; 1.08 |
| `doctor`; `inspect` | 0.03; 0.02 | 0.12; 0.21 |
| `import`; again; `export` | 0.85; 0.07; 0.10 | 6.8; 1.8; 12.3 |

The one cost that follows the archive instead of the result is a prefix that ends inside a segment. Names are encrypted by
segment, so only the client can match part of one. The command reference says to end a prefix with a slash.
