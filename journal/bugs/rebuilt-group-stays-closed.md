# A rebuilt group stays closed while any peer is away (open)

**Found by** a reading of the documented limits.

**How it shows.** After `recover-group`, one absent peer keeps the group from answering, although that peer has neither a copy nor a ledger of it. In a large archive some peer is always away.

**No rule can do better.** Take two executions. In the first, the lost majority commits an overwrite whose receiver is the absent peer. In the second, it stays idle. Every reachable disk is the same in both,
and any peer outside the group can be a receiver. Serving the old version is wrong in the first, and asking that peer would show it. So the group refuses, and names the ways out: the peer's return, its revocation, or `--accept-stale`.

**Test.** `TestKnownIssueRebuiltGroupStaysClosedBesideAnAbsentPeer`.
