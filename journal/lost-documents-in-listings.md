# Lost documents in listings

**Problem.** After 27 of 400 documents were lost with their holder, `rclone check` printed "0 differences", no sync repaired
anything, and `ls`, `stat` and `import` showed no damage. All of them read only the witnesses' records, and a record changes only
when the holder reports damage. A dead, paused or revoked holder reports nothing.

## Who knows that a copy exists

| Option | Result |
|---|---|
| The client's directory marks revoked holders | Misses dead and paused holders, and depends on a cache that may be old. Not built. |
| Ping each holder, as `ls --stranded` did | Misses a holder that has lost its disk, and a revoked one that still runs. Removed. |
| Ask the leader which holders are revoked, and the others to decrypt the first chunk of each copy | Chosen. It is the question that `audit` asks. |

Requests to one holder are combined, up to 512 copies, so their number follows the holders and not the pages. A silent holder
costs one timeout for each pass. An absent copy is usually one that has just moved, so its record is read again.
`import` and `export` ask only about the documents that they may skip.

`custody ls`, in seconds, alternately, against `custody dev` with 12 peers on one busy 32-core machine, just after the import:

| Documents | `--records-only` | Default |
|---|---|---|
| 20,000 of 4 KiB | 0.209, 0.212, 0.222 | 0.236, 0.215, 0.217 |
| 2,000 of 200 KB | 0.055, 0.066, 0.059 | 0.073, 0.067, 0.083 |

This hides the real costs, which were not measured: a connection to each holder, and a cold read of up to 64 KiB for each document.
`Stat` and HeadObject first made three calls instead of one. The leader's reply already marks a revoked holder, so they now make two, except for an administrator.
100 calls of `Stat` on loopback took 95, 91 and 101 ms with three, 77, 66 and 64 ms with two, and 46, 46 and 45 ms without the holder.

## What an S3 listing shows

S3 has no field for damage, so the choice follows from what sync tools do. Only the last option was built.

| Option | Result |
|---|---|
| Omit the key | An upward sync repairs it, but a downward one deletes the last original. |
| Fail the listing | Safe, but some volunteer is always asleep, so no large listing would ever succeed, and nothing is repaired. |
| Change only the ETag | The aws CLI and `rclone --size-only` never compare it. |
| Size 0 | Equals an empty original, and invites a client to create the file without a GET. |
| Size plus 1, an ETag of zeros, the date 1970-01-01; HEAD and GET get 503 | Chosen. Tested with rclone 1.73 and the aws CLI, in both directions. |

With 7 of 40 documents lost, `rclone copy --update` and `--ignore-existing` exited with 0 and repaired none; `--no-traverse` repaired all.
A HEAD that returned the placeholder with 200 should satisfy `--update`, but every script that tests existence with HEAD would then pass.

## Review

By models that wrote none of the code, before wire version 2.

- `import` skipped documents on a revoked holder. After `revoke --force`, 36 of 301 documents were unreadable, and `import` of the originals printed "300 unchanged" and exited with 0. A user could then have deleted the originals.
  Fix: A document on a peer that is revoked or has left is stored again. One on a merely unreachable peer still needs `--force`: replacing it would leave a spare copy on a disk that cannot wipe it.

## What the promise checker found: lost copies were not listed

A holder restarted on an old disk while two other peers were paused. A minute later `ls --stranded` still omitted 10 of its
lost objects. Reads of them were refused correctly.

A holder cannot know what it lost, so each leader lists its objects to it after a restart. That was one unacknowledged message,
from whoever led when the gossip arrived. The fallback was the scan for overdue objects, which takes an epoch and does not run
while rotation is paused. The record does not show whether the message or the leader was lost. The simulator reproduces both
(`TestLostCopyIsListedAlthoughItsReminderIsLost`, which fails without the fix).

| Option | Judgement, not measured |
|---|---|
| Every new leader reminds every holder | About 12,000 calls per election at full size. |
| The restarted holder asks every group | 1,024 calls and ledger scans per restart. |
| Scan during a pause too | Every object is soon overdue, so every group calls every holder every 15 s. |
| **Repeat until acknowledged; a new leader covers the restarts of the last 3 minutes** | Chosen. Without faults it adds one reply, and a repetition if the holder is receiving a transfer. |
