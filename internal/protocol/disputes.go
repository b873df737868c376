package protocol

// disputeRegistrations uses kinds 190 to 194.
var disputeRegistrations = []registration{
	register[AddDisputes](190, noRoles).since(FormatVersioned),
	register[EndDisputes](191, noRoles).since(FormatVersioned),
}

// Dispute records that Holder has reported a copy of Object whose store the group's log lacks.
type Dispute struct {
	Object ObjectID
	Holder PeerID
}

// AddDisputes makes the group refuse each of Objects while it has no record. Only the leader proposes it. The reply is Done.
type AddDisputes struct {
	Holder  PeerID
	Objects []ObjectID
}

// EndDisputes removes the disputes of a revoked holder. Only the leader proposes it. The reply is Done.
type EndDisputes struct {
	Holder PeerID
}

func (*AddDisputes) markCommand() {}
func (*EndDisputes) markCommand() {}
