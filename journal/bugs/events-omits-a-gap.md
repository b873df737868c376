# `events` missed epochs and printed no gap

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** A group was unreachable until the command ended.
- **Cause:** The gap was printed with the next page of the group.
- **Fix:** It is printed when the group fails to answer, and at the end for a group that has been silent for 2 s.
- **Cost:** A gap can be printed although a later page has every epoch.
- **Test:** `TestEventsReportsAGapForAGroupThatNeverAnswers`.
