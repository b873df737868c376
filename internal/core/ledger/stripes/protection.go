package stripes

import (
	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// HasEstablishedStripe reports whether a document is in one. Holders can be missing, so it may still be unprotected.
func (t *Table) HasEstablishedStripe(document *records.Object) bool {
	for s := range t.IterateStripesOf(document) {
		if s.IsEstablished {
			return true
		}
	}
	return false
}

// SurvivesAnyHolder reports whether a document is protected: a stripe gives it an available tolerance of at least 1.
// Every report of that follows this one rule.
//
// A stripe counts from the commit of its derivation, in the formats whose entries guard it from then on.
// A handoff that was prepared before that commit has not been checked against the rows, so it must be harmless too.
func (t *Table) SurvivesAnyHolder(document *records.Object, excluded Exclusion) bool {
	g, slot := t.GetGuard(), document.Label.Object.GetSlot()
	for s := range t.IterateStripesOf(document) {
		if s.IsEstablished || s.IsEncoded && !g.usesFormat1() {
			recorded := t.mapShards(s)
			if recorded.protectsMember(slot, excluded) && (s.IsEstablished || g.projectShards(s, recorded, 0).protectsMember(slot, excluded)) {
				return true
			}
		}
	}
	return false
}

func (m shardMap) protectsMember(slot protocol.Slot, excluded Exclusion) bool {
	m.excludeHolders(excluded)
	available := m.measureSpread(m.available)
	return m.getMemberTolerance(&available, slot) >= 1
}

// IsWeak reports whether an established stripe leaves a member unprotected that has no newer stripe.
func (g Guard) IsWeak(s *Stripe) bool {
	m := g.table.mapShards(s)
	available := m.measureSpread(m.available)
	for slot := range s.Members.IterateSlots() {
		if s.IsEstablished && g.table.GetMember(s, slot).Stripe == s.index && m.getMemberTolerance(&available, slot) < 1 {
			return true
		}
	}
	return false
}

// IsDecodable reports whether a stripe of a document has enough available shards beside that document.
func (t *Table) IsDecodable(document *records.Object) bool {
	return t.isDecodableWithout(document, nil)
}

// IsDecodableFrom reports whether a stripe of a document has enough other shards that isUsable accepts, whatever the marks of their holders.
func (t *Table) IsDecodableFrom(document *records.Object, isUsable func(shard *records.Object) bool) bool {
	for s := range t.IterateStripesOf(document) {
		usableCount := 0
		for shard := range t.IterateShards(s) {
			if shard != document && isUsable(shard) {
				usableCount++
			}
		}
		if usableCount >= s.ColumnSlots.CountSlots() {
			return true
		}
	}
	return false
}

func (t *Table) isDecodableWithout(document *records.Object, excluded Exclusion) bool {
	for s := range t.IterateStripesOf(document) {
		available := newShardSet(s.AvailableMembers, s.AvailableRows)
		if excluded != nil {
			m := t.mapShards(s)
			m.excludeHolders(excluded)
			available = m.available
		}
		if (available &^ getShardBit(document.Label.Object)).countShards() >= s.ColumnSlots.CountSlots() {
			return true
		}
	}
	return false
}

// DescribeProtection sets IsProtected and IsDecodable in the record of source. No client may decode a record that it may not read.
func (t *Table) DescribeProtection(source *records.Object, record *protocol.Record, excluded Exclusion) {
	if !source.Label.Object.IsParity() {
		record.IsProtected, record.IsDecodable = t.SurvivesAnyHolder(source, excluded), record.Damage != protocol.CodeUnrecovered && t.isDecodableWithout(source, excluded)
	}
}

// GetProtection returns the state of one version of a document.
func (t *Table) GetProtection(ref protocol.CopyRef) protocol.ProtectionState {
	switch document := t.records.FindObject(ref.Object); {
	case document == nil || document.Label.Version != ref.Version:
		return protocol.ProtectionReplaced
	case t.SurvivesAnyHolder(document, nil):
		return protocol.ProtectionComplete
	case t.GetAvailability(document) != Available && !t.IsDecodable(document):
		return protocol.ProtectionStranded
	default:
		return protocol.ProtectionPending
	}
}
