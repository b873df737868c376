# `rotate-key` succeeded while a revoked key still opened documents

- **Found by:** Independent testing of collections and of the administrator's commands, and a review of the code.
- **Symptom:** After exit code 0, a revoked profile opened the chunks of an upload that had begun earlier, and the documents of peers that a recovery still awaited. A repetition also continued a generation that a revoked profile had, unless the archive had a grant for that profile.
- **Cause:** A document was judged by its manifest alone. A listing counted as complete once the flags of a recovery let the group confirm absences. An invitation has its keys in the profile, so no grant exists after its interruption or during a split.
- **Fix:** A large document is judged by its lowest chunk. The rotation finishes only if every rebuilt group had finished its recovery before the listings. The administrator's directory records which credentials were revoked before a generation began; any other revocation that may concern the collection begins a further one, also if it arrives during the run. The command first exchanges orders with up to 32 peers: a test failed once in a way that fits a missing grant, and an administrator with the directory of one peer also gave the key to a credential that another had just revoked.
- **Cost:** One listing of chunks for each large document and pass, and up to 6 s at the start beside a peer that does not answer. A repetition on another machine starts over if any credential of the collection was ever revoked. A revocation that a split hides from the rotating administrator counts as a later one.
- **Test:** `TestKeyRotationStoresChunksAgainThatPrecedeTheirManifestsKey`, `TestKeyRotationStaysUnfinishedWhileARecoveryAwaitsAPeer`, `TestKeyRotationTrustsNoGenerationThatPrecedesARevocation`, `TestKeyRotationFirstLearnsTheOrdersOfOtherAdministrators`
