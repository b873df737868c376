# Open: a shorter epoch makes running holds overdue

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** The epoch changed from 30 to 5 minutes, 4 minutes after an import. 165 of 400 documents became overdue, and the longest hold was 473 s against 360 s.
- **Cause:** `rescaleDeadlines` spreads the remaining holds over one new epoch, whatever their age.
- **No full fix exists:** A hold that is already older than the new epoch plus 60 s is overdue as soon as the order arrives.
- **Tried:** Compressing the younger holds into the time until their new deadline plus 30 s. That closed this case in five simulator seeds, and raised the peak from 18–25 to 26–59 handoffs in 10 s.
  It was not kept: the factor is the new epoch divided by that time, so 120 for an epoch of an hour that is set an hour after an import. Such a wave once [stopped an archive](overload-collapse.md).
- **Cost:** None. Every document moves within the epoch under which its hold began, and within one new epoch after the change.
- **Test:** `TestKnownIssueShorterEpochMakesRunningHoldsOverdue`.
