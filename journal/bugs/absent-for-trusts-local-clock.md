# `revoke --absent-for 720h` selected a peer that had been off for seconds

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** It happened with the administrator's clock 31 days ahead.
- **Cause:** `AbsentSince` is on the peers' clocks, and was compared with the local one.
- **Fix:** The present is the earlier of the local time and the median of the group leaders' times.
- **Cost:** One more sweep. If no group answers, `--absent-for` refuses.
- **Test:** `TestOneFastClockDoesNotLengthenAnAbsence`.
