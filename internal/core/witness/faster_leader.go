package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// A leader sends every entry to each member, and all snapshots. If that is slow on an uplink which the network limits,
// it hands over to a voter with a much faster one. Only measured rates count, so a busy processor causes no transfer,
// and each transfer raises the leader's rate, so the leadership does not circulate.
const (
	slowCommitDelay  = time.Second
	minUplinkRatio   = 2
	uplinkPollPeriod = 30 * time.Second
)

// seekFasterLeader asks the voters for their uplinks if replication is slow.
func (r *repairer) seekFasterLeader() {
	now, ownUplink := r.reactor.GetNow(), r.host.GetUplink()
	if now < r.nextUplinkPollTime || ownUplink == 0 || ownUplink == protocol.UnlimitedUplink ||
		!r.leader.HasSlowLearner() && !r.leader.HasProposalOlderThan(slowCommitDelay) {
		return
	}
	r.nextUplinkPollTime = now + uplinkPollPeriod
	var fastest protocol.Member
	pendingCount, highestUplink := 0, minUplinkRatio*ownUplink-1
	for _, member := range r.leader.GetRoute().Members {
		if !r.canLead(member) {
			continue
		}
		pendingCount++
		reactor.Call(r.reactor, member.Peer, &protocol.PollReplica{Group: r.group}, recruitmentTimeout, func(state *protocol.ReplicaState, err error) {
			if err == nil && state.Uplink > highestUplink {
				fastest, highestUplink = member, state.Uplink
			}
			if pendingCount--; pendingCount == 0 && fastest.Replica != 0 && r.leader.IsCurrent() && r.transferLeadershipTo(fastest) {
				r.reactor.Logger.Info("transferring a leadership to a witness with a faster uplink", "group", r.group, "peer", fastest.Peer)
			}
		})
	}
}
