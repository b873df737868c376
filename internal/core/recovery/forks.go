package recovery

import (
	"slices"

	"custody/internal/core/multiraft"
	"custody/internal/protocol"
)

// mayBeForked reports whether the poll suggests a timeline that no source replica has. Each clause is an independent detector.
// Timeline IDs cover none of them, because restored witnesses can abort a store that they have prepared and whose commit they have lost.
func (p *groupPoll) mayBeForked() bool {
	return slices.ContainsFunc(p.sources, p.contradictsRoute) || slices.ContainsFunc(p.sources, isGroupDisqualified) ||
		p.hasMajorityLostWrites() || p.isRouteUnreached()
}

// contradictsRoute reports whether found has committed another entry at the position of the route.
func (p *groupPoll) contradictsRoute(found sourceReplica) bool {
	committed := protocol.NewPosition(found.Route.Position.GetGeneration(), found.CommitIndex)
	return found.IsRetired && found.Route.Position < p.route.Position && p.route.Position <= committed
}

// isGroupDisqualified reports whether found has proof that most voters were rolled back.
func isGroupDisqualified(found sourceReplica) bool {
	return multiraft.IsMajorityRolledBack(found.Route, found.Watermarks)
}

// hasMajorityLostWrites reports whether most voters have lost writes, and so may have committed entries of their own.
func (p *groupPoll) hasMajorityLostWrites() bool {
	return p.isMajority(len(p.listVoters(func(voter protocol.Member) bool {
		return slices.ContainsFunc(p.sources, func(found sourceReplica) bool { return found.Replica == voter.Replica && !p.hasRouteEntry(found) })
	})))
}

// isRouteUnreached reports whether every source replica ends before the route, so that none can be compared with it.
func (p *groupPoll) isRouteUnreached() bool {
	return len(p.sources) > 0 && !slices.ContainsFunc(p.sources, func(found sourceReplica) bool {
		return protocol.NewPosition(found.Route.Position.GetGeneration(), found.LastIndex) >= p.route.Position
	})
}
