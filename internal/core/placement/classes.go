package placement

import (
	"slices"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// The shards of a stripe have different placement classes, and each class prefers its own part of the ring of peer IDs.
// They therefore stay on different peers although no sender knows the stripe. journal/placement-classes.md has the measurements.

const (
	// usualMinClassSize leaves a sender three choices beside itself and the previous holder.
	usualMinClassSize = 5
	// A class is narrower in a small ring, so that no peer is in more than maxSharedClassCount classes.
	// A stripe then survives the loss of any one peer, even if that has one further shard from outside its classes.
	maxSharedClassCount = protocol.SpareShardCount - 1
	// minClassSize is the least that lets an object move.
	minClassSize = 2
)

// ringRange is the peer IDs from first to last. It wraps around if last is lower.
type ringRange struct{ first, last protocol.PeerID }

func (r ringRange) containsID(id protocol.PeerID) bool { return id-r.first <= r.last-r.first }

// holderRing is the peers that may hold the objects of a group, in ID order.
type holderRing struct {
	peers     *directory.Peers
	witnesses []protocol.PeerID // The eligible ones, sorted.
}

func (r holderRing) countHolders() int { return r.peers.GetEligibleCount() - len(r.witnesses) }

// getHolder wraps index around.
func (r holderRing) getHolder(index int) protocol.PeerID {
	index %= r.countHolders()
	holder := r.peers.GetEligibleAt(index)
	for _, witness := range r.witnesses {
		if witness <= holder {
			index++
			holder = r.peers.GetEligibleAt(index)
		}
	}
	return holder
}

// getClassRange returns the sixteenth of the ring that a class prefers, widened if that has too few peers. The ring must not be empty.
func (r holderRing) getClassRange(class protocol.Slot) ringRange {
	holderCount := r.countHolders()
	start, end := int(class)*holderCount/protocol.SlotCount, int(class+1)*holderCount/protocol.SlotCount
	end = max(end, start+min(usualMinClassSize, max(holderCount*maxSharedClassCount/protocol.SlotCount, minClassSize), holderCount))
	return ringRange{r.getHolder(start), r.getHolder(end - 1)}
}

// PreferClasses makes the pool prefer the peers of any of classes. An empty set prefers none.
func (p *Pool) PreferClasses(classes protocol.SlotSet) {
	ring := holderRing{peers: p.Table.Peers}
	for _, member := range p.Route.Members {
		if p.Table.Peers.IsEligible(member.Peer) {
			ring.witnesses = append(ring.witnesses, member.Peer)
		}
	}
	slices.Sort(ring.witnesses)
	ring.witnesses = slices.Compact(ring.witnesses)
	if ring.countHolders() > 0 {
		for class := range classes.IterateSlots() {
			p.classRanges = append(p.classRanges, ring.getClassRange(class))
		}
	}
}

// IsOutsideClass reports whether the pool prefers some classes, and a peer is in none of them.
func (p Pool) IsOutsideClass(id protocol.PeerID) bool {
	return len(p.classRanges) > 0 && !slices.ContainsFunc(p.classRanges, func(class ringRange) bool { return class.containsID(id) })
}
