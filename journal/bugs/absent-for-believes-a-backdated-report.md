# `revoke --absent-for` believed a backdated report

- **Found by:** A review of what a seized peer's key can do.
- **Symptom:** One peer gossiped that a sleeping peer had been absent for 1,000 hours, and `--absent-for 720h` selected that peer. It also selected the ID of a client for which a peer had invented a record.
- **Cause:** The command compared only the unsigned `AbsentSince` of its own table, which any peer that it asks can fill.
- **Fix:** Each peer keeps, in its directory file, the time of arrival of every report that is over 2 hours old when it arrives. The command asks 32 peers, those with a long uptime first, and selects an ID only if two have listed it as absent for the whole duration.
  It never selects an ID that was issued to a client. A duration of at most 2 minutes needs no confirmation, because such a report may still be spreading.
- **Rejected:** Letting the predecessor on the ring correct an early report. The forger could give its report to the administrator alone.
- **Cost:** One query of 32 peers, and up to 16,384 entries on each. A peer that was new, stopped or cut off confirms an absence only from the time at which it heard of it. If no two peers are old enough, the operator must name the IDs.
- **Limit:** One key can still backdate by 2 hours, and two keys by any time if the command asks both. A peer of an earlier release confirms every report.
  A report with the highest revision cannot be refuted, so its peer is selected once the duration has really passed, unless it answers then.
- **Test:** `TestRevokeAbsentForIgnoresTheReportsThatOnePeerHasForged`, `TestObservedAbsenceStartsNoEarlierThanItsReport`.
