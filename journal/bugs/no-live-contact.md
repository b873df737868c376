# Open: a peer with a new address and no live contact cannot rejoin

- **Found by:** A reading of the code, confirmed in a simulation.
- **Symptom:** The archive still had its old address after 10 minutes.
- **Cause:** A peer that was emptied in danger keeps at most 40 addresses. If all are gone and its own has changed, neither side knows an address of the other.
- **Proof that no fix exists:** The first packet between the peer and the archive needs an address of the other side. The peer already pings every address that it has, for ever, and gossips with any peer that connects.
  Keeping more addresses breaks the promise about a safe disk, and only postpones the case. Scanning finds nothing, because a peer answers only a handshake that names its ID. What remains is a rendezvous service, which is a new feature and lists the volunteers in one place.
- **Tried:** Supplying that address by hand, on real processes. A moved peer whose contacts were all dead stayed unknown for 30 s. With one more `[[contacts]]` entry in `identity.toml` it rejoined within a second of its restart, under its own ID.
- **Cost:** None.
- **Test:** `TestKnownIssuePeerWithANewAddressAndNoLiveContactCannotRejoin`.
