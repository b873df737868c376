# Partly open: a shorter epoch makes running holds overdue

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The epoch changed from 30 to 5 minutes, 4 minutes after an import. 165 of 400 documents became overdue, and the longest hold was 473 s against 360 s.
- **Cause:** `rescaleDeadlines` spread the remaining holds over one new epoch, whatever their age.
- **No full fix exists:** A hold that is already older than the new epoch plus 60 s is overdue as soon as the order arrives.
  Such holds stay spread over one new epoch.
- **Fix:** Every younger hold is spread only over the time until its new deadline plus 30 s. A running handoff gets at most 30 s more of its pace.
- **Cost:** A wave of handoffs. A first trial of this rule raised the peak in five simulator seeds from 18–25 to 26–59 in 10 s. The factor is the new epoch divided by the remaining time, so 120 for an epoch of an hour that is set an hour after an import.
  Such a wave once [stopped an archive](../overload-collapse.md). It is no larger than the one after a pause of one epoch, and the same slots and [start pacing](../start-pacing.md) bound it. It was not measured at scale.
- **Test:** `TestShorterEpochAppliesToRunningHolds`, `TestKnownIssueShorterEpochMakesRunningHoldsOverdue`.
