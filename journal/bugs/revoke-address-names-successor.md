# `revoke --peers --force` also revoked the peer that had taken over an address

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** One `host:port` line revoked a dead peer and its running successor, whose documents became lost.
- **Cause:** `revoke` resolved addresses as `alert` does, to every peer that last had them.
- **Fix:** An address must belong to exactly one peer, retired ones included. With `--force` that peer must not answer, because its predecessor's address may have expired.
- **Cost:** A seized peer that still runs must be named by ID. A list of addresses waits for up to two reply timeouts.
- **Test:** `TestForcedRevokeByAddressSparesASuccessor`.
