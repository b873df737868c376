# Review of the stated limits

The documents stated 32 limits of the promises. A limit that loses data or answers wrongly is a bug, so each was classified by reading the present code, tests and documents.

| Limit at `71a83a0` | Now |
|---|---|
| The read-back could be a sample | Closed. Damage after it is a consequence of one copy. |
| A witness on an old disk voted after 20 s | Closed. Its cost is a known issue. |
| A disk that had lost its labels reported safe | Closed. |
| A deleted copy could stay for 10 minutes after a bulk delete | Closed. |
| A recovery guessed without a flag | Closed. What `--accept-lost-writes` allows is a known issue. |
| A recovery missed a restarted witness's last half second; a generation could be granted twice | The first is closed, and the second is a known issue. |
| A listing omitted a nameless document; "not modified" ignored a lost copy | Closed. That a listing is no snapshot is its definition. |
| Kept copies moved only in an evacuation | Closed. They exist so that a recovery destroys nothing by inference. |
| Peers do not lie | Assumption. Forged routes are a known issue. |
| fsync is durable, and each data directory runs once | Assumption. A copy that can reach the original is refused. |
| Clock rates differ by at most 5% in a recovery beside revoked peers | Assumption. |
| A wipe is no forensic erasure | Assumption. |
| A peer that cannot write forgets orders and damage in a restart | Assumption: it has nowhere to keep them, and confirms no order. |
| The parties of a transfer return with their disks | Assumption. |
| They are reachable for the whole epoch | Assumption. |
| The copy is intact, rotation runs, and the certificate is valid | Assumption. |
| An evacuation needs the uplink's time, receivers and majorities | Assumption. |
| A holder that never returns loses its documents | Consequence of one copy. |
| An emptied witness is replaced, and a holder regains nothing | Consequence of one copy. |
| A former holder may hand off in a rescue | Consequence of one copy. |
| Two copies exist during a handoff, and a cut-off sender keeps its own | Consequence of one copy: wiping earlier could lose it. |
| A spare copy stays while the record is damaged | Consequence of one copy. |
| Requests are refused in overload, on full peers and in a closed group | A refusal is no wrong answer. The closed group is a known issue. |
| A restore of every witness, or a resumed snapshot, is not detected | Known issue. |
| Revoked witnesses answer a client on their side | Known issue. |
| An unknown outcome is resolved only within 4,096 writes | Known issue. |
| A wiped key can stay on a full copy-on-write file system | Known issue. A read-only disk cannot wipe, and never reports safe. |
| Documents are late if a link slows down | Known issue. The sum of the uplinks is an assumption. |
| A handoff needs a direct path | Known issue. |
| A zeroed label is freed; a power failure during a wipe on a full file system can damage another label | The first is narrowed to a known issue. The second is a known issue. **No fix was tried**; pages that are reserved for backups in advance might close it. |
| `--accept-stale` and `--accept-loss` can serve old versions or answer "not found" | Known issue. A group that opens without a peer cannot know what only that peer has. |
| `audit` exits with 0 beside an unreachable peer without recorded documents, which may have a spare | [Fixed](bugs/audit-succeeds-beside-unchecked-disk.md). |
