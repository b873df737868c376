package protocol

// monitorRegistrations uses kinds 230 to 239.
var monitorRegistrations = []registration{
	register[SetMonitors](230, noRoles).since(FormatVersioned),
	register[SaveMonitorRecord](231, RolePeer).since(FormatVersioned),
	register[MonitorRecord](232, noRoles).since(FormatVersioned),
}

// A group has MonitorCount monitors: peers outside the group that save its committed position.
// A write is acknowledged once MonitorQuorum of them have saved it, so any MonitorQuorum of them include one that knows the write.
const (
	MonitorCount  = 3
	MonitorQuorum = 2
)

// MonitorSet is the monitors that a ledger names. It has fewer than MonitorCount if the leader has reached no others.
type MonitorSet struct {
	Position Position // Of the SetMonitors entry, or zero if the generation has none.
	Peers    []PeerID
}

// SetMonitors replaces the monitors of a group. Only the leader proposes it. The reply is Done.
type SetMonitors struct {
	Peers []PeerID
}

func (*SetMonitors) markCommand() {}

// CommitPoint is the last command that a leader has applied, at a time when it had committed an entry of its own Term.
type CommitPoint struct {
	Command HistoryPoint
	Term    uint64
}

// MonitorRecord is what a monitor saves about one group.
type MonitorRecord struct {
	Group    GroupID
	Commit   CommitPoint
	Monitors MonitorSet // As of Commit.
}

// SaveMonitorRecord replaces the receiver's record of a group, if it has none or its Commit is Replaced.
// The reply is then Done, once Record is durable. Otherwise it is the MonitorRecord that the receiver keeps.
type SaveMonitorRecord struct {
	Record   MonitorRecord
	Replaced CommitPoint
	Route    GroupConfig // It lists the caller, which gossip may not have told the receiver yet.
}
