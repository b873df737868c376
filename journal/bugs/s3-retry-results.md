# A retry reported contents that were never stored

- **Found by:** Independent testing of the S3 gateway and the clients, on real processes.
- **Symptom:** A repeated put returned the ETag of its own body, a copy failed its own condition, and a completion succeeded for other parts.
- **Cause:** Tokens were not bound to the request, and were consulted last.
- **Fix:** A token names the whole request and is resolved first, on any client. An unresolved attempt gives `OutcomeUnknown`.
- **Cost:** One more call to the group for a possible retry.
- **Test:** `TestGatewayAndTokensReportWhatWasStored`, `TestGatewayRefusesNoRetryOfAnAppliedWrite`, `TestTokenResolvesOnAnotherClient`.
