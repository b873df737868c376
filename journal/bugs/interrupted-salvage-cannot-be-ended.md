# An interrupted salvage could not be ended

- **Found by:** An independent tester, on real processes.
- **Symptom:** After Ctrl-C and `revoke --force`, the revoked peer still learned the receiver's new address.
- **Cause:** Only a completed `salvage` published the order that ends it.
- **Fix:** `revoke --force` publishes it too, and an interrupted `salvage` names that command.
- **Cost:** A repeated `revoke --force` also [stops a running salvage](revoke-and-salvage-undo-each-other.md), which must then be repeated.
- **Test:** `TestRevokeEndsAnInterruptedSalvage`.
