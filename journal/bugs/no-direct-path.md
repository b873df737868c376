# Open: peers without a direct path never hand off to each other

- **Found by:** The promise checker, behind emulated home routers, and a reading of the code.
- **Symptom:** A holder behind a symmetric NAT kept 31 objects for 64 to 70 s while the dialable peers evacuated. Two peers behind one router without hairpin NAT cannot connect either.
- **Cause:** A handoff never passes through a relay.
- **Why only a feature closes it:** A TCP connection needs one side that can be dialled, or two that know each other's public port. A symmetric NAT draws a new port for each destination, so no observer can report it. Both other ways, reversal and IPv6, are already used.
  The bytes must therefore cross a third, dialable peer. If that peer may store them, it is an eligible receiver and gets the copy today. Otherwise it is a witness of the object, which may hold no data of it, or it is evacuating, faulty or full, and can only relay.
  But a handoff is promised never to pass through a relay, and no placement counts a relay's uplink: the few dialable peers would carry the whole archive each epoch, beside their groups' heartbeats.
  Peers behind one router could use their private addresses. They would have to discover each other on the LAN, which is a new protocol too.
- **Cost:** None.
- **Test:** `TestKnownIssuePeersWithoutADirectPathDoNotHandOff`.
