# Rotation put too much of a stripe on one or two peers

- **Found by:** Independent testing of slow disks, of parity and of large documents.
- **Symptom:** A minute of slow disks, or the import of a few files of 100 MiB, left 9 or more shards on one of 12 peers. Under plain rotation, 20 peers tolerated only one loss for a third of the time.
- **Cause:** A placement class was only a preference, below the demotion of a receiver and the cap on its bytes. Nobody looked at the shards that a receiver already had.
- **Fix:** The leader refuses a receiver that would lower [the tolerance](../stripe-tolerance.md), and names the others to avoid.
- **Cost:** Sixteen lookups on the leader for each object of a handoff, and a round trip for a refusal.
- **Test:** `TestHandoffIsRefusedForAReceiverWithTooManyShards`, `TestAdmittedMoveKeepsEveryMemberProtectedAndTheStripeAtItsTarget`, `TestRotationKeepsTheTargetTolerance`.
