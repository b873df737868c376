# A peer with a missing copy accepted transfers that did not fit

- **Found by:** An independent tester of the core, with a quota of 30 MB.
- **Symptom:** The peer reported 29 MB of room and failed every stream of 16 MB, so an evacuation to it did not finish.
- **Cause:** Unlabelled space counted as available even while it was retained.
- **Fix:** `GetAvailableBytes` subtracts it while it is retained, so the offer is refused.
- **Cost:** That space stays unusable until the missing document is deleted or stored again.
- **Test:** `TestRetainedSpaceIsNotAvailable`.
- **Open:** An evacuation whose only receiver is such a peer still waits. A misread label hides where its bytes are, so releasing any part of that space could erase them. `TestKnownIssueMissingCopyRetainsAllUnlabelledSpace` shows it.
