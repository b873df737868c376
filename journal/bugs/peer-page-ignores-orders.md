# The volunteer's page ignored an alert, a drain and a revocation

- **Found by:** Independent testing of the pages, in Chromium.
- **Symptom:** The page said "All is well" for up to 15 s, and then showed neither progress nor SAFE. "NOT RECORDED" stayed after a slow peer had recorded the report. A double click on Pause resumed.
- **Cause:** The phase followed only the state that the volunteer records, so an order appeared only in the checks, which repeat every 15 s. Only another action removed the error. The button toggles.
- **Fix:** `Progress.IsEvacuating` includes the three orders, and the page names the order. The error of an unanswered action ends when a status shows its effect. The second click of a double click is ignored.
- **Cost:** None known.
- **Test:** `TestVolunteerSeesTheAdministratorsOrderThenProgressThenSafe` and `TestPeerPageIgnoresADoubleClickAndWithdrawsNotRecorded`.
