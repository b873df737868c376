# Two processes with one identity kept running

- **Found by:** A reading of the code.
- **Symptom:** A copied data directory started beside its original. Two processes that could not reach each other never noticed it.
- **Cause:** The check at the start skipped an unchanged address, and a copy announces the address of its original. Later checks called the other process directly.
- **Fix:** The check runs before the peer listens, for any address. A new data directory asks its contacts for that address until one knows it, where it used to believe the first reply. If a later direct call fails, both processes use two relays that they derive from their ID.
- **Rejected:** Stopping after several conflicting records. Records are not signed, so one seized peer could stop every other.
- **Cost:** A start takes up to 2 s longer if a router drops connections to the peer's own address, and so does a first start beside a silent contact.
- **Test:** `TestCopiedDataDirectoryDoesNotStartBesideItsOriginal`, `TestDuplicatesThatCannotReachEachOtherMeetAtARelay`.
