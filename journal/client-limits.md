# Faults of clients that stay, and why

## `rclone bisync` beside an unreadable document

`bisync --conflict-resolve path2 --conflict-loser delete` deletes a local edit, because it takes the [placeholder](bugs/s3-placeholders.md) for a change.
The requests of rclone 1.73.3 were recorded against a gateway whose holder was killed:

| Command | Requests before it decides | Next step after the placeholder | Next step after the true values |
|---|---|---|---|
| `bisync` of an edited file | One listing, one HeadObject | **Deletes the edit** | Stores the edit |
| `move` of the original | The same, with the same user agent | Stores it again | **Deletes the last copy** |

Both compare only size and time, and delete their local file without a further request. So no answer is safe for both, and `move` needs no flag.
A failed HeadObject counts as a change too. Only a refused listing stops both, but `sync --delete-during` then empties its whole destination, and `rclone copy` can repair nothing.
The placeholder stays. It needs a document that parity cannot decode.

## The 14 deleted tests of S3 tools

Each fault that real tools could show was tried once against MinIO RELEASE.2025-01-20T14-49-07Z, on one drive. A proxy failed the requests, and a document was lost by deleting its part file.

| Test | Against MinIO | Result |
|---|---|---|
| `RcloneDeletesDuringARefusedListing` | The local file is deleted. | Advice |
| `GatewayForgetsAFailedListing` | `copy --ignore-existing` overwrites. | Advice |
| `RcloneDiscardsANewerFileAfterAFailedHead` | `move --update` deletes the newer file. | Advice |
| `SecondRcloneEndsTheGuardAfterAFailedHead` | `delete --max-age` deletes an old document after a failed HeadObject. | Advice |
| `Boto3KeepsTheTailOfABrokenDownload` | The file has both versions. | Advice |
| The five of s3fs, and that of `cp` into a mount | Not run. They sent valid requests, and expected a refusal that S3 does not specify. | Advice |
| `RcloneSkipsALostDocumentWithoutComparingIt`, `RcloneUpdatesNoLostDocumentWithoutAModificationTime`, `UnreachableDocumentHasItsTrueSize` | The same, for a lost part. | Restored: here an absent volunteer can cause it, and the gateway chooses the answer. |
| `BisyncTakesAnUnreadableDocumentForChanged` | The edit is stored. | It is the gateway's fault. |

## A prefix that ends within a name

Witnesses see each segment of a name only as a ciphertext. They could match a part of one only if ciphertexts revealed common prefixes, which would let a seized witness sort and guess names.
So the client must read the directory. `TestKnownIssuePrefixWithinANameReadsItsWholeDirectory` shows it.

## Two reports that were no fault

- **`rm --recursive` with 3 of 12 peers frozen** deleted 141 of 150 documents, and refused the rest, also twice more. With five witnesses, some stripes then had 7 of the 8 shards that they need, so each further delete would have cost other documents a shard. The error names the three holders. The refusal is right.
- **`verify` of a fresh 70 MB document beside a dead peer** had taken 41 to 66 s. It took 0.6 to 2.7 s in 15 runs on 12 peers: with each peer killed right after a `put` or an `import`, with a frozen one, and with one that was dead before the store. The cause of the earlier runs is unknown.
