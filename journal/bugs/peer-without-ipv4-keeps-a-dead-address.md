# A peer that moved to a network without IPv4 stayed unreachable

- **Found by:** An independent tester, on real processes in network namespaces.
- **Symptom:** It kept announcing both former addresses, and its documents were unreadable.
- **Cause:** A check without IPv4 observers changed nothing, so that their outage moves no peer to IPv6.
- **Fix:** Such a check still keeps the IPv4 address, but updates the IPv6 one. If the IPv6 observers can dial neither, twice in a row, the peer attaches to relays.
- **Cost:** It repeats the check every 15 s until IPv4 returns, and `doctor` reports that no peer answers. While its IPv6 address is dialable it has no relay, so callers need IPv6, as for any peer that has only IPv6.
- **Test:** `TestPeerThatHasLostIPv4StaysReachable`.
