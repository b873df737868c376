# Refusing the name of a lost store

## Problem

Witnesses that are all restored stop only for a report in their first 15 minutes, because any peer can invent one.
A holder that returned later kept its copy and logged an error. The group answered "not found" for the acknowledged store, and `status` was healthy.

## Options

| Option | Result |
|---|---|
| Stop the group at any time | One check by any peer stops any group. `TestClaimOfAForeignCopyStopsNoGroupThatHasKeptRunning` fails. |
| Refuse every absence of a group that has recorded a foreign transfer | Not built. It needs no new state, but one invented transfer stops every deposit and conditional create. |
| Let the leader remember the reported objects | Not built. Followers answer quorum reads, and a new leader knows nothing while the holder is off again. |
| Refuse the reported object even if it has a lower recorded version | Not built. Rotation shows a peer many object IDs, so it could deny the reads of all those documents. The test above claims such a version. |
| Replicate the reported objects, and refuse only their absence | Chosen. |

## Choice

`AddDisputes` lists each object with its holder. The worst that an invented report does is to refuse names that do not exist, and to make listings incomplete.
A listing must fail, or `export` would omit an acknowledged document with exit code 0. `status` names the peer, and its revocation ends its disputes.

A delete of a disputed name is refused. The first design let it settle the dispute, but a later recovery adopts the copy, and would then undo an acknowledged delete.
An unconditional store was accepted at first, as a repair that needs no administrator. It did not end the dispute, because the holder still had its copy, and `status` still asked for a recovery.
On real processes that recovery then served the lost store, whose version was higher, and only kept the later one. Every store is therefore refused.
`revoke` counts a holder's disputed copies like kept ones. Its dry run used to report none, although the revocation makes their names "not found".

## What remains

- A lost overwrite fails `status`, but the former version is served if its holder had not wiped it.
- Until the holder asks, nobody knows of the store. A recovery can displace a write of that name from before the dispute, or of a name that has a record.
- Beyond 16,384 objects in one group, further names are not found. `status` and listings fail all the same.
- A group records no dispute before `upgrade finalize`, because a witness of `c229af4` cannot apply the command.
