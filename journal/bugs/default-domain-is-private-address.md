# Behind a router, the default domain was the private address until a restart

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** `alert --domain HOST --wait` exited with 0 beside a peer at that host with 35 documents. Unrelated homes shared a domain.
- **Cause:** The peer derived its domain once, before it had learned its public address.
- **Fix:** The domain follows each change of the announced address. An alerted peer keeps its domain until the alert is cleared.
- **Cost:** One more revision of the record for each new host.
- **Test:** `TestDefaultDomainFollowsThePublicAddress`.
