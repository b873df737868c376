# A hung file system could block a peer's event loop

- **Found by:** A reading of the code, confirmed by a unit test.
- **Symptom:** A query of the free space that never returns would have stopped every answer, and the announcement of `hung_disk`.
- **Cause:** Offers and status requests queried the file system inside an event.
- **Fix:** The query runs in the background. A caller waits for at most 250 ms, once, and then uses the last result.
- **Cost:** None.
- **Test:** `TestAvailableBytesDoNotWaitForAHungFileSystem`.
