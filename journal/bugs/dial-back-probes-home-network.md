# Any peer could probe the ports of another's home network

- **Found by:** A reading of the code, and then an independent tester of access control.
- **Symptom:** A peer announced an address, sent `DialBack` for it, and learned whether a program listens there.
- **Cause:** `DialBack` allowed any address that the caller had announced, including private and loopback ones.
- **Fix:** It dials a private address only for a caller that connects from a private one, and a loopback address only for a caller on that machine. Host names are resolved first.
- **Cost:** A peer that announces a private address and connects from a public one counts as not dialable.
- **Open:** Peers still connect to an announced address at which another program listens.
- **Proof that no fix exists:** Take two runs in which a peer announces the same new port of its host. In one the router forwards that port to the peer, and in the other to another program. The peer's settings and all messages are the same
  until some machine connects to that port. A rule that never connects in the second run thus never connects in the first, and no peer behind a forwarded port becomes dialable.
  Having the announcer or an observer check the address first is itself that connection. What can be limited is who may name which addresses, as above, and what is sent: only a TLS handshake.
- **Test:** `TestDialBackStaysInTheCallersScope`, `TestKnownIssuePeersDialAnyAnnouncedAddress`.
