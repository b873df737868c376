# Mechanisms that were planned and left out

Each change removes a mechanism. The simulator and the Promela model check the result.

| Planned | Built | Why |
|---|---|---|
| Transfer ID is (generation, term, index) | (generation, index) in 64 bits | Only committed entries get an ID, and a committed index is unique in a generation. One integer comparison then answers "has this state reached the transfer?". |
| Version is the index of the store's commit | The store's transfer ID; an older store cannot commit over a newer one | The label is written before the commit, so it could not contain the commit's index. Recovery needs versions from labels alone. Cost: of two racing stores, the one prepared first may have to be sent again. |
| A wipe needs a `ReadIndex` round | Any committed state that has reached the transfer | "Neither current nor pending" is stable, so staleness can only delay a wipe. It saves 8 messages and a round trip per batch, inside the two-copy window. |
| Every superseded copy is an unconfirmed wipe | Only deleted and overwritten copies | A sender knows that its handoff is in doubt and polls. Listing those too would add a third entry per batch. |
| The client chooses the first holder | The leader does | The leader can fill small batches at store time, and clients need no load information. |
| Two random choices from a warm pool | One random choice with a load limit in the offer | One handshake instead of two, a hard bound instead of a likely one, and no pool that narrows the next holder. |
| Boot counter and sequence number per peer, told to gossip neighbours | One watermark per replica, told to members and to monitors of the group | A replica writes nothing during its restart check, so a crash loop cannot erase the evidence, and the boot counter has nothing left to detect. Monitors follow from the group ID, so the restarted replica knows whom to ask; random neighbours change. |
| The leader assigns replica IDs | The new witness draws its own | A delayed "create replica" message could otherwise revive an ID on a wiped disk. |
| The leader aborts on a timeout | It asks the receiver first | No single timeout fits both 4 KiB and 256 MiB on a slow link. |
| A restarted receiver repeats its commit | It aborts | One path for every unknown outcome. The cost is one repeated stream after a crash. |
