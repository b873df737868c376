# The invitation of a peer that had left could be used again

- **Found by:** A reading of the code. An independent tester then defeated the first fix by keeping the first start offline for 4 s, and another with `host --rejoin`.
- **Symptom:** A reused invitation or a restored backup revived an ID that clients and witnesses treat as retired for good.
- **Cause:** Only the state file of the first data directory refused a start. The revision of a later start replaced the record `left`.
- **Fix:** A peer without a record of its own asks its contacts, and refuses to start if they know it as left. A departure also has a revision above that of any start, so the record stays until
  the new process receives it, also after a split or an expiry. That process then leaves again. It does not just stop, because it may have received documents meanwhile.
  The revision is an HMAC under the peer's key, with 29 effective bits: records are not signed, and a modified peer could otherwise make every peer leave.
- **Rejected:** Asking at every start delays each one beside a silent peer, and misses an offline start. Making `left` final in the merge keeps the tables of two releases from converging.
- **Cost:** None. A departure that an earlier release announced has an ordinary revision, and a process of an earlier release overrides any. Only a revocation excludes those.
- **Test:** `TestInvitationOfAPeerThatLeftIsRefused`, `TestRestoredBackupOfADepartedPeerLeavesAgain`, `TestInvitationOfADepartedPeerLeavesAgainAfterAnOfflineStart`, `TestDepartureRevisionSurvivesExpiryAndNeedsTheKey`.
