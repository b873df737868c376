# Open: 128 stalled downloads block the other large reads of a holder

- **Found by:** A reading of the code, confirmed on real processes.
- **Symptom:** Beside 150 stopped readers, another read took 25 s.
- **Cause:** Large reads have 128 slots, which bound the memory, and a stalled one keeps its slot until its timeout.
- **Tried:** Stalled readers no longer keep their share of the rate. Ending the longest stalled read for a new one was not built: the holder cannot tell it from a reader on a slow link.
- **Cost:** None.
- **Test:** `TestKnownIssueManyStalledDownloadsBlockLargeReads`.
