package directory

import "custody/internal/protocol"

func (t *Table) computeRouteRoot() (root digest) {
	for index := range routeBucketCount {
		root ^= t.buckets[firstRouteBucket+index].digest
	}
	return root
}

// listBucketGroups returns the groups of the route buckets among parts, in the order of PullDirectory.RoutePositions.
func (t *Table) listBucketGroups(parts []protocol.BucketPart) (groups []protocol.GroupID) {
	var isListed [routeBucketCount]bool
	for _, part := range parts {
		if first := int(part.Bucket) - firstRouteBucket; first >= 0 && first < routeBucketCount && !isListed[first] {
			isListed[first] = true
			for group := first; group < len(t.routes); group += routeBucketCount {
				groups = append(groups, protocol.GroupID(group))
			}
		}
	}
	return groups
}

func (t *Table) listRoutePositions(parts []protocol.BucketPart) (positions []protocol.Position) {
	for _, group := range t.listBucketGroups(parts) {
		positions = append(positions, t.routes[group].Position)
	}
	return positions
}

// compareRoutePositions returns the groups whose routes the sender of request does not need, and those in which it is ahead.
// A requested bucket whose positions are all equal has two routes at one position, so none of it is omitted.
func (t *Table) compareRoutePositions(request *protocol.PullDirectory) (isOmitted map[protocol.GroupID]bool, outdated []protocol.GroupID) {
	groups := t.listBucketGroups(request.Parts)
	if len(groups) != len(request.RoutePositions) {
		return nil, nil
	}
	var hasDifference [routeBucketCount]bool
	for index, group := range groups {
		if request.RoutePositions[index] != t.routes[group].Position {
			hasDifference[group%routeBucketCount] = true
		}
		if request.RoutePositions[index] > t.routes[group].Position {
			outdated = append(outdated, group)
		}
	}
	isOmitted = map[protocol.GroupID]bool{}
	for index, group := range groups {
		isOmitted[group] = hasDifference[group%routeBucketCount] && request.RoutePositions[index] >= t.routes[group].Position
	}
	return isOmitted, outdated
}
