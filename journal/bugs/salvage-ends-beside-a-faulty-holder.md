# `salvage` ended although the absent peer could have a spare

- **Found by:** An independent tester, as a lead.
- **Symptom:** No record named the switched-off peer, so `salvage` exited with 0, although an absent holder had announced a damaging disk.
- **Cause:** A leader retains the spares of such a holder's documents. The command considered only recorded damage and revoked holders.
- **Fix:** It applies the leader's condition too, and then needs the peer's report.
- **Not changed:** A holder that is merely absent has no spares. The salvaged peer would wipe such a copy as obsolete if it ran, so waiting for its report could only lose it.
- **Cost:** Beside a faulty disk with documents, the salvaged peer must run until the command ends.
- **Test:** `TestSalvageNeedsTheFinalReportBesideAnAbsentHolderWithAFaultyDisk`.
