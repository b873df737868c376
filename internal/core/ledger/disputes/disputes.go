// Package disputes lists the objects of which a holder has reported a store that the group's log lacks.
//
// After a restore of every witness, that store may have been acknowledged, so the absence of a record proves nothing.
// But any peer can invent such a report. A dispute therefore only refuses the reads and writes of a name without a record, and never affects a
// recorded object. It ends with the generation, because a recovery adopts the copy, or with the revocation of its holder.
package disputes

import (
	"bytes"
	"slices"

	"custody/internal/protocol"
)

// maxCount keeps the list below 1 MB in a snapshot. It covers 16 full batches, and only holders that were absent after a restore report any.
const maxCount = 16 * protocol.MaxBatchCount

// List is in object ID order, and has one element for each object. Its zero value is empty.
type List []protocol.Dispute

func (l List) findIndex(id protocol.ObjectID) (index int, isListed bool) {
	return slices.BinarySearchFunc(l, id, func(dispute protocol.Dispute, id protocol.ObjectID) int {
		return bytes.Compare(dispute.Object[:], id[:])
	})
}

// FindHolder returns the first peer that has disputed an object, or zero.
func (l List) FindHolder(id protocol.ObjectID) protocol.PeerID {
	if index, isListed := l.findIndex(id); isListed {
		return l[index].Holder
	}
	return 0
}

// AcceptsObject reports whether an object is not yet listed, and the list has capacity for it.
func (l List) AcceptsObject(id protocol.ObjectID) bool {
	_, isListed := l.findIndex(id)
	return !isListed && len(l) < maxCount
}

// ListHolders returns the distinct holders in ID order.
func (l List) ListHolders() (holders []protocol.PeerID) {
	for _, dispute := range l {
		if index, isListed := slices.BinarySearch(holders, dispute.Holder); !isListed {
			holders = slices.Insert(holders, index, dispute.Holder)
		}
	}
	return holders
}

// AddDisputes applies command.
func (l *List) AddDisputes(command *protocol.AddDisputes) {
	for _, id := range command.Objects {
		if l.AcceptsObject(id) {
			index, _ := l.findIndex(id)
			*l = slices.Insert(*l, index, protocol.Dispute{Object: id, Holder: command.Holder})
		}
	}
}

// EndDisputes applies command.
func (l *List) EndDisputes(command *protocol.EndDisputes) {
	*l = slices.DeleteFunc(*l, func(dispute protocol.Dispute) bool { return dispute.Holder == command.Holder })
}
