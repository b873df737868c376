# A running client reported the documents of a new collection as absent

- **Found by:** Independent testing of collections.
- **Symptom:** For 10 s after `collection create` and a `put`, a running gateway answered 404 to reads and listings, and acknowledged a delete that removed nothing.
- **Cause:** A client learns of a collection from its periodic comparison of views. Until then it derives another object ID from the archive's key, whose absence the witnesses rightly confirm.
- **Fix:** Each response of a group has the number of names that it reserves. A client that knows fewer asks whether the bucket is reserved before it reports an absence, then fetches the keys and refuses the one request. The leader refuses an administrator's listing of a reserved name, and a listing of the buckets compares views first.
- **Cost:** One appended field. While a creation is unfinished, each "not found" takes a second request.
- **Test:** `TestRunningClientReportsNoDocumentOfANewCollectionAsAbsent`
