package directory

import (
	"cmp"
	"math"

	"custody/internal/protocol"
)

const (
	// MaxPeerCount is the largest number of unexpired peer records in a table. It is 20 times the 12,000 peers that the archive is sized for.
	MaxPeerCount = 1 << 18
	// MaxScanLength bounds the records that one choice of peers examines. IDs are random, so any range of them is a uniform sample.
	MaxScanLength = 1024
	// maxIDCount also counts expired peers. It is 12 years of 12,000 peers that lose 5% an hour, without any revocation.
	maxIDCount = 1 << 26
	// maxFaultSize leaves headroom for the faults of later releases, which a peer passes on without knowing them.
	maxFaultSize = 32
	// MaxAddressSize is the largest PeerRecord.Address, in bytes: a DNS name and a port.
	MaxAddressSize = 261
	// MaxDomainSize is the largest PeerRecord.Domain, in bytes.
	MaxDomainSize = 255
	// MaxSoftwareVersionSize is the largest PeerRecord.SoftwareVersion, in bytes.
	MaxSoftwareVersionSize = 128
)

// Peers has the newest known record of each peer. It caches who is eligible, which also depends on the orders.
type Peers struct {
	orders *Orders
	feed   *changeFeed

	store           peerStore
	eligibleCounts  cumulativeCounts
	dialableCount   int             // Of the eligible peers.
	owner           protocol.PeerID // The peer that gossips this table, or zero. No order removes its record.
	delaysAbsences  bool
	recordedHolders map[protocol.PeerID]bool // See SetRecordedHolders.
	lateAbsences    lateAbsences
}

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
func (p *Peers) GetPeer(id protocol.PeerID) (protocol.PeerRecord, bool) { return p.store.getRecord(id) }

// GetIDCount returns the number of records, including the expired ones, of which there can be millions.
func (p *Peers) GetIDCount() int { return p.GetUnexpiredCount() + p.store.expiredCount }

// GetUnexpiredCount returns the number of records that have not expired.
func (p *Peers) GetUnexpiredCount() int { return p.store.recordCounts.getTotal() }

// GetPeerIDAt returns the ID at an index below GetUnexpiredCount. Any change of the table may change the indexes.
func (p *Peers) GetPeerIDAt(index int) protocol.PeerID { return p.store.getIDAt(index) }

// GetPeerAt returns the record of GetPeerIDAt(index).
func (p *Peers) GetPeerAt(index int) protocol.PeerRecord {
	record, _ := p.GetPeer(p.GetPeerIDAt(index))
	return record
}

// EstimateCount returns the number of unexpired records that isCounted accepts. It is exact for up to MaxScanLength records.
func (p *Peers) EstimateCount(isCounted func(protocol.PeerRecord) bool) int {
	count, sampleSize := 0, min(p.GetUnexpiredCount(), MaxScanLength)
	for index := range sampleSize {
		if isCounted(p.GetPeerAt(index)) {
			count++
		}
	}
	return count * p.GetUnexpiredCount() / max(sampleSize, 1)
}

// MergePeer stores a record if it is valid and newer than the known one, and reports whether it did. At one revision
// a report of absence is newer. Between other records of one revision, which a rolled-back disk can produce, the higher digest wins.
func (p *Peers) MergePeer(record protocol.PeerRecord) bool {
	previous, isKnown := p.GetPeer(record.ID)
	isFull := p.GetIDCount() >= maxIDCount || p.GetUnexpiredCount() >= MaxPeerCount && !record.IsExpired()
	isRefused := !isKnown && (isFull || record.ID != p.owner && p.orders.isRemoved(record.ID))
	if record.Revision < previous.Revision || record == previous || isRefused || ValidatePeer(record) != nil {
		return false
	}
	previousDigest, nextDigest := digest(0), hashPeer(&record)
	if isKnown {
		previousDigest = hashPeer(&previous)
		if nextDigest == previousDigest && previous.IsExpired() && p.recordedHolders[record.ID] {
			p.storePeer(&record, true)
			p.feed.notifyObservers(Change{Kind: ChangePeer, Peer: record.ID})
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
	isDelayed := p.delaysAbsences && isKnown && !p.IsAbsent(record.ID)
	p.storePeer(&record, record.AbsentSince != 0 && !isDelayed)
	p.feed.replaceDigest(getPeerBucket(record.ID), previousDigest, nextDigest)
	class := pushBatched
	switch {
	case record.ID == p.owner:
		class = pushAlways
	case record.AbsentSince < previous.AbsentSince:
		class = pushRefutation
	case isKnown && isChangeUrgent(&previous, &record):
		class = pushUrgent
	}
	change := Change{Kind: ChangePeer, Peer: record.ID, MayHaveRestarted: mayHaveRestarted(&previous, &record)}
	change.ExtendsAbsence = record.AbsentSince != 0 && (previous.AbsentSince == 0 || record.AbsentSince < previous.AbsentSince)
	p.feed.publishChange(change, entryKey{ChangePeer, uint64(record.ID)}, class)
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
		next.Fault != previous.Fault || next.IsStopping() != previous.IsStopping()
}

// storePeer also derives the peer's eligibility.
func (p *Peers) storePeer(record *protocol.PeerRecord, isAbsent bool) {
	isEligible := !isAbsent && p.IsEligibleIfPresent(record)
	p.addToCounts(record.ID, -1)
	p.store.putRecord(record, selectFlag(flagAbsent, isAbsent)|selectFlag(flagEligible, isEligible))
	p.addToCounts(record.ID, 1)
}

// addToCounts adds delta to each count that includes the stored record of a peer.
func (p *Peers) addToCounts(id protocol.PeerID, delta int) {
	flags := p.store.getFlags(id)
	if flags.hasAny(flagEligible) {
		p.eligibleCounts.addToBucket(getHighByte(id), int32(delta))
		if !flags.hasAny(flagOutboundOnly) {
			p.dialableCount += delta
		}
	}
}
