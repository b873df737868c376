# Periodic overwrites kept a document on one peer

- **Found by:** An independent tester of rotation and evacuation, on real processes.
- **Symptom:** The only fast peer held every version for 259 s, with a limit of 120 s.
- **Cause:** The others declined a large store, so the holder accepted it. Its handoff was then paced over an epoch, and the next overwrite cancelled it.
- **Fix:** A peer that declined is asked before the holder, and an expedited handoff is due at once.
- **Cost:** Such a store can go to a slower peer.
- **Test:** `TestOverwritesDoNotKeepADocumentOnTheOnlyFastPeer`.
