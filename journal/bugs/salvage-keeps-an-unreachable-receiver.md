# `salvage` keeps a receiver that the revoked peer cannot reach (open)

- **Found by:** An independent tester of the operator's tools, on real processes.
- **Symptom:** With that one link broken, each `salvage` timed out with exit code 4, and said only to check that the revoked peer runs. No copy was lost.
- **Cause:** The command replaces a receiver that does not answer it or accepts nothing. The revoked peer reports only to the receiver, so a broken link looks like a peer that is switched off.
- **Rejected:** Replacing the receiver whenever no report arrives. A salvage often waits for its peer to be switched on, and would meanwhile leave the best receiver. A peer that runs and never reports would learn another address each time.
- **Mitigation:** The message names the receiver and `--receiver`, with which the salvage finishes.
- **Cost:** None.
- **Test:** `TestKnownIssueSalvageKeepsAReceiverThatItsSourceCannotReach`.
