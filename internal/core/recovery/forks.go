package recovery

import (
	"slices"

	"custody/internal/protocol"
)

// mayBeForked reports whether the source replicas may have continued a restored log: one is disqualified, or none reaches the route.
// Timeline IDs do not cover that, because such a log can abort a store that it has prepared and whose commit it has lost.
func (p *groupPoll) mayBeForked() bool {
	reachesRoute := func(found sourceReplica) bool {
		return protocol.NewPosition(found.Route.Position.GetGeneration(), found.LastIndex) >= p.route.Position
	}
	isDisqualified := func(found sourceReplica) bool { return found.IsRetired }
	return slices.ContainsFunc(p.sources, isDisqualified) || len(p.sources) > 0 && !slices.ContainsFunc(p.sources, reachesRoute)
}
