# A BulkWriter stored documents with the metadata of a later one

- **Found by:** An independent tester of the Go package, with a loop that reused one `PutOptions`.
- **Symptom:** Each document that had waited over 1 s for its batch was acknowledged with the `Metadata` and `Checksums` of the last one. `71a83a0` does not have this bug.
- **Cause:** The sealed object kept the caller's maps, and a delayed or repeated write encoded them again to renew its time.
- **Fix:** Both maps are copied after `Finalize`. They are the only fields of the attributes that the caller can still change.
- **Cost:** Two small allocations for a document with such maps.
- **Test:** `TestBulkWriterRetainsNoMapOfItsCaller`.
