# `audit` passed beside a kept copy on a revoked holder

- **Found by:** A reading of the operator guide, which stated the exception. Real processes confirmed it.
- **Symptom:** `audit` exited with 4 while a kept copy was intact, and with 0 once it was damaged or its holder was revoked. `status` mentioned it in neither case.
- **Cause:** The audit took a kept copy only for a spare on a disk, and it checks no revoked disk. But that copy may be the only one of an acknowledged write, so its loss made the report better, just when a `salvage` was due.
- **Fix:** Every kept copy that a group lists is undecided until it is discarded. `status` warns of them too.
- **Narrowed:** The audit omits a version whose copy the recovery did not find on an unretired holder. That is what an ordinary overwrite leaves in an outdated ledger, and counting it failed `TestRecoverGroupFromSurvivorThatLacksCommits`.
- **Cost:** An operator must also discard the kept versions that cannot be saved.
- **Test:** `TestAuditAndStatusReportAKeptCopyOnARevokedHolder`.
