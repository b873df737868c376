package protocol

import (
	"math"
	"time"
)

// Member is one witness of a group.
type Member struct {
	Peer      PeerID
	Replica   ReplicaID
	IsLearner bool
}

// GroupConfig is a committed configuration of a group. The route with the higher Position is newer.
type GroupConfig struct {
	Group    GroupID
	Position Position
	Members  []Member
}

// FindPeer returns the member that runs on a peer.
func (r GroupConfig) FindPeer(peer PeerID) (Member, bool) {
	for _, member := range r.Members {
		if member.Peer == peer {
			return member, true
		}
	}
	return Member{}, false
}

// HasPeer reports whether a member runs on a peer.
func (r GroupConfig) HasPeer(peer PeerID) bool {
	_, found := r.FindPeer(peer)
	return found
}

// FindReplica returns the member with a replica ID.
func (r GroupConfig) FindReplica(replica ReplicaID) (Member, bool) {
	for _, member := range r.Members {
		if member.Replica == replica {
			return member, true
		}
	}
	return Member{}, false
}

// CountVoters returns the number of members that are not learners.
func (r GroupConfig) CountVoters() int {
	count := 0
	for _, member := range r.Members {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

// Watermark states that a replica has completed Sequence fsynced log writes.
// A replica whose disk shows fewer has been rolled back.
type Watermark struct {
	Replica  ReplicaID
	Sequence uint64
	// Boot is a random ID of the replica's process, or zero if unknown. It found BootSequence writes on its disk.
	Boot         uint32
	BootSequence uint64
}

// RaftPacket carries one encoded Raft message and the watermarks that its sender knows.
type RaftPacket struct {
	Group      GroupID
	Watermarks []Watermark
	Message    []byte
}

// RaftBatch carries the packets of one event from one witness to another. It has no reply.
type RaftBatch struct {
	Packets []RaftPacket
	// IdleGroups names the groups whose heartbeat would tell the receiver nothing new, as ascending differences of IDs.
	IdleGroups []GroupID
	// IdleDigest summarizes the state that the receiver must have in those groups.
	IdleDigest uint64
	// AcceptedDigest or RefusedDigest answers an IdleDigest.
	AcceptedDigest uint64
	RefusedDigest  uint64
	// NextBatchDelay is the longest time that the sender's next batch, a large one, may need on its uplink.
	NextBatchDelay time.Duration
}

// SnapshotChunk carries part of a ledger snapshot. The reply is Done. After the first, chunks may arrive in any order.
type SnapshotChunk struct {
	Group   GroupID
	Replica ReplicaID
	Index   uint64 // Random, and equal in the chunks of one encoding. Two encodings of one state can order their records differently.
	Offset  int
	IsLast  bool
	Data    []byte
	Message []byte // In the first chunk: the Raft snapshot message, without its data.
}

// ReplicaGone tells a witness that the sender will never again act as Replica. It has no reply.
type ReplicaGone struct {
	Group   GroupID
	Replica ReplicaID
}

// RecordWatermarks gives a member the watermarks that prove a rollback. It has no reply.
type RecordWatermarks struct {
	Group      GroupID
	Watermarks []Watermark
}

// PollReplica asks any peer what it knows about a group. The reply is ReplicaState.
type PollReplica struct {
	Group GroupID
	// WaitingBoot is the Watermark.Boot of a caller that waits for a silent voter. It asks a leader for ReplicaState.BarrierIndex.
	WaitingBoot uint32
	// FenceTerm asks a voter without a leader to move to that term, in which it acknowledges no entry of a silent leader.
	FenceTerm uint64
	// NeedsAppliedCount asks a voter to poll the others, for a removed caller that reaches too few of them.
	NeedsAppliedCount bool
}

// ReplicaState describes the answering peer's replica. Replica is zero if it has none.
type ReplicaState struct {
	Replica              ReplicaID
	Route                GroupConfig // The newest durably applied configuration.
	LastTerm             uint64
	LastIndex            uint64
	IsRetired            bool
	Leader               PeerID // Zero if unknown.
	Watermarks           []Watermark
	Term                 uint64 // The replica's current Raft term.
	SupportsKeptVersions AlwaysTrue
	// IsUntrusted means that the replica cannot rule out a rollback of its disk yet. AwaitedPeers are the silent voters that it needs for that.
	IsUntrusted  bool
	AwaitedPeers []PeerID
	// BarrierIndex is a committed entry that the answering leader appended in Term, after it had learnt of PollReplica.WaitingBoot.
	BarrierIndex uint64
	// IsStalled means that the replica takes no part in Raft, because its log cannot be written.
	IsStalled bool
	// KnownPosition is a position that the group has reached, as far as an answering peer without a replica knows.
	KnownPosition Position
	// Uplink is the answering peer's measured rate in bytes per second, UnlimitedUplink, or 0 if it is unknown.
	Uplink int64
	// CommitIndex is the last entry that the replica knows to be committed, and CommitTerm is the term of that entry.
	CommitIndex      uint64
	CommitTerm       uint64
	MemberWatermarks []Watermark // Unused.
	// HasFailedCheck means that a watermark disqualified the replica during its restart check, in which it gave the same answer.
	HasFailedCheck bool
	// AcceptsRollbackEvidence means that the group has recently resumed from a reboot without a leader, as it would after a restore of all voters.
	AcceptsRollbackEvidence bool
	Format                  FormatVersion // Of the replica's ledger.
	SupportedFormat         FormatVersion // The newest that the answering peer supports.
	Monitors                MonitorSet    // Of the replica's ledger.
	MonitorRecord           MonitorRecord // Zero unless the answering peer has been a monitor of the group.
	// Latency is the typical time of the replies that the answering peer gets, or 0 if it is unknown.
	Latency time.Duration
	// AppliedCount is the number of voters that the replica knows to have applied Route, or 0. See PollReplica.NeedsAppliedCount.
	AppliedCount int
}

// UnlimitedUplink means that a measurement found no limit of the network.
const UnlimitedUplink = math.MaxInt64

// ReleaseWitness asks the leader to remove a voter, because only that peer has space for a document of the evacuating caller. The reply is Done.
type ReleaseWitness struct {
	Peer PeerID
}

// ProbeMembership asks whether a peer would become a witness of a group. The reply is ReplicaCount or a refusal.
type ProbeMembership struct {
	Group         GroupID
	RoutePosition Position // Of the configuration in which the caller is the leader.
}

// ReplicaCount is the number of replicas that a peer runs.
type ReplicaCount struct {
	Count                    int
	SupportsKeptVersions     AlwaysTrue
	SupportsExtendedEvidence AlwaysTrue
	SupportedFormat          FormatVersion // The newest that the peer supports.
}

// CreateReplica makes a peer create an empty replica. The reply is Member.
// The peer chooses the replica ID, so a delayed request cannot revive an ID that a lost disk used.
type CreateReplica struct {
	Group         GroupID
	RoutePosition Position // Of the configuration in which the caller is the leader.
	// MaxReplicaCount, if not zero, makes a peer that has so many replicas refuse.
	MaxReplicaCount int
}

// GenerationClaim reserves the number of a generation for one claimant.
type GenerationClaim struct {
	Group      GroupID
	Generation Generation
	// Replaced is the newest generation that the caller knows to exist. A peer that knows of a later one refuses the claim.
	Replaced Generation
	// Claimant is the surviving replica that the generation starts from, or else a random ID.
	Claimant ReplicaID
}

// RecoverGroup makes a peer the only witness of a new generation, built from its surviving replica if it has one.
// Repair then adds witnesses. That peer and more than half of all peers must have granted its claim. The reply is GroupConfig.
type RecoverGroup struct {
	Group       GroupID
	Generation  Generation
	LostMembers []Member // Unused.
	// AwaitedWitnesses are the other survivors, and the lost members that are unreachable and not revoked.
	AwaitedWitnesses []Member
	// MayBeForked means that the survivors may have continued a restored log, at positions that another history has used.
	MayBeForked bool
	// AcceptsLostWrites is the administrator's consent, without which the peer refuses.
	AcceptsLostWrites bool
	// Format is the highest version of any survivor's ledger. The generation starts with at least that version.
	Format FormatVersion
	// Collections are those of the administrator's directory, so that a group without a survivor starts with every hold.
	Collections []Collection
}
