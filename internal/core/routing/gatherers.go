package routing

import (
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// ListGatherers passes to done the contacts of a client that have offered to gather, once it has compared their views.
func (r *Router) ListGatherers(done func([]protocol.PeerID, error)) {
	v := r.viewer
	v.awaitFreshView(r.reactor.GetNow()-timing.MaxViewAge, func(err error) {
		var gatherers []protocol.PeerID
		for _, contact := range v.responsive {
			if v.gatherers[contact.ID] && !v.isRetired(contact.ID) && !r.reactor.IsSuspect(contact.ID) {
				gatherers = append(gatherers, contact.ID)
			}
		}
		done(gatherers, err)
	})
}

// IsLeaderConnected reports whether a request to group probably needs no handshake.
func (r *Router) IsLeaderConnected(group protocol.GroupID) bool {
	return r.GetLeader(group) != 0 && r.reactor.IsConnected(r.GetLeader(group))
}

// AcceptGathered applies the rules for an answer that is not isolated to each group in a gatherer's reply.
// It passes to done an error unless the client can rely on all those that the reply includes.
func (r *Router) AcceptGathered(
	gatherer protocol.PeerID, groups []protocol.GroupID, reply *protocol.GatheredRecords, requestedAt reactor.Instant, done func(error),
) {
	r.viewer.awaitFreshView(r.viewer.getRequiredStart(0, false, requestedAt), func(err error) {
		if err == nil && (r.viewer.isRetired(gatherer) || len(reply.Routes) != len(groups)) {
			err = protocol.NewError(protocol.CodeNotWitness, "gatherer %s is retired, or has answered for other groups", gatherer)
		}
		for index := 0; index < len(groups) && err == nil; index++ {
			if route := reply.Routes[index]; route != 0 {
				err = r.checkRoute(groups[index], route, route.GetGeneration())
			}
		}
		if err == nil {
			r.MergeContacts(reply.Contacts)
		}
		done(err)
	})
}
