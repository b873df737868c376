# A readable document stayed "lost" until its next handoff

- **Found by:** An independent tester of disks, with 20 s of read errors on a holder without a receiver.
- **Symptom:** `status`, `ls` and `stat` reported documents as lost that `verify` read.
- **Cause:** Only the commit of a handoff cleared the mark.
- **Fix:** A holder that sees a marked copy reads it from the device, checks its digest, and sends `ReportDamage` with `CodeOK`. Earlier releases validate that field only at the leader, and apply the entry alike, so no follower needs an upgrade.
  The withdrawal repeats the leader's `MarkRevision`, so a delayed one erases no later report. A revoked holder gets no revision, nor does any from a leader of an earlier release.
- **Cost:** One more read of each such copy, and two appended fields. The withdrawal makes its spares obsolete again.
- **Test:** `TestHolderWithoutAReceiverWithdrawsADamageMark`, `TestDelayedWithdrawalKeepsALaterDamageMark`.
