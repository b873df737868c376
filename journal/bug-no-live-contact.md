# Open: a peer with a new address and no live contact cannot rejoin

- **Found by:** A reading of the code, confirmed in a simulation.
- **Symptom:** The archive still had its old address after 10 minutes.
- **Cause:** A peer that was emptied in danger keeps at most 40 addresses. If all are gone and its own has changed, neither side knows an address of the other.
- **Tried:** No fix exists without a rendezvous service, or without keeping the addresses that a safe disk must not have.
- **Cost:** None.
- **Test:** `TestKnownIssuePeerWithANewAddressAndNoLiveContactCannotRejoin`.
