# `salvage` failed for parity that the revoked peer had handed off before a recovery

- **Found by:** The promise checker, seed 1, in CI.
- **Symptom:** `salvage` exited with 1: "7 records still name peer ..., which did not find their copies". `ls --holder` listed nothing, and the records were gone 1.3 s later.
- **Cause:** A replay of a witness log showed seven unrecovered rows of parity. The group's survivor had missed their handoffs to two other revoked peers, whose salvages were still running. Parity moves even while rotation is paused.
- **Fix:** The parity records of a recovering group are no evidence against the peer's own report of an empty disk. Records of documents still count, and so does every record of a finished group. A wait for the records to end was rejected: a recovering group removes no parity, so a row whose removal the survivor has missed would stay.
- **Cost:** A row whose label the peer misreads as a free slot is not reported while its group recovers.
- **Test:** `TestSalvageSucceedsBesideOutdatedParityRecordsOfARecovery`.
