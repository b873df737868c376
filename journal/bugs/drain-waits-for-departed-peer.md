# `revoke --drain` waited for a peer that had left meanwhile

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** One of two drained volunteers ran `leave`. The command called that peer unreachable until its timeout, and revoked neither.
- **Cause:** It checked only at its start whether a peer was retired.
- **Fix:** Each poll checks that.
- **Cost:** None.
- **Test:** `TestDrainDoesNotWaitForAPeerThatHasLeftMeanwhile`.
