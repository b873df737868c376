# A running peer kept announcing an address that another had taken

- **Found by:** An independent tester, on real processes in network namespaces.
- **Symptom:** Two peers exchanged their IPv4 addresses, and their documents were unreadable for minutes.
- **Cause:** The check every 20 s omits the handshake, so the other peer's open port passed it. Only the full check, every 10 minutes, noticed.
- **Fix:** The check is repeated with a handshake whenever the observer sees another source than at the last successful one.
- **Cost:** One handshake for each announced address after a start or a change of the source.
- **Test:** `TestCheapCheckDetectsAnotherPeerAtTheFormerAddress`.
