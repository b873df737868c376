# A deposit beside a delete reported that its document does not exist

- **Found by:** Independent testing of the clients.
- **Symptom:** One of about 50 such puts exited with 3.
- **Cause:** The comparison that follows a denial passed on the absence of the record.
- **Fix:** The denial stands.
- **Cost:** None.
- **Test:** `TestDepositBesideADeleteNeverReportsAnAbsence`.
