# Which groups a peer must hear from after a power failure

## Problem

A power failure invalidates `copies/checksum`, so the bytes of wiped copies look like those of a misread label. The peer kept them, and was not safe, until every group had answered.
One stopped group therefore blocked every peer that had lost power, and a common power failure is what stops groups.

## Options

| Option | Result |
|---|---|
| Give up on a group after a timeout. | Not built. It erases a misread copy of exactly that group. |
| Sync the checksum. | [Tried before](bugs/stale-label-page-loses-its-bytes.md): it halved the store's rate. It also fails if power is lost during any write, because it must match exactly. |
| Write the group beside each batch's bytes. | Not built. It needs no fsync, but wiped bytes would keep naming their groups, and the object file would change its format. |
| A bitmap of groups, pruned every few minutes. | Not built. It saves fsyncs only in small archives, and makes peers wait for groups that they have just left. |
| **A bitmap of groups, pruned at each wipe** | Chosen. It need only be a superset, so only a new group is synced, before the batch's bytes, and no crash makes it wrong. |

The peer still asks every group, and a group that lists a copy on it still retains the bytes. The bitmap only excuses a group that does not answer, is recovering, or lists an unserved copy.
A loss therefore needs that, an outdated label page, and an outdated `copies/groups` in two reads from the device.

## Cost

One fsync for each batch of a group of which the peer has no other. `BenchmarkRotation` now makes every batch such a one. Three alternating runs on 4 cores of a machine with a load average above 100:

| 4 KiB objects | Before | After |
|---|---|---|
| Batch 16: thousand objects/s | 29, 20, 33 | 23, 19, 17 |
| Batch 16: CPU µs per object | 67, 79, 58 | 83, 85, 99 |
| Batch 256: thousand objects/s | 106, 43, 87 | 73, 88, 67 |
| Batch 256: CPU µs per object | 23, 33, 25 | 27, 24, 27 |

That is about 0.25 ms of CPU for each transfer. A peer at the design load receives one every 2 s.

Tests: `TestRebootedPeerIsSafeBesideAnUnavailableGroup`, `TestBytesOfAStaleLabelPageStayWhileItsGroupIsUnavailable`, `TestPeerThatLostPowerIsSafeBesideAStoppedGroupOfWhichItHasNoCopy`, and `storage/blobstore/group_index_test.go`.
