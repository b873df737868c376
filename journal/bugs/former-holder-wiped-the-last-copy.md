# A returning former holder wiped the last copies of rebuilt documents

- **Found by:** A lead from independent testing of the operator's tools, reproduced on real processes.
- **Symptom:** A peer returned after its documents were rebuilt, and just after a raid on 8 of 20 peers that were not yet revoked. It wiped its copies, and 45 of its 52 documents were lost.
- **Cause:** A copy with a recorded successor was wiped unless the holder of that one was revoked or had announced a disk fault.
- **Fix:** The copy of a former holder is wiped only once the recorded copy has been read or handed off since that peer's check. If that fails for 10 s, enough verified shards suffice, so one sleeping holder delays no evacuation. Otherwise the copy stays, and is rescued after the revocation.
- **Wrong first fix:** It accepted any verification of the last 15 s. The leader verifies each rebuilt document before it removes a surplus row, which is the likely reason why one run still lost 42 documents.
- **Cost:** One read of each rebuilt document, and a few seconds until the wipe. As first written, it also kept a former holder in danger from becoming empty; that peer now [rescues the copy](former-holder-in-danger-stayed-unsafe.md).
- **Test:** `TestFormerHolderKeepsTheLastCopyUntilTheSeizedHoldersAreRevoked`, `TestFormerHolderWipesADecodableDocumentWhoseHolderIsAway`.
