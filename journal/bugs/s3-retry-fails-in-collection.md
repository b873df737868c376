# In a collection, the retry of an unapplied write got `OutcomeUnknown` for good

- **Found by:** Independent testing of the clients.
- **Symptom:** After a first attempt that never reached the gateway, every retry of `aws s3 cp` got 503 and advice about a key rotation. `ResolvePut` could never answer "not applied".
- **Cause:** The search for a token sent an item without attributes, whose key generation is 0. A collection refuses that before it checks the precondition.
- **Fix:** The item has empty attributes of the newest generation. Taking that refusal for "not applied" would have skipped the checks of a rebuilt group.
- **Cost:** None.
- **Test:** `TestGatewayAppliesTheRetryOfAnUnappliedWriteInACollection`.
