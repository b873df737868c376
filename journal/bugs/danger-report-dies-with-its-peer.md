# A danger report was lost if its peer died at once

- **Found by:** A reading of the code.
- **Symptom:** `danger --wait` on an empty disk printed `SAFE` before the report had left the machine.
- **Cause:** Gossip pushes a change after 50 ms, and the command did not wait for it.
- **Fix:** The peer sends the report at once, and repeats it with a backoff until two peers acknowledge it. The command waits for that for up to a second, and otherwise warns. `SAFE` does not depend on it.
- **Cost:** About three requests for each report, on open connections. Up to a second for the command.
- **Test:** `TestDangerReportOutlivesItsPeer`.
