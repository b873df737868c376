package routing

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// AcceptLocation returns an error unless a client can rely on the Location in a ReadHeader. It stores the address of a redirect.
func (r *Router) AcceptLocation(group protocol.GroupID, location protocol.Location, requestedAt reactor.Instant) error {
	if r.NeedsComparison(group, location, requestedAt) {
		r.viewer.awaitFreshView(r.viewer.getRequiredStart(group, location.IsIsolated, requestedAt), func(error) {})
		return protocol.NewError(protocol.CodeNotWitness, "no recent comparison of views shows the generation of group %d", group)
	}
	r.MergeContacts(location.Contacts)
	if location.RoutePosition != 0 {
		return r.checkRoute(group, location.RoutePosition, location.Generation)
	}
	return r.checkGeneration(group, location.Generation)
}

// NeedsComparison reports whether AcceptLocation cannot evaluate location before another comparison of views has ended.
func (r *Router) NeedsComparison(group protocol.GroupID, location protocol.Location, requestedAt reactor.Instant) bool {
	return !r.viewer.isViewFresh(r.viewer.getRequiredStart(group, location.IsIsolated, requestedAt))
}

// checkRoute is checkGeneration for an answer whose witnesses had reached position. It also returns an error if a later route is known.
func (r *Router) checkRoute(group protocol.GroupID, position protocol.Position, generation protocol.Generation) error {
	newest := r.table.Routes.GetGroupConfig(group).Position
	if r.viewer != nil {
		newest = r.viewer.getRoutePosition(group)
	}
	if err := r.checkGeneration(group, generation); err != nil || position >= newest {
		return err
	}
	return protocol.NewError(protocol.CodeNotWitness, "reply is from position %d of group %d, expected at least the route at %d", position, group, newest)
}

// checkGeneration returns an error if a later generation of the group is known.
func (r *Router) checkGeneration(group protocol.GroupID, generation protocol.Generation) error {
	newest := max(r.table.Routes.GetGroupConfig(group).Position, r.GetApplied(group)).GetGeneration()
	if r.viewer != nil {
		newest = max(newest, r.viewer.generations[group])
	}
	if generation < newest {
		return protocol.NewError(protocol.CodeNotWitness, "reply is from generation %d of group %d, expected at least %d", generation, group, newest)
	}
	return nil
}

// MergeContacts stores the addresses that came with an answer, in a client without the directory.
func (r *Router) MergeContacts(contacts []protocol.PeerRecord) {
	if r.viewer != nil && !r.viewer.IsAdministrator {
		r.table.Peers.MergeContacts(contacts)
		// The client is about to dial these peers, and a comparison may be trying an outdated address of the profile.
		for _, contact := range contacts {
			if r.viewer.dialCounts[contact.ID] > 0 {
				r.viewer.OverrideAddress(contact.ID, "")
			}
		}
	}
}

// CanResolve reports whether a client has the record of a peer, or may pull the directory for it.
func (r *Router) CanResolve(peer protocol.PeerID) bool {
	_, isKnown := r.table.Peers.GetPeer(peer)
	return isKnown || r.viewer.IsAdministrator
}
