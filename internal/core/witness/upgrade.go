package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// formatPollInterval separates two attempts to raise the version, so that a silent member costs few polls.
	formatPollInterval = 2 * time.Second
	// formatPollTimeout allows for a handshake on a slow link.
	formatPollTimeout = 4 * time.Second
)

// formatRaiser raises the version of a group to the archive's target, once repair has replaced the members that do not support it.
//
// Safety does not depend on its checks, because an older witness cannot decode protocol.RaiseFormat. Availability does:
// that witness acknowledges no further entry, so a group with a majority of them could commit nothing.
type formatRaiser struct {
	leaderContext
	nextAttemptTime reactor.Instant
}

// getRequiredFormat returns the version that a member must support. The group's own exceeds the target while the order has not arrived.
func (c leaderContext) getRequiredFormat() protocol.FormatVersion {
	return max(c.table.Orders.GetTargetFormat(), c.leader.GetLedger().GetFormat())
}

// isOutdated reports whether the directory shows that a member does not support getRequiredFormat.
func (c leaderContext) isOutdated(member protocol.Member) bool {
	record, isKnown := c.table.Peers.GetPeer(member.Peer)
	return isKnown && !record.IsExpired() && record.GetSupportedFormat() < c.getRequiredFormat()
}

// checkReceiverFormat refuses a handoff to an outdated peer, which only a sender that is outdated too, or that lacks the order, would choose.
// That sender keeps choosing the receivers that it prefers, so the refusal could block it for good. An evacuation or a rescue is therefore exempt.
func (c leaderContext) checkReceiverFormat(sender protocol.PeerID, request *protocol.PrepareHandoff) *protocol.Error {
	if request.IsRescue || c.table.Peers.IsEvacuating(sender) || !c.isOutdated(protocol.Member{Peer: request.Receiver}) {
		return nil
	}
	return protocol.NewError(protocol.CodeIneligible, "receiver %s does not support format version %d: its volunteer must upgrade custody", request.Receiver, c.getRequiredFormat())
}

func (f *formatRaiser) raiseFormat() {
	state, route, target := f.leader.GetLedger(), f.leader.GetGroupConfig(), f.table.Orders.GetTargetFormat()
	if f.reactor.GetNow() < f.nextAttemptTime {
		return
	}
	switch {
	case state.GetRecovery().NeedsUpgrade():
		f.proposeOwnCommand(&protocol.RecordProgress{UpgradedRoute: route.Position})
	case state.GetFormat() < target && !slices.ContainsFunc(route.Members, f.isOutdated):
		f.pollMembers(route, target)
	default:
		return
	}
	f.nextAttemptTime = f.reactor.GetNow() + formatPollInterval
}

// pollMembers proposes target if every member of route answers that it supports it.
// A directory record does not suffice, because it may precede a downgrade.
func (f *formatRaiser) pollMembers(route protocol.GroupConfig, target protocol.FormatVersion) {
	supportingCount := 0
	for _, member := range route.Members {
		reactor.Call(f.reactor, member.Peer, &protocol.PollReplica{Group: f.group}, f.reactor.ScaleTimeout(formatPollTimeout), func(state *protocol.ReplicaState, err error) {
			if err != nil || state.SupportedFormat < target {
				return
			}
			supportingCount++
			if supportingCount == len(route.Members) && f.leader.GetGroupConfig().Position == route.Position {
				f.proposeOwnCommand(&protocol.RaiseFormat{Version: target})
			}
		})
	}
}
