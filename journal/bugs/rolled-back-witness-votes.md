# A witness on an old disk voted after 20 s, and the only copy was wiped

- **Found by:** A review of the restart rule, which stated it as a limit. An independent tester of recovery showed it on real processes.
- **Symptom:** A store committed on a bare majority, all peers lost power, and one follower returned from a backup before the leader. The document was "not found", and its holder wiped it.
- **Cause:** After 20 s the restart check accepted a majority that counted the restarted replica. The floor also fell when the fresher voter fell silent.
- **Fix:** A replica is trusted if its log reaches a watermark in memory that outlasts the process, but not a reboot. Any other waits for every voter, or for an entry that a leader committed without it after its restart. A silent voter keeps its last answer. So safety no longer depends on evidence that peers may forget, and a damaged last record is one more rollback. `recover-group --accept-lost-writes` rebuilds a waiting group once the missing voters are revoked.
- **Rejected:** A majority of the other voters: four of five that are restored together each hear three others. `spec/restart.pml` has this variant and the other weakened ones.
- **What went wrong on the way:** The voters that started first stayed untrusted until their next poll, while their group already served. A leader that died in that second stopped the group. A waiting replica now asks a voter again as soon as that one polls it, and repeats a failed call while a silent monitor keeps the poll running.
  A restored voter counted as having answered only if its peers polled it before their watermarks disqualified it, so a race decided whether the group needed an administrator. Its answer now counts until it restarts.
- **Cost:** After a common power failure, one dead, emptied or disqualified witness stops its groups until the administrator acts. With three voters, one absence and one reboot do. A new group needs each of its bootstrap members once. An independent tester showed that the upgrade from 0.1.0, in which all peers restart without a watermark, needs every witness too: one late peer of ten stopped 8 of 16 groups (`TestKnownIssueWitnessThatIsLateForTheFirstUpgradeStopsItsGroup`). Trusting a log of that release would trust each of its backups. No rule avoids that: a witness that reboots intact looks like one that forgot a write which only the missing voter shares. In the simulator, two killed witnesses of three elect a leader within 8 s, where they waited 20 s, and a leader admits a rebooted witness beside an absent voter within 16 s. Each write of a replica adds one 32-byte write to a file in memory; it takes 1.1 to 1.6 µs on a busy machine (`BenchmarkSaveWatermark`, three runs), beside an fsync. Throughput was not compared.
- **Still undetectable:** A rollback of every disk that had a write, and a resumed snapshot of a machine's memory. While the holder is away, the first leaves every reachable disk as a power failure at the time of the backup would, and that must need no administrator. The second leaves a witness as a pause would, which must not stop a bare majority. Once the log has [compacted](restored-leader-wipes-foreign-copy.md) the position of the lost store, its copy looks like that of a deleted document, so the holder wipes it. Telling those apart needs an identity of the history in every label and copy status, which [was built later](late-holder-wipes-foreign-copy.md).
- **Test:** `TestRestoredWitnessWaitsForTheOnlyOtherCopyOfAnEntry` and the rest of `test/simulator/reboot_test.go`. `TestChurnWithRebootsNeedsNoAdministrator` runs ten times the required churn. `TestKnownIssueRebootBesideADeadWitnessStopsItsGroup` shows the cost.
