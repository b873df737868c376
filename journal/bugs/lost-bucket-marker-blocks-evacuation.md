# A lost bucket marker blocked `alert --wait` and `revoke --drain`

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** After a raid or a lost disk, and a new import of the originals, `status` was healthy and no listing showed a loss. Those commands still counted one document on the peer, and exited with 4.
- **Cause:** A lost marker can never move, and nothing stored it again. Only `status` and `audit` [excluded markers](bucket-markers-count-as-documents.md).
- **Fix:** `import`, `salvage` and the commands that wait for an evacuation store each lost marker again, with its time and on the condition of its version.
- **Rejected:** Subtracting the markers from every count. A marker that moves between the count and the listing would hide a document from `revoke`, and the holder would still not be empty.
- **Cost:** One shallow listing of group 0 for each import, or 3 s if that group has no majority. Until one of these commands runs, the volunteer's `danger --wait` reports the marker as a missing copy.
- **Test:** `TestLostBucketMarkerBlocksNoEvacuation`.
