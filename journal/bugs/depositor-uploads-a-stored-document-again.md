# A depositor's repeated import uploaded each large document again

- **Found by:** Independent testing of clients.
- **Symptom:** An import into a collection that was interrupted near its end started over, and discarded what it sent.
- **Cause:** That profile compares a file with its document only after a denied commit, which follows the last chunk.
- **Fix:** If the document exists, the client only hashes the file. The manifest of its store lists a chunk that does not exist, so the group refuses it even after a concurrent delete.
- **Cost:** One lookup for each large document.
- **Test:** `TestDepositorSendsNoChunkOfADocumentThatExists`.
