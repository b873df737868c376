package directory

import (
	"encoding/binary"
	"slices"

	"custody/internal/protocol"
)

// maxMemberCount bounds the voters and learners of one route.
const maxMemberCount = 32

// ListGroupIDs returns the ID of every group, in ascending order.
func (a Archive) ListGroupIDs() []protocol.GroupID {
	ids := make([]protocol.GroupID, a.GroupCount)
	for index := range ids {
		ids[index] = protocol.GroupID(index)
	}
	return ids
}

// GetRoute returns the newest known route of a group. It has no members if the
// group is unknown or out of range. The caller must not modify Members.
func (t *Table) GetRoute(group protocol.GroupID) protocol.Route {
	if uint64(group) >= uint64(len(t.routes)) {
		return protocol.Route{Group: group}
	}
	return t.routes[group]
}

// GetReplicaCount returns the number of known routes' members that run on a peer.
func (t *Table) GetReplicaCount(peer protocol.PeerID) int { return int(t.replicaCounts[peer]) }

// GetWitnessCount returns the number of peers with a replica in a known route.
func (t *Table) GetWitnessCount() int { return len(t.replicaCounts) }

// MergeRoute stores a copy of a route if it is valid and newer than the known one, and reports whether it did.
// Between different routes at one position, which concurrent recoveries can produce, the higher digest wins.
func (t *Table) MergeRoute(route protocol.Route) bool {
	if !t.isRouteValid(route) {
		return false
	}
	previous := t.routes[route.Group]
	if route.Position < previous.Position || route.Position == previous.Position && slices.Equal(route.Members, previous.Members) {
		return false
	}
	b, previousDigest, nextDigest := t.getRouteBucket(route.Group), digest(0), hashRoute(&route)
	if len(previous.Members) == 0 {
		b.indexes = append(b.indexes, int32(route.Group))
	} else if previousDigest = hashRoute(&previous); route.Position == previous.Position && nextDigest <= previousDigest {
		return false
	}
	route.Members = slices.Clone(route.Members)
	t.routes[route.Group] = route
	t.replaceDigest(b, previousDigest, nextDigest)
	t.addReplicas(route, 1)
	t.addReplicas(previous, -1)
	t.publishChange(Change{Kind: ChangeRoute, Group: route.Group}, entryKey{ChangeRoute, uint64(route.Group)}, classifyRouteChange(previous, route))
	return true
}

func classifyRouteChange(previous, next protocol.Route) pushClass {
	switch {
	case next.Position.GetGeneration() > previous.Position.GetGeneration():
		return pushAlways
	case next.CountVoters() < len(next.Members):
		return pushNever // The learner's promotion or removal follows within seconds.
	default:
		return pushBatched
	}
}

func (t *Table) isRouteValid(route protocol.Route) bool {
	return uint64(route.Group) < uint64(len(t.routes)) && len(route.Members) > 0 && len(route.Members) <= maxMemberCount && !route.HasPeer(0)
}

func (t *Table) addReplicas(route protocol.Route, delta int32) {
	for _, member := range route.Members {
		if t.replicaCounts[member.Peer] += delta; t.replicaCounts[member.Peer] == 0 {
			delete(t.replicaCounts, member.Peer)
		}
	}
}

// GetMonitors returns up to count peers that keep a group's watermarks: the first eligible peers outside its route on the
// ring of peer IDs, from a hash of the group. It adds up to formerCount peers before the last of them that only their absence
// or a fault excludes, because the table of an earlier leader may have lacked that report.
// Most absences in a split are never reported, so up to formerCount peers that isSuspect selects are included but not counted.
func (t *Table) GetMonitors(group protocol.GroupID, count, formerCount int, isSuspect func(protocol.PeerID) bool) []protocol.PeerID {
	route := t.GetRoute(group)
	var monitors, suspects, former []protocol.PeerID
	for id := range t.IterateRing(getRingStart(group)) {
		switch {
		case len(monitors) >= count:
			return slices.Concat(monitors, suspects, former)
		case route.HasPeer(id):
		case t.IsEligible(id) && len(suspects) < formerCount && isSuspect(id):
			suspects = append(suspects, id)
		case t.IsEligible(id):
			monitors = append(monitors, id)
		case len(former) < formerCount && !t.IsEvacuating(id) && !t.IsRevoked(id):
			former = append(former, id)
		}
	}
	return slices.Concat(monitors, suspects, former)
}

func getRingStart(group protocol.GroupID) protocol.PeerID {
	return protocol.PeerID(hashBytes(binary.BigEndian.AppendUint32(nil, uint32(group))))
}
