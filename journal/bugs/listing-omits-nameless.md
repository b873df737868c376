# A listing omitted a document without a name, and succeeded

**Found by** a reading of the documented limits, and then by an independent tester on real processes.

**How it showed.** After a recovery without a survivor, one copy had a damaged header. `ls PREFIX`, `export` and `verify` left it out and exited with 0, and S3 answered 200.

**Cause.** A record without a name may have any prefix. An earlier change had made that a warning, so that one document would not fail every listing.

**Fix.** Every listing is incomplete while such a record exists. It delivers the other names, and its error names the object and `rm --object-id`.

**Cost.** One unreadable header fails all listings, and S3's with 503, until the administrator deletes that record or a rescue lets `recover-group` read it. Reads and writes by name work.

**Test.** `TestListingsAreIncompleteWhileARecordHasNoName`, which replaces a test that required the wrong answer.
