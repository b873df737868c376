package witness

import (
	"slices"
	"time"

	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// The directory does not show which peers are full. An evacuating holder therefore names the witness that has space for its copies.

const (
	// releaseRequestLifetime outlasts the interval of a holder's requests.
	releaseRequestLifetime = 30 * time.Second
	// spaceProbeCount non-witnesses must lack space, so that a seized holder cannot shrink the groups of an archive that is not full.
	spaceProbeCount = 4
)

// releaseRequest is the latest protocol.ReleaseWitness.
type releaseRequest struct {
	holder, witness protocol.PeerID
	expiresAt       reactor.Instant
}

// getEvacuatedByteCount returns the bytes that holder has in this group, or 0 unless it is evacuating.
func getEvacuatedByteCount(r leaderContext, holder protocol.PeerID) int64 {
	loads := listHolders(r.leader.GetLedger())
	if index := slices.IndexFunc(loads, func(load protocol.HolderLoad) bool { return load.Holder == holder }); index >= 0 && r.table.Peers.IsEvacuating(holder) {
		return loads[index].ByteCount
	}
	return 0
}

// checkRequest records the request of holder, unless a non-witness accepts an offer of all its bytes.
func (q *releaseRequest) checkRequest(r leaderContext, holder, witness protocol.PeerID) {
	byteCount := min(getEvacuatedByteCount(r, holder), protocol.MaxObjectSize)
	if byteCount == 0 {
		return
	}
	var probePeers func(peers []protocol.PeerID)
	probePeers = func(peers []protocol.PeerID) {
		if len(peers) == 0 {
			*q = releaseRequest{holder: holder, witness: witness, expiresAt: r.reactor.GetNow() + releaseRequestLifetime}
			return
		}
		offer := &protocol.Offer{Group: r.group, Purpose: protocol.PurposeEvacuation, ObjectCount: 1, ByteCount: byteCount}
		reactor.Call(r.reactor, peers[0], offer, r.reactor.ScaleTimeout(recruitmentTimeout), func(report *protocol.LoadReport, err error) {
			if err != nil || report.IsDeclined {
				probePeers(peers[1:])
			} else {
				placement.WithdrawOffer(r.reactor, peers[0], r.group, byteCount)
			}
		})
	}
	probePeers(drawNonWitnesses(r.reactor, r.table, r.leader.GetGroupConfig(), spaceProbeCount, r.table.Peers.IsEligible))
}

// releaseRequestedVoter reports whether it began to free the voter of releaseRequest, or has freed it.
// The group recruits no successor while the request lasts, because that one's copies would take the space.
func (r *repairer) releaseRequestedVoter() bool {
	request, route := r.releaseRequest, r.leader.GetGroupConfig()
	if r.reactor.GetNow() >= request.expiresAt || getEvacuatedByteCount(r.leaderContext, request.holder) == 0 || hasUnhealthyMember(r.leaderContext) {
		return false
	}
	member, isMember := route.FindPeer(request.witness)
	switch {
	case !isMember:
		return len(route.Members) >= protocol.MinVoterCount
	case member.Replica == r.leader.GetReplicaID():
		return r.transferLeadership()
	case len(route.Members) > protocol.MinVoterCount:
		r.markStalled(member.Peer) // It has the fewest replicas, and would otherwise be its own successor.
		r.removeVoter(member)
		return true
	}
	// The smallest group needs a successor first. One with copies would stall, because only member has space for them.
	for _, load := range listHolders(r.leader.GetLedger()) {
		if load.ObjectCount > load.DamagedCount && !slices.Contains(r.recruiting.stalledPeers, load.Holder) {
			r.markStalled(load.Holder)
		}
	}
	return r.startMove(member, candidateLimits{maxPenalty: stalledPenalty - 1})
}
