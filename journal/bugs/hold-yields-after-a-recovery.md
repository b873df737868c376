# A hold yielded to a create and to a discard after a recovery

- **Found by:** Independent testing of the administrator's commands.
- **Symptom:** While a rebuilt group awaited two holders, a depositor stored other contents under held names, and those were served for good. `recover-group --discard-chunks` wiped the chunks of a held document whose manifest a salvage could still bring.
- **Cause:** A hold makes each store a create, which a group admits once the flags of the recovery let it confirm absences. Only the discard of kept versions asked for the hold.
- **Fix:** The leader refuses a new name or upload of a held collection for as long as the recovery runs. Both discards share one check. The checks precede the proposal, so they bind in every format version.
- **Cost:** A held collection takes no new document in a rebuilt group until each awaited peer has returned or is revoked. One held orphan also keeps the other orphans of its group.
- **Test:** `TestAHoldAdmitsNoNewNameWhileARecoveryAwaitsAPeer`, `TestAHoldKeepsOrphanedChunks`
