# Peers announced a private address that an observer behind a proxy reported

- **Found by:** An independent tester, on real processes behind NAT rules like those of a container runtime.
- **Symptom:** A peer with a public address announced 172.17.0.1, and was outbound-only.
- **Cause:** Two of its three observers saw their own proxy as the source, and agreed.
- **Fix:** A private source that an observer at a public address reports gets no vote, unless it is the peer's own address or the dial-back succeeded.
- **Cost:** A proxy within a wholly private network is not recognized.
- **Test:** `TestPrivateSourceFromAPublicObserverIsAProxy`.
