package ledger

import (
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// maxUnconfirmedWipeCount bounds the snapshot while a holder is away. A holder finds a dropped wipe in its own periodic check.
const maxUnconfirmedWipeCount = 4096

// wipeList has the obsolete copies whose holders took no part in ending them, so that the leader can notify those holders.
type wipeList struct {
	unconfirmed []protocol.UnconfirmedWipe      // Oldest first.
	dropped     map[protocol.PeerID]DroppedWipe // Not replicated state.
}

// DroppedWipe is the last entry that made a parity object of some holder obsolete, or removed a copy of that holder from the full list of unconfirmed wipes.
type DroppedWipe struct {
	Position protocol.Position
	Time     protocol.Timestamp
	// CopyCount counts the dropped copies that are not parity, since this replica has last deleted the element.
	CopyCount int64
}

// addWipe takes the position and the time of the current entry in now.
func (w *wipeList) addWipe(wipe protocol.UnconfirmedWipe, now DroppedWipe) {
	// Parity reveals nothing, and is replaced in bulk, so it must not displace the documents.
	if wipe.Copy.Object.IsParity() {
		w.dropWipe(wipe.Holder, now, 0)
		return
	}
	if len(w.unconfirmed) == maxUnconfirmedWipeCount {
		w.dropWipe(w.unconfirmed[0].Holder, now, 1)
		w.unconfirmed = w.unconfirmed[1:]
	}
	w.unconfirmed = append(w.unconfirmed, wipe)
}

func (w *wipeList) dropWipe(holder protocol.PeerID, now DroppedWipe, copyCount int64) {
	if w.dropped == nil {
		w.dropped = map[protocol.PeerID]DroppedWipe{}
	}
	now.CopyCount = w.dropped[holder].CopyCount + copyCount
	w.dropped[holder] = now
}

// countWipes includes the dropped copies whose holders have not answered a notice.
func (w *wipeList) countWipes() int64 {
	count := int64(len(w.unconfirmed))
	for _, wipe := range w.dropped {
		count += wipe.CopyCount
	}
	return count
}

func (w *wipeList) removeWipes(copies []protocol.CopyRef) {
	isConfirmed := make(map[protocol.CopyRef]bool, len(copies))
	for _, ref := range copies {
		isConfirmed[ref] = true
	}
	w.unconfirmed = slices.DeleteFunc(w.unconfirmed, func(wipe protocol.UnconfirmedWipe) bool { return isConfirmed[wipe.Copy] })
}

// releaseCopy cancels the pending transfer of a copy that is about to be replaced or deleted, and lists it for wiping.
func (l *Ledger) releaseCopy(target *records.Object) {
	l.transfers.CancelHandoff(target)
	l.wipes.addWipe(protocol.UnconfirmedWipe{Holder: l.records.GetHolder(target), Copy: target.Label.GetRef()}, DroppedWipe{Position: l.applied, Time: l.entryTime})
}

// GetUnconfirmedWipes returns a slice that is valid until the next Apply.
func (l *Ledger) GetUnconfirmedWipes() []protocol.UnconfirmedWipe { return l.wipes.unconfirmed }

// GetDroppedWipes has the holders of the wipes that this replica has seen drop off that list. The leader may delete elements.
func (l *Ledger) GetDroppedWipes() map[protocol.PeerID]DroppedWipe { return l.wipes.dropped }

// HasCommittedCopy reports whether the ledger records ref on holder, or awaits its wipe there.
func (l *Ledger) HasCommittedCopy(holder protocol.PeerID, ref protocol.CopyRef) bool {
	recorded, recordedHolder := l.records.FindRecordedCopy(ref.Object)
	return recorded == ref && recordedHolder == holder || slices.Contains(l.wipes.unconfirmed, protocol.UnconfirmedWipe{Holder: holder, Copy: ref})
}
