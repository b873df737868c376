# Any peer could probe the ports of another's home network

- **Found by:** A reading of the code, and then an independent tester of access control.
- **Symptom:** A peer announced an address, sent `DialBack` for it, and learned whether a program listens there.
- **Cause:** `DialBack` allowed any address that the caller had announced, including private and loopback ones.
- **Fix:** It dials a private address only for a caller that connects from a private one, and a loopback address only for a caller on that machine. Host names are resolved first.
- **Cost:** A peer that announces a private address and connects from a public one counts as not dialable.
- **No fix:** A peer must dial the addresses that others announce. A new port on the caller's own host is also what an honest restart looks like,
  so a test with the caller, the peer and the listener all on loopback still sees a connection.
- **Test:** `TestDialBackStaysInTheCallersScope`, `TestKnownIssuePeersDialAnyAnnouncedAddress`.
