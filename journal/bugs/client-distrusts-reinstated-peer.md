# A running client kept distrusting a peer whose revocation had become void

- **Found by:** A review of the known issues.
- **Symptom:** Until its restart, it used that peer neither as a contact or witness nor as a source of shards.
- **Cause:** The mark of a retired peer outranks every record, and nothing removed it.
- **Fix:** A view counts the credentials that the authority has revoked. When that grows, the client asks about its retired peers, and trusts each that no view lists. An expiry would instead have made it trust revoked witnesses that are cut off with it.
- **Cost:** One appended field in `View`.
- **Test:** `TestRunningClientTrustsOnlyThePeerWhoseRevocationIsVoid`.
