package protocol

// stagingRegistrations uses kinds 215 to 219.
var stagingRegistrations = []registration{
	register[Stage](215, noRoles).since(FormatTolerance),
	register[StagedStore](216, noRoles).since(FormatTolerance),
	register[GetStagedStore](217, storeRoles).since(FormatTolerance),
}

// MaxStagedMemberCount bounds the members of a stripe of staged versions. No abort can be refused,
// so the rows alone must protect each member, with shards to spare.
const MaxStagedMemberCount = MinColumnCount

// Stage records that the receiver of a pending store has durable copies of some items, which may then join a stripe.
// They stay invisible. Only the leader proposes it, in place of a Commit that would be refused for lack of protection. The reply is Done.
type Stage struct {
	Transfer TransferID
	Indexes  []int // Of the items.
}

func (*Stage) markCommand() {}

// StagedStore is the reply to a Commit whose store still waits for its parity. The receiver repeats the Commit, or sends Abort.
type StagedStore struct {
	Obstacle ParityObstacle
	// MayHaveCommitted forbids the Abort: the witnesses may have been restored, and have lost a Commit that they had acknowledged.
	MayHaveCommitted bool
}

// GetStagedStore tells a client why its receiver has not replied. The reply is StagedStore, or CodeNotFound
// unless Transfer is a staged store of the caller. It is only a hint.
type GetStagedStore struct {
	Transfer TransferID
}
