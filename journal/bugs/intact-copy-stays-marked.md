# Intact documents stayed reported as lost

- **Found by:** Independent testers of disks and of the operator's tools.
- **Symptom:** After a disk had come back, `status` and `ls --stranded` advised deleting documents that were readable, until their next handoff.
- **Cause:** Only a new epoch clears the damage in a record, and a restarted holder did not know of the mark.
- **Fix:** The reply with the copy statuses lists the marked copies, in an appended field. The holder rescues each one that it does not know to be damaged, also while rotation is paused. A command that clears the mark was rejected: it would need every witness upgraded, and would verify no digest.
- **Cost:** One early handoff for each such copy.
- **Test:** `TestIntactCopyLosesItsDamageMarkWhileRotationIsPaused`.
- **Limit:** A holder without a receiver needed [that command after all](holder-cannot-withdraw-a-damage-mark.md).
