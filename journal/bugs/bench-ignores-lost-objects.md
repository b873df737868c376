# `bench` reported no violation beside objects that were lost

- **Found by:** An independent tester of the promises, on real processes.
- **Symptom:** After `revoke --force` of their holder, `audit` counted 200 lost objects, and `bench --phases audit` exited with 0.
- **Cause:** It copied every count of the audit except `LostCount`.
- **Fix:** They count as missing.
- **Cost:** None. No scenario or fleet script revokes a peer.
- **Test:** `TestBenchFailsOnObjectsOfARevokedHolder`.
