# `host --bundle` on a replaced disk recreated empty replicas

- **Found by:** A review of the bundle. An independent tester of recovery showed it on real processes.
- **Symptom:** The operator repeated the command that had first started a machine. Groups with all witnesses on it answered "not found".
- **Cause:** The marker of the first start was on the lost disk.
- **Fix:** Only `--create-only`, which starts nothing, creates replicas. The command that starts peers refuses a missing directory and names `--rejoin`. If `--create-only` is repeated all the same, replicas that have never written are disqualified once a monitor has a reply or a copy of their group, and no voter has an entry.
- **Rejected:** Only asking other peers. The first machine of a new archive reaches none, and neither does a lone founding machine after the loss of its disk.
- **Cost:** One more command on each machine of a new archive. The second rule needs such a peer among the five monitors.
- **Test:** `TestHostsRunTheirSharesOfABundle`, `TestBundleCreatesReplicasOnlyOnce`, `TestRecreatedReplicasOfAGroupThatHasRunDoNotVote`.
