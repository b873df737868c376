# A revoked holder erased the only address that answered it (partly open)

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** After a long absence, a holder found one live peer in its directory, and learned of its revocation. After a restart, `salvage` timed out for good, and 50 to 72 documents stayed unreadable.
- **Cause:** A revoked peer keeps 8 addresses, and chose them by ring order from its outdated directory. At each start the contacts of the invitation competed for those places again.
- **Fix:** It first keeps the last three peers that have answered it, and saves a new one at once. Contacts that only the invitation lists come last, because they stay in `identity.toml`.
- **Cost:** A crash during that save can leave up to three more addresses on the disk.
- **Still open:** If all kept addresses go out of date later, nobody can reach it, because no peer dials a revoked one. More addresses would only [postpone that](no-live-contact.md), and a seized disk would reveal them.
  A further `[[contacts]]` entry lets the salvage finish; the known issue's test does that.
- **Test:** `TestRevokedPeerKeepsTheAddressOfThePeerThatAnswers`, `TestKnownIssueRevokedPeerWithoutALiveContactIsNotSalvaged`.
