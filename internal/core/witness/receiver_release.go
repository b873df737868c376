package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// In a small archive, the witnesses of a group may be the only peers that an evacuating holder could send its copies to.
// The group then removes one healthy voter, which becomes their receiver.

const (
	// receiverProbeInterval is the mean time between two checks of which peers an evacuating holder reaches.
	receiverProbeInterval = 10 * time.Second
	// receiverProbeTimeout exceeds the timeout of the holder's Ping.
	receiverProbeTimeout = 10 * time.Second
)

// receiverProbe is the latest check of which peer an evacuating holder reaches.
type receiverProbe struct {
	isRunning     bool
	receiver      protocol.PeerID // Zero if it reaches no candidate.
	routePosition protocol.Position
	expiresAt     reactor.Instant
}

func hasUnhealthyMember(r leaderContext) bool {
	return slices.ContainsFunc(r.leader.GetGroupConfig().Members, func(member protocol.Member) bool {
		return !r.table.Peers.IsEligible(member.Peer) || !r.leader.IsResponsive(member)
	})
}

// releaseReceiver reports whether it removed a healthy follower, because an evacuating holder reaches no other eligible peer.
func (r *repairer) releaseReceiver() bool {
	members := r.leader.GetGroupConfig().Members
	if len(members) <= protocol.MinVoterCount || r.table.Peers.GetEligibleCount() >= len(members)+minNonWitnessCount || hasUnhealthyMember(r.leaderContext) {
		return false
	}
	if r.reactor.GetNow() >= r.receiverProbe.expiresAt {
		r.startReceiverProbe()
		return false
	}
	index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.Peer == r.receiverProbe.receiver })
	if index < 0 || r.receiverProbe.routePosition != r.leader.GetGroupConfig().Position {
		return false
	}
	r.removeVoter(members[index])
	return true
}

// startReceiverProbe asks one evacuating holder which peer it reaches: first the eligible non-witnesses, then the followers.
func (r *repairer) startReceiverProbe() {
	if r.receiverProbe.isRunning {
		return
	}
	holders := slices.DeleteFunc(listHolders(r.leader.GetLedger()), func(load protocol.HolderLoad) bool {
		return !r.table.Peers.IsEvacuating(load.Holder) || r.table.Peers.IsAbsent(load.Holder) || r.table.Peers.IsRetired(load.Holder)
	})
	if len(holders) == 0 {
		return
	}
	route := r.leader.GetGroupConfig()
	candidates := drawNonWitnesses(r.reactor, r.table, route, minNonWitnessCount, r.table.Peers.IsEligible)
	for _, member := range route.Members {
		if r.canLead(member) {
			candidates = append(candidates, member.Peer)
		}
	}
	if len(candidates) == 0 {
		return
	}
	r.receiverProbe.isRunning = true
	r.findReachablePeer(holders[r.reactor.Random.IntN(len(holders))].Holder, candidates, func(receiver protocol.PeerID) {
		r.receiverProbe = receiverProbe{receiver: receiver, routePosition: route.Position, expiresAt: r.reactor.GetNow() + r.reactor.AddJitter(receiverProbeInterval)}
		r.repairGroup()
	})
}

// findReachablePeer passes done the first of candidates that holder does not report as unreachable, or zero.
// A holder that does not answer this leader may still reach the group through a follower.
func (r *repairer) findReachablePeer(holder protocol.PeerID, candidates []protocol.PeerID, done func(protocol.PeerID)) {
	if len(candidates) == 0 || !r.leader.IsCurrent() {
		done(0)
		return
	}
	reactor.Call(r.reactor, holder, &protocol.ProbePeer{Peer: candidates[0]}, r.reactor.ScalePeerTimeout(holder, receiverProbeTimeout), func(result *protocol.ProbeResult, err error) {
		if err == nil && !result.IsAlive {
			r.findReachablePeer(holder, candidates[1:], done)
		} else {
			done(candidates[0])
		}
	})
}
