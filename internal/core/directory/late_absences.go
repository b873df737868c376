package directory

import (
	"maps"
	"slices"
	"time"

	"custody/internal/protocol"
)

const (
	// maxAbsenceDelay covers gossip, and the hour to which an expired record rounds its AbsentSince.
	maxAbsenceDelay = 2 * time.Hour
	// maxLateAbsenceCount bounds the memory of a peer that joins a large archive, or is sent invented records.
	maxLateAbsenceCount = 1 << 14
)

// lateAbsences has the reports of absence that arrived long after the start that they state. Any peer can write a report,
// so only its arrival is evidence. An honest one is late at a peer that was new, stopped or cut off.
type lateAbsences struct {
	receivedAt map[protocol.PeerID]protocol.Timestamp
	knownSince protocol.Timestamp // No report without an entry arrived late after this time.
}

// RecordAbsenceArrivals makes GetObservedAbsenceStart account for every later report. getTime returns the local time.
func (p *Peers) RecordAbsenceArrivals(getTime func() protocol.Timestamp) {
	p.feed.observers = append(p.feed.observers, func(change Change) {
		if change.Kind != ChangePeer {
			return
		}
		if record, _ := p.GetPeer(change.Peer); record.AbsentSince == 0 {
			delete(p.lateAbsences.receivedAt, change.Peer)
		} else if now := getTime(); change.ExtendsAbsence && now.Sub(record.AbsentSince) > maxAbsenceDelay {
			p.lateAbsences.addEntry(change.Peer, now)
		}
	})
}

// GetObservedAbsenceStart returns the time since which this table has listed a peer as absent, or at most maxAbsenceDelay earlier.
// It is zero for a present or unknown peer.
func (p *Peers) GetObservedAbsenceStart(id protocol.PeerID) protocol.Timestamp {
	record, _ := p.GetPeer(id)
	if record.AbsentSince == 0 {
		return 0
	}
	return max(record.AbsentSince, p.lateAbsences.receivedAt[id], p.lateAbsences.knownSince)
}

func (l *lateAbsences) addEntry(id protocol.PeerID, receivedAt protocol.Timestamp) {
	if len(l.receivedAt) >= maxLateAbsenceCount {
		l.receivedAt, l.knownSince = nil, max(l.knownSince, slices.Max(slices.Collect(maps.Values(l.receivedAt))))
	}
	if l.receivedAt == nil {
		l.receivedAt = map[protocol.PeerID]protocol.Timestamp{}
	}
	l.receivedAt[id] = max(l.receivedAt[id], receivedAt)
}

func (l *lateAbsences) listEntries() (entries []protocol.LateAbsence) {
	for _, id := range slices.Sorted(maps.Keys(l.receivedAt)) {
		entries = append(entries, protocol.LateAbsence{Peer: id, ReceivedAt: l.receivedAt[id]})
	}
	return entries
}

func (l *lateAbsences) mergeSnapshot(snapshot *protocol.DirectorySnapshot) {
	l.knownSince = max(l.knownSince, snapshot.AbsencesKnownSince)
	for _, entry := range snapshot.LateAbsences {
		l.addEntry(entry.Peer, entry.ReceivedAt)
	}
}
