# Open: the directory keeps the ID of every former peer

- **Found by:** A simulation of a year of churn ([directory size](../directory-size.md)).
- **Symptom:** It grows by 81 MB a year if 12,000 peers lose 5% an hour.
- **Cause:** A recovery must count every peer that may return, and revocations never expire.
- **Tried:** An ID costs only 16 bytes. Expiry already drops the address and the failure domain.
- **Why no ID can be dropped:** A former peer is revoked or absent. A peer that forgets a revocation accepts the seized key again. One that forgets an absent peer lets a recovery finish without asking it,
  and so answer "not found" for a document that it holds. Both are worse than the memory. A filter in place of the IDs would also grow with their number, and revoke honest peers.
  An expired certificate does not help either: it is valid for two years, and `renew` accepts an expired peer unless it is revoked. Forgetting needs a final expiry of identities, on which all tables agree without a common clock. That is a new feature.
- **Cost:** None.
- **Test:** `TestKnownIssueDirectoryKeepsEveryID`.
