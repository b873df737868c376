# Open: the directory keeps the ID of every former peer

- **Found by:** A simulation of a year of churn ([directory size](directory-size.md)).
- **Symptom:** It grows by 81 MB a year if 12,000 peers lose 5% an hour.
- **Cause:** A recovery must count every peer that may return, and revocations never expire.
- **Tried:** An ID costs only 16 bytes. Forgetting it needs proof that its certificate has expired, which the directory does not record.
- **Cost:** None.
- **Test:** `TestKnownIssueDirectoryKeepsEveryID`.
