# Beside a group without a majority, `status` counted on-time documents as overdue

- **Found by:** An independent tester, on real processes. It was a regression of [the third fix for fast clocks](fast-clock-hides-overdue.md).
- **Symptom:** `overdue_count` included documents of healthy groups that had just moved.
- **Cause:** The old copies of the unavailable group counted as overdue, minus the holder's surplus of copies over records. The holder and the groups answer at different times, so each document that arrived in between lowered that surplus.
  That cause comes from reading and a unit test. In about 90 further runs of the former `status` on an idle loopback archive, none hit that interval.
- **Fix:** The copies that wait for a group add nothing while any group is recovering or has no majority, as before that fix.
- **Cost:** Meanwhile a holder that is cut off from its witnesses does not correct a fast clock in `status`. It still does in `audit`, which asks for single records.
- **Test:** `TestCopiesOfAnUnavailableGroupMakeNoOtherDocumentOverdue`.
