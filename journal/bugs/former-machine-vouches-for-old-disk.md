# The former machine of a moved witness vouched for its old copy

- **Found by:** An independent tester of the restart rule, on real processes, before that rule was released.
- **Symptom:** A data directory was copied to another machine, and acknowledged stores there while a second witness was stopped. That machine and the leader failed, and the copy on the first machine was started. It was trusted, and the stores were lost.
- **Cause:** The first machine had not rebooted, so its volatile watermark matched its copy. In an idle group, the second witness had stored no later watermark before it stopped.
- **Fix:** A replica makes one write when it is admitted after a reboot, and the other members store the first watermark of each boot within a tick. Any majority that the old copy polls then has a member that disqualifies it.
- **Cost:** One more write on each member for each restart of a witness.
- **Still open:** The members need about a second for that. If those that later form a majority with the old copy all stop within it, that copy is a rollback together with its memory, which no check detects.
- **Test:** `TestVolatileWatermarkOfAFormerMachineDoesNotVouchForItsCopy`, `TestMonitorsDisqualifyATrustedCopyOfAMovedWitness`.
