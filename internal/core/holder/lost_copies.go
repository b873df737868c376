package holder

import (
	"maps"

	"custody/internal/protocol"
)

// A copy is lost if its group confirms it as current on this peer, although the disk has no label for it. That is a fault
// of the disk, like a corrupt copy. The groups list their copies to a peer after each of its starts, also those that are
// already recorded as missing, so the peer finds the fault again if its data directory has forgotten it.

// TransferLimits has one transfer for each group. A saved DamageRecord shares the map, so it is never modified.
type TransferLimits map[protocol.GroupID]protocol.TransferID

// Include returns limits that are at least transfer for group.
func (l TransferLimits) Include(group protocol.GroupID, transfer protocol.TransferID) TransferLimits {
	if transfer <= l[group] {
		return l
	}
	raised := TransferLimits{}
	maps.Copy(raised, l)
	raised[group] = transfer
	return raised
}

// lossFilter decides which lost copies are new faults of this disk.
//
// A running store has its labels in memory, so a disk can lose a label only between two processes.
type lossFilter struct {
	// earlierLosses is DamageRecord.LostTransfers at the start. An earlier process has counted those losses.
	earlierLosses TransferLimits
	// firstReceived has the first transfer that this process has received of each group. A lost copy of that or a later
	// transfer shows that the group's witnesses were restored, and have forgotten its handoff.
	firstReceived map[protocol.GroupID]protocol.TransferID
	// isCleared is set once the volunteer has cleared the damage. Every loss that this process can find precedes that.
	isCleared bool
}

func newLossFilter(record DamageRecord, damagedLabelCount int) lossFilter {
	return lossFilter{
		earlierLosses: record.LostTransfers, firstReceived: map[protocol.GroupID]protocol.TransferID{},
		isCleared: damagedLabelCount > 0 && damagedLabelCount <= record.ClearedLabelCount, // Those labels explain the losses.
	}
}

func (f *lossFilter) recordReceipt(group protocol.GroupID, transfer protocol.TransferID) {
	if first, found := f.firstReceived[group]; !found || transfer < first {
		f.firstReceived[group] = transfer
	}
}

func (f *lossFilter) isNewFault(group protocol.GroupID, transfer protocol.TransferID) bool {
	first, hasReceived := f.firstReceived[group]
	return !f.isCleared && transfer > f.earlierLosses[group] && (!hasReceived || transfer < first)
}
