# How `custody danger` reaches the peer

## Problem

A danger report must be recorded whether the peer is running, stopped, starting or frozen, on a full disk, and
with its network cut. The command must then show live progress.

## Recording

The command writes the state file itself, and the peer reads it on every control request and every 5 s. The first
plan was to write the file only if the directory lock was free, and otherwise to send the state to the peer. That
loses the report when the peer holds the lock and does not answer.

The state and revision files are 32 bytes and are overwritten in place. Write-and-rename needs a free block, so a
peer on a full disk could neither start nor flee. `TestPeerOnAFullFileSystemRestartsServesAndEvacuates` does both with
no free byte. A copy-on-write file system may still refuse the write.

## Channel

None of these was measured; the choice rests on failure modes.

| Option | Why not |
|---|---|
| The peer's own TLS port | Fails when a firewall, a network namespace or the connection limit is in the way. |
| A loopback TCP port and a token file | 12,000 ephemeral ports can take a port that another peer is about to bind. |
| Status in a file, and a signal | Needs free space, and Windows has no such signal. |
| A socket in the temporary directory | Cleaners and private mounts hide it, and a killed peer leaves a trace outside its directory. |
| **A socket in the data directory** | Chosen. A path above 103 bytes is reached through a temporary symbolic link. |

The cost is that a running or killed peer leaves `control.sock`, which copy tools that accept only regular files refuse.

## A mistake

`leave` first returned as soon as the disk was empty and the state was "left". A test that switched the peer off at that
moment left a record "leaving" in every other directory for good, so audits stayed incomplete. It now waits until the
peer has exited, which follows 2 s of gossip. That is a delay and not an acknowledgement: a peer that is cut off in those
2 s still leaves such a record, until the administrator revokes it.

## Review

By models that wrote none of the code, before wire version 2.

- Left at that time: **`control.sock`.** `cp -r`, `cp -a`, `mv` across file systems and `tar` all succeed on a killed peer's directory. Library copies that
  accept only regular files do not. Each other location can make `danger` miss a running peer (see local-control.md), which is worse.

## Without a free inode

A peer that started on such a file system could not create its socket. It evacuated, but `danger --wait` still waited after 30 s.
An abstract socket needs no inode, but exists only on Linux and has no file permissions. So a stopping peer replaces the socket by an empty file,
whose inode the next start reuses: `SAFE` after 0.8 s. The directory file cannot be replaced without a free inode, so it keeps all its addresses, as on a full disk.
