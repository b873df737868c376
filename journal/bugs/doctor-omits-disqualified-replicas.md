# `doctor` found no fault on a witness whose replicas no longer voted

- **Found by:** A fixer of the recovery, on real processes, after a restore of every witness.
- **Symptom:** `doctor` said OK, and `status` advised switching on unreachable witnesses, of which there were none.
- **Cause:** A peer reported only the replicas that it had disqualified since its start, and only as a metric.
- **Fix:** Its status has their present number, in an appended field, and `doctor` warns of them. `status` names `recover-group` for restored or emptied witnesses.
- **Cost:** None.
- **Test:** `TestDoctorWarnsOfDisqualifiedReplicas`, with a mock of the control socket, and `TestRaftPanicDisqualifiesOnlyItsReplica`.
