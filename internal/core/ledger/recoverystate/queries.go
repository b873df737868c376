package recoverystate

import (
	"math"
	"slices"

	"custody/internal/protocol"
)

// IsRunning reports whether some peer may hold a copy that the group has not been offered.
func (s *State) IsRunning() bool { return s != nil && s.phase == phaseRunning }

// HasExtendedMetadata reports whether the generation compares timelines and lists aliases. Only one that an old release has started does not.
func (s *State) HasExtendedMetadata() bool { return s != nil && s.versions.metadata.isExtended }

// LacksSourceReplica reports whether the latest recovery has merged no ledger of the generation that it succeeds.
func (s *State) LacksSourceReplica() bool {
	return s.HasExtendedMetadata() && findLog(s.versions.metadata.logs, s.versions.metadata.replaced).Applied == 0
}

// IsAwaitingWitness reports whether a witness's ledger may still show that an adopted version has ended.
func (s *State) IsAwaitingWitness() bool { return s != nil && len(s.merge.awaitedWitnesses) > 0 }

// AwaitsOnlyHolders reports whether the group is closed, has listed the peers that answer, and expects no further ledger.
// That lasts for as long as one peer is away, so neither an evacuation nor the protection of a document may wait for its end.
func (s *State) AwaitsOnlyHolders() bool {
	return s.IsClosed() && !s.IsAwaitingWitness() && len(s.progress.askedPeers) > 0
}

// IsUnlistedRow reports whether a copy with CopyStatusUnknown is parity that the group will not adopt, so that no handoff can move it:
// holder has offered it, and no expected ledger has its stripe, or that stripe has another row in its slot.
func (s *State) IsUnlistedRow(holder protocol.PeerID, ref protocol.CopyRef) bool {
	if !s.AwaitsOnlyHolders() || s.IsUnasked(holder) || !ref.Object.IsParity() || !isInherited(s.ledger, ref.Transfer) {
		return false
	}
	recorded := s.ledger.Records.FindObject(ref.Object)
	return s.ledger.Stripes.FindStripe(ref.Object.GetStripe()) == nil || recorded != nil && recorded.Damage == protocol.CodeOK
}

// IsUnasked reports whether a running recovery has not been offered the labels of peer.
func (s *State) IsUnasked(peer protocol.PeerID) bool {
	if !s.IsRunning() {
		return false
	}
	_, isAsked := slices.BinarySearch(s.progress.askedPeers, peer)
	return !isAsked
}

// GetProgress returns the progress of the running recovery. The caller must not modify its slices.
func (s *State) GetProgress() *protocol.RecoveryProgress {
	reply := &protocol.RecoveryProgress{IsOpen: !s.IsClosed(), IsFinished: !s.IsRunning(), ConfirmsAbsence: !s.MayLackRecords()}
	if s != nil {
		reply.AskedPeers, reply.AwaitedPeers, reply.AwaitedWitnesses = s.progress.askedPeers, s.progress.awaitedPeers, s.merge.awaitedWitnesses
		reply.IsComplete, reply.AcceptedLossCount, reply.UnrecoveredCount = s.progress.isComplete, s.progress.acceptedLossCount, s.ledger.Records.GetUnrecoveredCount()
	}
	return reply
}

// ListQuarantinedRecords returns the versions that are neither served nor obsolete, in object ID order.
func (s *State) ListQuarantinedRecords() (records []protocol.Record) {
	if s == nil {
		return nil
	}
	for _, known := range s.versions.quarantined.listVersions() {
		if known.Verdict != protocol.VersionObsolete {
			records = append(records, known.Record)
		}
	}
	return records
}

// FindQuarantinedCopy returns the listed copy of a quarantined version and its holder, or zero values.
func (s *State) FindQuarantinedCopy(id protocol.ObjectID, version protocol.Version) (listed protocol.CopyRef, holder protocol.PeerID) {
	if s == nil {
		return listed, 0
	}
	if known := findVersion(s.versions.quarantined[id], version); known != nil && known.Verdict != protocol.VersionObsolete {
		return known.Record.Label.GetRef(), known.Record.GetHolder()
	}
	return listed, 0
}

// MayHoldUnservedCopy reports whether a recovery has left a quarantined version or an unrecovered record on holder.
func (s *State) MayHoldUnservedCopy(holder protocol.PeerID) bool {
	if s == nil {
		return false
	}
	for _, versions := range s.versions.quarantined {
		for index := range versions {
			if known := &versions[index]; known.Verdict != protocol.VersionObsolete && known.Record.GetHolder() == holder {
				return true
			}
		}
	}
	return s.ledger.Records.HasUnrecoveredRecord(holder)
}

// Stored entries must keep their effects. The leader therefore decides what a quarantined copy means for a write, and rewrites the command.

// unmatchedVersion fails every precondition. protocol.ConditionNone ignores it, unless the caller is a depositor.
const unmatchedVersion = math.MaxUint64

// RefuseUndecidedItems returns items with a failing precondition on each object whose version is undecided. It does not modify items.
func (s *State) RefuseUndecidedItems(items []protocol.StoreItem) []protocol.StoreItem {
	if s == nil || len(s.versions.quarantined) == 0 {
		return items
	}
	items = slices.Clone(items)
	for index := range items {
		if item := &items[index]; s.IsVersionUndecided(item.Object) {
			item.Precondition.Version = unmatchedVersion
		}
	}
	return items
}

// ExtendDelete returns the command that the leader proposes for request.
func (s *State) ExtendDelete(request protocol.Delete) *protocol.Delete {
	request.WithholdsKeptVersions = s.hasForkedVersion(request.Object)
	if s.IsVersionUndecided(request.Object) {
		request.Precondition.Version = unmatchedVersion
	}
	return &request
}
