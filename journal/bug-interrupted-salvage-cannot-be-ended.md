# An interrupted salvage could not be ended

- **Found by:** An independent tester, on real processes.
- **Symptom:** After Ctrl-C and `revoke --force`, the revoked peer still learned the receiver's new address.
- **Cause:** Only a completed `salvage` published the order that ends it.
- **Fix:** `revoke` publishes it too, and an interrupted `salvage` names that command.
- **Cost:** A repeated `revoke` also stops a running salvage, which must then be repeated.
- **Test:** `TestRevokeEndsAnInterruptedSalvage`.
