package directory

import (
	"cmp"
	"math"

	"custody/internal/protocol"
)

const (
	// MaxPeerCount is the largest number of unexpired peer records in a table.
	MaxPeerCount = 1 << 18
	// MaxScanLength bounds the records that one choice of peers examines. IDs are random, so any range of them is a uniform sample.
	MaxScanLength = 1024
	// maxIDCount also counts expired peers. It is 12 years of 12,000 peers that lose 5% an hour, without any revocation.
	maxIDCount   = 1 << 26
	maxFaultSize = 32
	// MaxAddressSize is the largest PeerRecord.Address, in bytes: a DNS name and a port.
	MaxAddressSize = 261
	// MaxDomainSize is the largest PeerRecord.Domain, in bytes.
	MaxDomainSize = 255
	// MaxSoftwareVersionSize is the largest PeerRecord.SoftwareVersion, in bytes.
	MaxSoftwareVersionSize = 128
)

// ValidatePeer returns the reason why MergePeer would reject a record as malformed, or nil.
func ValidatePeer(record protocol.PeerRecord) error {
	reject := func(field string, value, limit uint64) error {
		return protocol.NewError(protocol.CodeInvalid, "record of peer %s: %s is %d, the limit is %d", record.ID, field, value, limit)
	}
	switch {
	case record.ID == 0:
		return protocol.NewError(protocol.CodeInvalid, "peer record has ID zero")
	case record.Revision > math.MaxInt64:
		return reject("revision", record.Revision, math.MaxInt64)
	case record.State > protocol.PeerLeft:
		return reject("state", uint64(record.State), uint64(protocol.PeerLeft))
	case len(record.Address) > MaxAddressSize:
		return reject("address length", uint64(len(record.Address)), MaxAddressSize)
	case len(record.Reachability.SecondAddress) > MaxAddressSize:
		return reject("second address length", uint64(len(record.Reachability.SecondAddress)), MaxAddressSize)
	case len(record.Domain) > MaxDomainSize:
		return reject("failure domain length", uint64(len(record.Domain)), MaxDomainSize)
	case len(record.SoftwareVersion) > MaxSoftwareVersionSize:
		return reject("software version length", uint64(len(record.SoftwareVersion)), MaxSoftwareVersionSize)
	case len(record.Fault) > maxFaultSize:
		return reject("fault length", uint64(len(record.Fault)), maxFaultSize)
	case record.AbsentSince < 0 || record.AbsentSince > maxAbsentSince:
		return reject("start of the absence", uint64(record.AbsentSince), uint64(maxAbsentSince))
	}
	return nil
}

// GetPeer returns the newest known record of a peer, which may be expired.
func (t *Table) GetPeer(id protocol.PeerID) (protocol.PeerRecord, bool) { return t.peers.getRecord(id) }

// GetIDCount returns the number of records, including the expired ones, of which there can be millions.
func (t *Table) GetIDCount() int { return t.GetUnexpiredCount() + t.peers.expiredCount }

// GetUnexpiredCount returns the number of records that have not expired.
func (t *Table) GetUnexpiredCount() int { return t.peers.recordCounts.getTotal() }

// GetPeerIDAt returns the ID at an index below GetUnexpiredCount. Any change of the table may change the indexes.
func (t *Table) GetPeerIDAt(index int) protocol.PeerID { return t.peers.getIDAt(index) }

// GetPeerAt returns the record of GetPeerIDAt(index).
func (t *Table) GetPeerAt(index int) protocol.PeerRecord {
	record, _ := t.GetPeer(t.GetPeerIDAt(index))
	return record
}

// EstimateCount returns the number of unexpired records that isCounted accepts. It is exact for up to MaxScanLength records.
func (t *Table) EstimateCount(isCounted func(protocol.PeerRecord) bool) int {
	count, sampleSize := 0, min(t.GetUnexpiredCount(), MaxScanLength)
	for index := range sampleSize {
		if isCounted(t.GetPeerAt(index)) {
			count++
		}
	}
	return count * t.GetUnexpiredCount() / max(sampleSize, 1)
}

// MergePeer stores a record if it is valid and newer than the known one, and reports whether it did. At one revision
// a report of absence is newer. Between other records of one revision, which a rolled-back disk can produce, the higher digest wins.
func (t *Table) MergePeer(record protocol.PeerRecord) bool {
	previous, isKnown := t.GetPeer(record.ID)
	isFull := t.GetIDCount() >= maxIDCount || t.GetUnexpiredCount() >= MaxPeerCount && !record.IsExpired()
	if record.Revision < previous.Revision || record == previous || !isKnown && (isFull || record.ID != t.owner && t.effects.revoked.isRemoved(record.ID)) || ValidatePeer(record) != nil {
		return false
	}
	previousDigest, nextDigest := digest(0), hashPeer(&record)
	if isKnown {
		previousDigest = hashPeer(&previous)
		if nextDigest == previousDigest && previous.IsExpired() && t.recordedHolders[record.ID] {
			t.storePeer(&record, true)
			t.notifyObservers(Change{Kind: ChangePeer, Peer: record.ID})
			return true
		}
		if cmp.Or(cmp.Compare(record.Revision, previous.Revision), cmp.Compare(getAbsenceHour(&record), getAbsenceHour(&previous)),
			cmp.Compare(nextDigest, previousDigest)) <= 0 {
			return false
		}
	}
	if record.IsExpired() {
		// The other side of a long split has expired peers that are present on this one.
		record.Address, record.Domain, record.Reachability = previous.Address, previous.Domain, previous.Reachability
	}
	isDelayed := t.delaysAbsences && isKnown && !t.IsAbsent(record.ID)
	t.storePeer(&record, record.AbsentSince != 0 && !isDelayed)
	t.replaceDigest(t.getPeerBucket(record.ID), previousDigest, nextDigest)
	class := pushBatched
	if record.ID == t.owner {
		class = pushAlways
	} else if isKnown && isChangeUrgent(&previous, &record) {
		class = pushUrgent
	}
	change := Change{Kind: ChangePeer, Peer: record.ID, MayHaveRestarted: mayHaveRestarted(&previous, &record)}
	t.publishChange(change, entryKey{ChangePeer, uint64(record.ID)}, class)
	return true
}

// mayHaveRestarted is false for a report of absence, and for its refutation by a peer that kept running.
// That adds 1 to the revision, whereas a start adds more.
func mayHaveRestarted(previous, next *protocol.PeerRecord) bool {
	isRefutation := previous.AbsentSince != 0 && next.Revision == previous.Revision+1
	return next.Revision > previous.Revision && next.AbsentSince == 0 && !isRefutation
}

func isChangeUrgent(previous, next *protocol.PeerRecord) bool {
	return next.State != previous.State || next.Address != previous.Address || next.Reachability != previous.Reachability ||
		next.Fault != previous.Fault || next.AbsentSince < previous.AbsentSince
}

// storePeer also derives the peer's eligibility.
func (t *Table) storePeer(record *protocol.PeerRecord, isAbsent bool) {
	isEligible := !isAbsent && t.IsEligibleIfPresent(record)
	if t.IsEligible(record.ID) {
		t.eligibleCount--
	}
	if isEligible {
		t.eligibleCount++
	}
	t.peers.putRecord(record, selectFlag(flagAbsent, isAbsent)|selectFlag(flagEligible, isEligible))
}

// updateEligibility must follow each order that may affect a peer.
func (t *Table) updateEligibility(id protocol.PeerID) {
	if record, isKnown := t.GetPeer(id); isKnown && !t.IsAbsent(id) && t.IsEligible(id) != t.IsEligibleIfPresent(&record) {
		t.storePeer(&record, false)
	}
}

// IsRevoked reports whether the certificate of a peer or client was revoked.
func (t *Table) IsRevoked(id protocol.PeerID) bool { return t.effects.revoked.containsID(id) }

// IsRetired reports whether a peer has left or was revoked, and so never serves again.
func (t *Table) IsRetired(id protocol.PeerID) bool {
	return protocol.PeerState(t.peers.getFlags(id)&stateMask) == protocol.PeerLeft || t.IsRevoked(id)
}

// IsDraining reports whether a drain order names a peer.
func (t *Table) IsDraining(id protocol.PeerID) bool { return t.effects.draining[id] }

// IsAlerted reports whether an alert that was not cleared covers a peer.
func (t *Table) IsAlerted(id protocol.PeerID) bool {
	record, _ := t.GetPeer(id)
	return t.effects.isAlerted(id, record.Domain)
}

// IsEvacuating reports whether a peer is in danger, leaving, left, alerted or being drained.
func (t *Table) IsEvacuating(id protocol.PeerID) bool {
	if t.IsEligible(id) {
		return false
	}
	record, _ := t.GetPeer(id)
	record.ID = id
	return t.isRecordEvacuating(&record)
}

// IsEligible reports whether a peer is known, is not absent, and passes IsEligibleIfPresent.
func (t *Table) IsEligible(id protocol.PeerID) bool { return t.peers.getFlags(id).hasAny(flagEligible) }

// IsOutboundOnly reports whether a peer's record says that it cannot be dialled.
func (t *Table) IsOutboundOnly(id protocol.PeerID) bool {
	return t.peers.getFlags(id).hasAny(flagOutboundOnly)
}

// GetEligibleCount returns the number of eligible peers.
func (t *Table) GetEligibleCount() int { return t.eligibleCount }

func (t *Table) isRecordEvacuating(record *protocol.PeerRecord) bool {
	return record.State != protocol.PeerActive || t.effects.draining[record.ID] || t.effects.isAlerted(record.ID, record.Domain)
}

// IsEligibleIfPresent reports whether a peer can be reached, reports no fault, supports the target format, and is neither evacuating nor revoked.
func (t *Table) IsEligibleIfPresent(record *protocol.PeerRecord) bool {
	return record.Reachability.CanBeReached() && record.Fault == protocol.RefusalNone && !t.isRecordEvacuating(record) && !t.IsRevoked(record.ID) &&
		record.GetSupportedFormat() >= t.effects.targetFormat
}
