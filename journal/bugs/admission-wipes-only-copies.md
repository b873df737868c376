# `recover-group` resumed a rolled-back majority, which wiped the only copies

- **Found by:** An independent tester of the restart rule, on real processes, before that rule was released.
- **Symptom:** After a power failure one witness was dead, one had missed 20 stores, and one started on an older disk. After `recover-group --accept-lost-writes` the holders wiped intact documents. With an empty disk instead of the old one, all were recovered. It also admitted two outdated voters that could not reach the intact third.
- **Cause:** The command let a waiting majority resume its generation. No holder was asked, and the log soon passed the transfer IDs of copies that it did not know.
- **Fix:** The command rebuilds such a group like any other without a majority. It refuses while an awaited voter is unrevoked and may have its log. The request that admitted a replica is gone.
- **Rejected:** Admitting only if no holder knows a later position. A lost commit of a transfer that the log has prepared shows no such position, and a large archive always has absent holders.
- **Cost:** The way out of a power failure beside a dead witness is a whole recovery. It asks every peer, and needs `--accept-loss` for the revoked one before the group answers "not found" again.
- **Test:** `TestRecoveryBesideARolledBackMajorityKeepsTheOnlyCopy`, `TestRecoveryRebuildsAWaitingMajorityOnlyWithConsent`, `TestRecoverySkipsNoVoterThatTheWaitingOnesCannotReach`, `TestPowerFailureSeeds`.
