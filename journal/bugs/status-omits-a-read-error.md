# `status` omitted a copy that `audit` and `ls` called stranded

- **Found by:** A comparison of the reports under an injected read error.
- **Symptom:** `status`, the dashboard and `/metrics` stayed healthy until a read or a handoff of the copy failed.
- **Cause:** The holder answered a failed probe with an error, and forgot it.
- **Fix:** It remembers those copies, reports their number in its status, and probes them again every 5 s.
- **Rejected:** Marking the record as corrupt. One `ls` beside a loose cable would call all of a holder's documents lost.
- **Cost:** One appended field. At most 64 failed reads every 5 s. The list is in memory, so a restart forgets it until the next probe.
- **Test:** `TestStatusCountsACopyWithAReadErrorUntilItIsReadable`.
