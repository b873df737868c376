package directory

import "custody/internal/protocol"

// Routes change often, so a pull names the positions that its sender has, and the reply omits those routes.

// listBucketGroups returns the groups of the route buckets among parts, in the order of PullDirectory.RoutePositions.
func (r *Routes) listBucketGroups(parts []protocol.BucketPart) (groups []protocol.GroupID) {
	var isListed [routeBucketCount]bool
	for _, part := range parts {
		if first := int(part.Bucket) - firstRouteBucket; first >= 0 && first < routeBucketCount && !isListed[first] {
			isListed[first] = true
			for group := first; group < len(r.byGroup); group += routeBucketCount {
				groups = append(groups, protocol.GroupID(group))
			}
		}
	}
	return groups
}

func (r *Routes) listRoutePositions(parts []protocol.BucketPart) (positions []protocol.Position) {
	for _, group := range r.listBucketGroups(parts) {
		positions = append(positions, r.byGroup[group].Position)
	}
	return positions
}

// compareRoutePositions returns the groups whose routes the sender of request does not need, and those in which it is ahead.
// A requested bucket whose positions are all equal has two routes at one position, so none of it is omitted.
func (r *Routes) compareRoutePositions(request *protocol.PullDirectory) (isOmitted map[protocol.GroupID]bool, outdated []protocol.GroupID) {
	groups := r.listBucketGroups(request.Parts)
	if len(groups) != len(request.RoutePositions) {
		return nil, nil
	}
	var hasDifference [routeBucketCount]bool
	for index, group := range groups {
		if request.RoutePositions[index] != r.byGroup[group].Position {
			hasDifference[group%routeBucketCount] = true
		}
		if request.RoutePositions[index] > r.byGroup[group].Position {
			outdated = append(outdated, group)
		}
	}
	isOmitted = map[protocol.GroupID]bool{}
	for index, group := range groups {
		isOmitted[group] = hasDifference[group%routeBucketCount] && request.RoutePositions[index] >= r.byGroup[group].Position
	}
	return isOmitted, outdated
}
