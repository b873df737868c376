package admin

import (
	"slices"

	"custody/internal/protocol"
)

// sortIDs returns a sorted copy of ids without duplicates.
func sortIDs(ids []protocol.PeerID) []protocol.PeerID {
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

func containsID(sorted []protocol.PeerID, id protocol.PeerID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}

// subtractIDs returns a copy of ids without the elements of removed.
func subtractIDs(ids, removed []protocol.PeerID) []protocol.PeerID {
	removed = sortIDs(removed)
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.PeerID) bool { return containsID(removed, id) })
}
