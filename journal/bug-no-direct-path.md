# Open: peers without a direct path never hand off to each other

- **Found by:** The promise checker, behind emulated home routers, and a reading of the code.
- **Symptom:** A holder behind a symmetric NAT kept 31 objects for 64 to 70 s while the dialable peers evacuated. Two peers behind one router without hairpin NAT cannot connect either.
- **Cause:** A handoff never passes through a relay.
- **Tried:** Nothing. It needs relayed handoffs, a new feature whose bytes would use the uplinks of the few dialable peers.
- **Cost:** None.
- **Test:** `TestKnownIssuePeersWithoutADirectPathDoNotHandOff`.
