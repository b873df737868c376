# Rotation saturated slow disks, and starved an evacuation

- **Found by:** Independent testing on slow disks.
- **Symptom:** On 12 disks of 1 MB/s, a peer in danger needed 239 s to empty, and 28 s with rotation paused. With three times a disk's capacity due, 20 to 100 of 3,000 possible handoffs a second completed, no write was answered, and thousands of duplicates stayed. A minute of slow disks also concentrated stripes.
- **Cause:** A receiver counted streams, not the time that its disk needed for them. Keys, wipes and the witness log waited behind all of their bytes. A sender cancelled after 8 s, the disk wrote the bytes anyway, and the sender demoted the receiver below the peers of other placement classes.
- **Fix:** [Admission by the disk's measured queue](../disk-admission.md).
- **Cost:** Rotation pauses on a slow disk while an evacuation arrives there. Beside constant writes, a disk whose fsyncs take over 250 ms accepts rotation for a sixth of the time, which can make documents late. A document may wait 30 s for a busy peer of its class.
- **Test:** `TestEvacuationPrecedesRotationOnSaturatedDisks`, `TestSaturatedDisksOnlyDelayRotation`, `TestBriefOverloadOfDisksKeepsThePlacementClasses`, `TestSlowSyncsOfWritesPauseRotationButLeaveItTurns`
