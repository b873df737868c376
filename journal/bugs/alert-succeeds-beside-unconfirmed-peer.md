# `alert` exited with 0 although an alerted peer had not received it

- **Found by:** A reading of the code.
- **Symptom:** It named the peer on stderr, but a script saw a success while that peer kept its documents.
- **Cause:** The exit code followed only the three confirmations that make an order durable.
- **Fix:** It exits with 4 if any alerted peer has not confirmed. `--clear` is unchanged, because a peer that lacks it only stays empty.
- **Cost:** An alert on a large domain usually exits with 4.
- **Test:** `TestAlertWaitFailsForUnreachablePeer`.
