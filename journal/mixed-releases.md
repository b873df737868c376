# Running two releases together

**Problem.** Volunteers upgrade when they choose, so one group can have witnesses of two releases. A rolling upgrade from afdf094, "the earlier release" below,
was built and run with real processes of both programs. That test is not in the repository, because it needs the earlier program.

It worked, but each new command or field needed its own guard, and three were missing. Wire version 2 refuses 0.1.0 in the handshake instead, and all machines upgrade together.

## Review

By models that wrote none of the code, before wire version 2.

- **Crash in an upgrade.** Resuming a recovery that the earlier release had begun put `RecordProgress` in the log. A follower of that release panicked on it.
  Fix: The leader refuses while a member's watermark names no boot. (`TestLeaderProposesNoRecoveryCommandThatAWitnessCannotApply`)
- **Lost names.** The earlier `recover-group` finished a closed group, in which it saw no record to name. The listing of its 300 documents stayed incomplete.
  Fix: A closed group refuses `FinishRecovery`. (`TestClosedGroupRefusesToFinishItsRecovery`)
- **Refused rotation in an upgrade.** A holder of the earlier release reserved capacity for 10 s for each offer of a store. At 200 stores a second, six such peers of twelve held 85 of 5,000 objects.
  Fix: The count moved to a new field, so that release answers "invalid", which counts as an acceptance. The six then held 2,655. (`TestStoreReservesNothingOnAPeerOfAnEarlierRelease`)
- Left at that time: `recover-group` cannot resume under a leader of the earlier release, and reports that only at its timeout. For seconds after a witness is upgraded, it may still be refused.
- Found correct: No released fixture changed. The earlier decoder skips appended fields.
- Found correct: A rolling upgrade of 12 peers under load from both clients, with four evacuations and a downgrade of six peers: 54,097 linearizable operations, no failed write,
  no retired replica, and clean audits from both binaries. A recovery that the earlier release began was finished by this one.
