# An incomplete `renew` did not publish the list of credentials

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** While any peer was away, a second administrator never saw a client that had been invited offline.
- **Cause:** The command returned its error before the publication.
- **Fix:** It publishes in either case.
- **Cost:** None.
- **Test:** `TestIncompleteRenewPublishesCredentials`.
