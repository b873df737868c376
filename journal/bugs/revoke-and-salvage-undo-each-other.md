# `revoke` ended a running salvage, and `salvage` undid `revoke --force`

- **Found by:** Two independent testers, on real processes. The first part was a regression of [the fix for an interrupted salvage](interrupted-salvage-cannot-be-ended.md).
- **Symptom:** A repeated `revoke ID` without `--force` stopped a salvage, whose command then waited for its timeout. After `revoke --force`, a waiting `salvage` whose receiver had failed named another one, and the revoked peer handed off all its copies.
- **Cause:** Every `revoke` published the order that ends a salvage. The command never compared its order with the newest one, and took the serial of a replacement from the clock.
- **Fix:** Only `--force` ends a salvage. After 10 s without progress the command refreshes its directory. It exits with 1 if the salvage has ended, and otherwise adopts the newest receiver.
  A replacement has the serial of the previous order plus 1, so a concurrent or delayed end outranks it.
  `--force` also ends the salvage of an ID that neither the directory nor the register lists, which it had taken for that of an administrator.
- **Cost:** One exchange of the directory for each 10 s without progress.
- **Test:** `TestUnforcedRevokeDoesNotEndASalvage`, `TestEndedSalvageReplacesNoReceiver`, `TestDelayedEndOfASalvageOutranksTheReplacementOfItsReceiver`, `TestRevokeEndsTheSalvageOfAnUnlistedID`.
