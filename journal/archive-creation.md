# Creating 12,000 founding peers

## Problem

Every founder starts with the whole directory, about 1 MB at 12,000 peers, so one file each grows with the square of the
population. A run on many machines also has to carry each machine's data directories to it.

## Choice

`init` writes the directory once and hard-links it; a peer replaces its link when it first saves. For many machines it
writes one bundle instead, with the directory once and a certificate and key per founder, and each machine creates its share.

One run each, on 32 cores shared with other work:

| Command | Wall | Output |
|---|---|---|
| `init`, 12,000 data directories, 128 at a time | 12.1 s (71 s of system CPU) | 302 MB |
| `init --no-peer-directories` | 1.0 s | 2.6 MB |
| `host --create-only`, 120 peers | 0.4 s | |

The bundle has every founder's private key. One bundle per machine would not, but needs a different file on each machine.

A data directory that is created twice from the bundle would vote under its old replica IDs from an empty log. `host`
therefore records which ones it has created and refuses to create them again, and `--rejoin` creates them without seats.
If the record is lost with the disk and `--rejoin` is forgotten, the peer looks like a restored backup, and only the
witnesses' rollback check protects the group.

## Orders

An order enters the administrator's own directory only after three peers have confirmed it. That directory is cached on disk
and pushed at each later exchange, so merging first would publish an order whose command had failed.

`revoke` drains even a peer that holds nothing, and looks again. Otherwise a transfer could land between the check and the
revocation, and its objects would be lost.

## Review

By models that wrote none of the code, before wire version 2.

- **Loss of keys and peers.** `init --dir ""`, as from an unset variable, checked one path for emptiness and cleaned up another: it deleted `ca.key`, `client.toml` and `peers/` in the working directory. `DIR/absent/..` did the same to DIR, and two concurrent calls deleted each other's files.
  Fix: Refuse the empty path, check the directory that the files use, and reserve it with an exclusive `mkdir`. (`TestCreateArchiveKeepsArchiveThatThePathDenotesIndirectly`, `TestConcurrentCreateArchiveCallsLeaveOneArchive`)
  Rejected: only refuse the empty path. That leaves the cause, a cleanup of files that the call did not create.
- `init`, `keys restore`, `join` and `invite` did not synchronize the parent of a directory that they created. `strace` shows that they now do.
