package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const upgradePollInterval = 2 * time.Second

// upgradeLedger makes a group that an earlier release rebuilt keep versions, if every member supports that.
// It reports whether it has started. Repair pauses meanwhile, so that no other member is recruited.
func (r *repairer) upgradeLedger() bool {
	now, route := r.reactor.GetNow(), r.leader.GetRoute()
	if !r.leader.GetLedger().NeedsUpgrade() || now < r.nextUpgradeTime {
		return false
	}
	r.isRecruiting = true
	resumeRepair := func(protocol.Message) {
		r.isRecruiting, r.nextUpgradeTime = false, r.reactor.GetNow()+upgradePollInterval
	}
	pendingCount, isSupported := len(route.Members), true
	recordAnswer := func(supportsKeptVersions bool) {
		isSupported = isSupported && supportsKeptVersions
		switch pendingCount--; {
		case pendingCount > 0:
		case isSupported:
			self := protocol.Caller{ID: r.reactor.Self, Role: protocol.RolePeer}
			r.leader.ProposeCommand(self, &protocol.RecordProgress{UpgradedRoute: route.Position}, maxProposalCount, resumeRepair)
		default:
			resumeRepair(nil)
		}
	}
	for _, member := range route.Members {
		if member.Peer == r.reactor.Self {
			recordAnswer(true)
			continue
		}
		reactor.Call(r.reactor, member.Peer, &protocol.PollReplica{Group: r.group}, recruitmentTimeout, func(state *protocol.ReplicaState, err error) {
			recordAnswer(err == nil && state.SupportsKeptVersions)
		})
	}
	return true
}
