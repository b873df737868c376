package directory

import (
	"slices"

	"custody/internal/protocol"
)

// maxMemberCount bounds the memory of a route from a faulty peer. A real one has at most a few members above its target.
const maxMemberCount = 32

// Routes has the newest known members of each group.
type Routes struct {
	feed          *changeFeed
	byGroup       []protocol.GroupConfig
	replicaCounts map[protocol.PeerID]int32
	// buckets has the groups with a known route in order of arrival, so a new one does not shift the offsets of a running pull.
	buckets [routeBucketCount][]int32
}

func newRoutes(groupCount int, feed *changeFeed) *Routes {
	r := &Routes{feed: feed, byGroup: make([]protocol.GroupConfig, groupCount), replicaCounts: map[protocol.PeerID]int32{}}
	for group := range r.byGroup {
		r.byGroup[group].Group = protocol.GroupID(group)
	}
	return r
}

// ListGroupIDs returns the ID of every group, in ascending order.
func (a Archive) ListGroupIDs() []protocol.GroupID {
	ids := make([]protocol.GroupID, a.GroupCount)
	for index := range ids {
		ids[index] = protocol.GroupID(index)
	}
	return ids
}

// GetGroupConfig returns the newest known route of a group. It has no members if the
// group is unknown or out of range. The caller must not modify Members.
func (r *Routes) GetGroupConfig(group protocol.GroupID) protocol.GroupConfig {
	if uint64(group) >= uint64(len(r.byGroup)) {
		return protocol.GroupConfig{Group: group}
	}
	return r.byGroup[group]
}

// iterateKnown yields the routes that have members, in group order.
func (r *Routes) iterateKnown(yield func(protocol.GroupConfig) bool) {
	for _, route := range r.byGroup {
		if len(route.Members) > 0 && !yield(route) {
			return
		}
	}
}

// GetReplicaCount returns the number of known routes' members that run on a peer.
func (r *Routes) GetReplicaCount(peer protocol.PeerID) int { return int(r.replicaCounts[peer]) }

// GetWitnessCount returns the number of peers with a replica in a known route.
func (r *Routes) GetWitnessCount() int { return len(r.replicaCounts) }

// MergeGroupConfig stores a copy of a route if it is valid and newer than the known one, and reports whether it did.
// Between different routes at one position, which concurrent recoveries can produce, the higher digest wins.
func (r *Routes) MergeGroupConfig(route protocol.GroupConfig) bool {
	if !r.isRouteValid(route) {
		return false
	}
	previous := r.byGroup[route.Group]
	if route.Position < previous.Position || route.Position == previous.Position && slices.Equal(route.Members, previous.Members) {
		return false
	}
	bucketIndex, previousDigest, nextDigest := getRouteBucket(route.Group), digest(0), hashRoute(route)
	if len(previous.Members) == 0 {
		r.buckets[bucketIndex-firstRouteBucket] = append(r.buckets[bucketIndex-firstRouteBucket], int32(route.Group))
	} else {
		previousDigest = hashRoute(previous)
	}
	if route.Position == previous.Position && nextDigest <= previousDigest {
		return false
	}
	route.Members = slices.Clone(route.Members)
	r.byGroup[route.Group] = route
	r.feed.replaceDigest(bucketIndex, previousDigest, nextDigest)
	r.addReplicas(route, 1)
	r.addReplicas(previous, -1)
	r.feed.publishChange(Change{Kind: ChangeRoute, Group: route.Group}, entryKey{ChangeRoute, uint64(route.Group)}, classifyRouteChange(previous, route))
	return true
}

func classifyRouteChange(previous, next protocol.GroupConfig) pushClass {
	switch {
	case next.Position.GetGeneration() > previous.Position.GetGeneration():
		return pushAlways
	case next.CountVoters() < len(next.Members):
		return pushNever // The learner's promotion or removal follows within seconds.
	default:
		return pushBatched
	}
}

func (r *Routes) isRouteValid(route protocol.GroupConfig) bool {
	return uint64(route.Group) < uint64(len(r.byGroup)) && len(route.Members) > 0 && len(route.Members) <= maxMemberCount && !route.HasPeer(0)
}

func (r *Routes) addReplicas(route protocol.GroupConfig, delta int32) {
	for _, member := range route.Members {
		r.replicaCounts[member.Peer] += delta
		if r.replicaCounts[member.Peer] == 0 {
			delete(r.replicaCounts, member.Peer)
		}
	}
}
