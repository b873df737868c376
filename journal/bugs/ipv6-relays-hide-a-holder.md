# Relays without IPv4 hid a holder from IPv4 clients

- **Found by:** An independent tester, on real processes.
- **Symptom:** `get` exited with 4, although the client and the holder both had IPv4.
- **Cause:** The choice of a relay ignored its IP families.
- **Fix:** A peer takes a relay without IPv4 only if none of those that it draws with IPv4 accepts. It keeps a relay that it already has.
- **Cost:** Dialable peers with IPv4 relay more.
- **Test:** `TestOutboundOnlyPeerPrefersRelaysWithIPv4`.
