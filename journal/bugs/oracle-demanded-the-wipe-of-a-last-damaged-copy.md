# The simulator demanded the wipe of a document's last, damaged copy

- **Found by:** The simulator, seed 2426 of `TestParityRescueSeeds` at `b3bcd196`. Later commits have shifted that seed.
- **Symptom:** "P3: peer has a spare copy", for a corrupt copy whose document had been rebuilt.
- **Cause:** The oracle was wrong. The encoder was destroyed as it committed the rebuild, with 11 of the stripe's 16 rows, and was never revoked. Neither the new copy nor enough shards could be verified, so E1 keeps the former copy.
  The oracle allowed a damaged copy only for a damaged record, which a destroyed holder never reports.
- **Fix:** It also allows that copy and its unconfirmed wipe if the recorded holder is destroyed and the disks cannot decode the document. If they can, the copy must still go.
- **Cost:** None.
- **Test:** That seed passes at `b3bcd196` with this change, and fails without it.
