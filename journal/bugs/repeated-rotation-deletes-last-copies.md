# A repeated `rotate-key` deleted the last copies of lost documents

- **Found by:** Independent testing of collections and of the administrator's commands.
- **Symptom:** After an interruption and the loss of a holder, the repetition exited with 0 and had removed its local copies: without parity, in a small archive, and after a recovery without a survivor. With a survivor it failed for good, and restored nothing.
- **Cause:** A copy was removed whenever the wait for parity ended, also if that had asked nobody. Copies that no listed document matched were removed with their directory. The store named a version, which an unrecovered record refuses.
- **Fix:** A copy is removed on one of two proofs: the holder or the stripe of the new version has answered, and parity protects it as before; or the group, in the generation that served the copy, has another version or none. Any other version is stored again, also over an unrecovered record. A copy now has its name and attributes. Where a rebuilt group cannot tell a loss from a delete, the command keeps the copy, names it and exits with 4, and `--restore-absent` stores it.
- **Cost:** One lookup and one check of the holder for each document. On 10 peers of a loaded machine without parity, 2,000 documents of 2 KB took 2.3, 2.9 and 2.5 s, against 2.5, 3.2 and 3.8 at `ba9d0474`. A copy of `ba9d0474` has no name, so without a record it is only kept.
- **Test:** `TestRepeatedKeyRotationRestoresALostDocumentWithoutParity`, `TestRepeatedKeyRotationKeepsTheLastCopyThroughARecovery`, `TestRepeatedKeyRotationRestoresNoDeletedDocument`
