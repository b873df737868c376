# A recovery that skips an absent holder can answer wrongly (open)

- **Found by:** A reading of the documented limits, and reproduced in the simulator.
- **Symptom:** With `--accept-stale` the group can serve a version that the absent peer's copy has replaced. With `--accept-loss` too, that peer's documents are "not found" until it returns.
- **No rule can do better:** Take two executions. In the first, the lost majority commits a store whose receiver is the absent peer. In the second, it stays idle. Every reachable disk is the same in both, and the store may have had any name. So a group that answers for any name in the second is wrong in some first one. Only a refusal is right in both, and that is [the default](rebuilt-group-stays-closed.md). Removing the flags would leave revocation as the only way out, which gives the same answers and no adoption when the peer returns.
- **Test:** `TestKnownIssueRecoveryWithoutAnAbsentHolderAnswersNotFound`.
