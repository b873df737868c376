# `doctor` said that no peer answers on a peer that had lost IPv4

- **Found by:** An independent tester, on real processes.
- **Symptom:** The peer worked over IPv6, but `doctor` reported "no other peer answers", suggested a revocation, and compared no clock.
- **Cause:** It asked observers only over the family of the announced address, which stays the IPv4 one.
- **Fix:** Without an answer over IPv4 it uses those over IPv6. The check still fails, because callers without IPv6 may not reach the peer, and names that cause.
- **Cost:** Up to three more connections for each `doctor`.
- **Test:** `TestPeerThatHasLostIPv4StaysReachable`.
