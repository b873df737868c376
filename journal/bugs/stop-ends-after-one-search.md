# A stopping peer gave up after one failed search for a receiver

- **Found by:** A reading of the code, and an independent tester of the core, who silenced a group's leader.
- **Symptom:** An outage of a few seconds left its documents on a disk that was then switched off.
- **Cause:** The stop ended 3 s after its last progress if the holder had no receiver or no majority at that moment.
- **Fix:** It ends only after a minute without progress, or at `--stop-timeout`.
- **Cost:** Without any receiver a stop takes a minute instead of 3 s, and 8 s under `host`. A second signal ends it.
- **Test:** `TestStoppingPeerOutlastsAnAbsenceOfReceivers`.
