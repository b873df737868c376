# The alert for a rolled-back disk did not fire after 15 minutes of downtime

- **Found by:** An independent tester of access and monitoring, with promtool.
- **Symptom:** `increase` of the count of retired replicas stayed 0.
- **Cause:** A start raises the count before the first scrape, and the window had no earlier sample.
- **Fix:** The rule tests the count itself.
- **Cost:** The alert lasts until the peer restarts.
- **Test:** The test of the peer's metrics in `test/peer_startup_test.go` checks the expression. With promtool, the rule fires after 20 minutes of downtime.
