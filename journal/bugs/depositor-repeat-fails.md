# The depositor of a collection could not repeat an import after `cp -r`, or beside an absent holder

- **Found by:** Independent testing of collections, and as an archivist.
- **Symptom:** The repeated `import` failed for each file with another modification time, and advised another name. It also failed for each decodable document on an absent holder.
- **Cause:** The deposit tag covered the metadata key `mtime`. `GetStripes` was denied to a depositor, which the client took for an unreachable holder.
- **Fix:** The tag omits `mtime`. For a depositor, the leader pings the holders of the shards, and answers `GetStripes` only with whether enough have answered. The ledger's marks alone would call a document safe after an unnoticed raid, and the layout would tell a depositor whom to raid.
- **Cost:** A repeated deposit succeeds without updating `mtime`. A tag that `ba9d0474` has written still needs the same time, and that release cannot repeat a new deposit that has one. A ping shows that a holder runs, not that its disk is intact.
- **Test:** `TestDepositorRepeatsAnImportWithOtherTimes`, `TestDepositorRepeatsAnImportOnlyWhileItsDocumentIsDecodable`, `TestParityRevealsNothingOutsideTheScope`.
