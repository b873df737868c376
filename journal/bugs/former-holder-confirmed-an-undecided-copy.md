# A former holder confirmed the wipe of a copy that it still had

- **Found by:** The simulator, seed 521 of `TestParityCombinedRecoveryFaultSeeds`, after a change of schedule.
- **Symptom:** The ledger stopped counting a rebuilt document's former copy, so `alert`, `audit` and `recover` omitted it.
- **Cause:** The holder left out every quarantined copy, because the group lists those. But an evacuating holder also quarantines an unreadable copy of an earlier generation while its status is unknown.
- **Fix:** Such a copy counts until the group has decided about it.
- **Limit:** An unreadable copy that the group wants rescued is still left out, because it may stay for good.
- **Test:** `TestFormerHolderConfirmsNoWipeOfAnUndecidedCopy`.
