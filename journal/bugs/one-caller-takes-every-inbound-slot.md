# One caller took every handshake slot, or every inbound connection

- **Found by:** A review of what a seized peer's key can do.
- **Symptom:** While one source kept 512 handshakes unfinished, or one ID kept 4,096 connections open, the peer refused every other caller.
- **Cause:** Both limits counted all callers together. Only the sockets without a ClientHello were counted by source.
- **Fix:** A full set of handshakes closes the oldest one of its busiest source, if that has at least two more than the newcomer's. A source is an IPv4 address, or 48 bits of an IPv6 one.
  Once three quarters of the inbound connections are in use, an ID that has 24 gets no further one.
- **Rejected:** Always closing the oldest handshake. In an overload of honest callers, none would then finish.
- **Cost:** A single client gets at most three quarters of a peer's connections.
- **Limit:** The key can still exclude the callers that share its address or its relay. With 512 addresses it excludes all, and so do the connections of 43 keys.
- **Test:** `TestUnfinishedHandshakesOfOneSourceRefuseNoOtherCaller`, `TestConnectionsOfOneIDRefuseNoOtherCaller`.
