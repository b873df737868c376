# The dashboard dropped or misnamed three errors

- **Found by:** An independent tester of the dashboard, in a browser.
- **Symptom:** "That token is incorrect" vanished, a revoked profile was blamed on the connection, and a very long name showed a raw 431.
- **Cause:** A rejection reloads the page, and neither a denial nor a 431 had a text.
- **Fix:** The rejection is kept in session storage. A denial is HTTP 403, with its own next step.
- **Cost:** None.
- **Test:** `TestDashboardExplainsAnOverlongNameAndARevokedProfile`, `TestDashboardSharesItsTokenWithATabAndClearsThePageWithoutIt`.
