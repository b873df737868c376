package directory

import (
	"encoding/binary"
	"time"

	"custody/internal/protocol"
)

const (
	expiredPeerSize    = 15
	expiredHourBits    = 21
	maxExpiredRevision = 1<<(63-expiredHourBits) - 1 // As a time in milliseconds, it is in the year 2109.
	timestampsPerHour  = protocol.Timestamp(time.Hour / time.Millisecond)
	maxAbsentSince     = (1<<expiredHourBits - 1) * timestampsPerHour
)

// expiredPeer is what remains of an absent peer's record: enough to count the peer, and to outrank its stale records.
// It is the low 7 bytes of the ID, whose bucket implies the first, and a word with the revision, the hour of AbsentSince
// and a bit for PeerLeft. The layout is part of the directory file.
type expiredPeer [expiredPeerSize]byte

// getAbsenceHour rounds up, so that an absence never appears longer than it is.
func getAbsenceHour(record *protocol.PeerRecord) uint64 {
	return uint64((record.AbsentSince + timestampsPerHour - 1) / timestampsPerHour)
}

func packAbsence(record *protocol.PeerRecord) uint64 {
	word := (record.Revision<<expiredHourBits | getAbsenceHour(record)) << 1
	if record.State == protocol.PeerLeft {
		word |= 1
	}
	return word
}

func newExpiredPeer(record *protocol.PeerRecord) (expired expiredPeer) {
	binary.BigEndian.PutUint64(expired[:], uint64(record.ID)<<8)
	binary.BigEndian.PutUint64(expired[7:], packAbsence(record))
	return expired
}

func (e *expiredPeer) getID(highByte int) protocol.PeerID {
	return protocol.PeerID(uint64(highByte)<<56 | binary.BigEndian.Uint64(e[:])>>8)
}

func (e *expiredPeer) getRecord(highByte int) protocol.PeerRecord {
	word := binary.BigEndian.Uint64(e[7:])
	record := protocol.PeerRecord{
		ID: e.getID(highByte), Revision: word >> (expiredHourBits + 1),
		AbsentSince: protocol.Timestamp(word>>1%(1<<expiredHourBits)) * timestampsPerHour,
	}
	if word&1 != 0 {
		record.State = protocol.PeerLeft
	}
	return record
}

// encodeExpiredPeers returns DirectorySnapshot.ExpiredPeers.
func (p *Peers) encodeExpiredPeers() []byte {
	encoded := make([]byte, 0, (p.GetIDCount()-p.GetUnexpiredCount())*(1+expiredPeerSize))
	for highByte := range p.store.buckets {
		for _, expired := range p.store.buckets[highByte].expired {
			encoded = append(append(encoded, byte(highByte)), expired[:]...)
		}
	}
	return encoded
}

func (p *Peers) mergeExpiredPeers(encoded []byte) {
	for ; len(encoded) > expiredPeerSize; encoded = encoded[1+expiredPeerSize:] {
		p.MergePeer((*expiredPeer)(encoded[1:]).getRecord(int(encoded[0])))
	}
}
