# Any error skipped the backup of labels, and labels that read as zeros were freed

- **Found by:** A reading of the code.
- **Symptom:** A partial wipe rewrote a shared sector without a backup after any error of the allocation. The bytes of a label that read as zeros were released as soon as the store emptied, which a peer with a missing copy hastens.
- **Cause:** The error was not classified, and the store did not know that a group still expected a copy.
- **Fix:** Only a full file system still skipped the backup ([fixed later](full-disk-wipe-skips-backup.md)). The holder retains all unlabelled space for 10 s after its start, and for as long as a group names a copy that it lacks. A label that reads as zeros throughout those 10 s, while its group is unreachable, still looks like a free slot: no disk has other evidence.
- **Cost:** A peer at its quota cannot reuse the idle space of its previous run for 10 s.
- **Test:** `TestWipeRewritesNoSharedPageIfItsBackupCannotBeAllocated`, `TestBytesOfALabelThatReadsAsZerosStayWhileTheyAreRetained`, `TestDiskWhoseLabelsReadAsZerosIsNotSafe`.
- **Left at that time:** A revoked peer, and one that its group cannot reach: see [zeroed-label-loses-its-bytes.md](zeroed-label-loses-its-bytes.md).
