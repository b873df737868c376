# A repeated `recover` reported no lost document for a group without a survivor

- **Found by:** Independent testing of the administrator's commands.
- **Symptom:** The second run omitted "No witness has survived", and said "Lost documents: 0".
- **Cause:** Only the run that rebuilt the group knew that it had found no ledger.
- **Fix:** The group's status derives that from the logs that its recovery has merged. Each run lists such groups, and calls its count that of the documents with a record.
- **Cost:** One appended field.
- **Test:** `TestRepeatedRecoverSaysThatNoListIsComplete`
