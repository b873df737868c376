# A derivation of two stripes with a common member crashed every witness

- **Found by:** The simulator, seed 1 of `TestToleranceSeedsOn40Peers`, once stripes of few members had another layout. Only format version 2 was affected.
- **Symptom:** `Apply` of a `PrepareDerivation` dereferenced nil. Every replica applies that entry, and again after a restart, so the group would have stayed down.
- **Cause:** The entry attached the outputs of its first stripe to a transfer that was not pending yet. The guard of a later stripe looked up the transfer of each shard, also in the successors of its members, and found none.
  That needs one derivation for two stripes with a common member, as during a restriping, of which the second replaces an absent row.
- **Fix:** The guard decides for all stripes before the first output is attached.
- **Cost:** None.
- **Test:** `TestOneDerivationRepairsTwoStripesOfOneMember`.
