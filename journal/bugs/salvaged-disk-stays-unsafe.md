# A salvaged, empty disk stayed unsafe

- **Found by:** Independent testing of the administrator's commands.
- **Symptom:** After parity had rebuilt its documents and `salvage` had emptied it, `audit` listed the peer as unsafe for good, and `alert --wait` advised a salvage.
- **Cause:** Only a leader ended the count of rebuilt copies, after asking the peer. It never asks a revoked one.
- **Fix:** A salvage whose final report shows no copy, and which no record contradicts, sends `ClearFormerHolder` to each group that counts some.
- **Cost:** One further status request to each group.
- **Test:** `TestSalvageEndsTheCountOfRebuiltCopies`
