# A suspended `put` reported that a healthy group had no majority

- **Found by:** An independent tester of the core, with SIGSTOP for 45 s during an upload.
- **Symptom:** Exit code 5, "may or may not have been applied: group 0 has no reachable witness majority".
- **Cause:** The request that resolves the outcome got the rest of the deadline, which was negative, so no witness was asked.
- **Fix:** It gets at least the time that is reserved for it, from the moment at which it starts. A store that was not applied then fails with exit code 4.
- **Cost:** None.
- **Test:** `TestStoreThatIsSuspendedBeyondItsDeadlineLearnsItsOutcome`.
