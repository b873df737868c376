# A peer with a missing copy accepted transfers that did not fit

- **Found by:** An independent tester of the core, with a quota of 30 MB.
- **Symptom:** The peer reported 29 MB of room and failed every stream of 16 MB, so an evacuation to it did not finish.
- **Cause:** Unlabelled space counted as available even while it was retained.
- **Fix:** `GetAvailableBytes` subtracts it while it is retained, so the offer is refused.
- **Cost:** That space stays unusable until the missing document is deleted or stored again.
- **Test:** `TestRetainedSpaceIsNotAvailable`.
- **Second fix:** An evacuation whose only receiver was such a peer still waited. Free slots now have a [marker](zeroed-label-loses-its-bytes.md). If every slot is valid, marked or in a hole, no label can refer to the unlabelled space, and a batch that needs it gets it.
  The tester's evacuation, which had timed out after 70 s, takes 0.2 s. Test: `TestMissingCopyDoesNotRetainTheSpaceOfWipedCopies`.
- **Its cost:** The bytes of labels that were removed from the file, by a truncation or a hole, are now reused at the quota. So are those of a lost label file, after the peer has restarted with a new one.
- **Open:** A label that reads as zeros hides where its bytes are, so releasing any part of that space could erase them. `TestKnownIssueLabelThatReadsAsZerosRetainsTheSpaceOfWipedCopies` shows it.
  Zeroing wiped bytes would not help, because such a disk may return zeros for live bytes too. Deallocating them at each wipe would, on Linux, but gives up the [reuse of extents](../copy-storage.md) on every healthy disk.
