package stripes

import (
	"fmt"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// listColumns returns the columns that still have their keys.
func (t *Table) listColumns(s *Stripe) []protocol.ColumnPlan {
	columns := make([]protocol.ColumnPlan, 0, s.ColumnSlots.CountSlots())
	for slot := range s.ColumnSlots.IterateSlots() {
		planned := protocol.ColumnPlan{Slot: slot, Key: s.getColumn(slot).key}
		if member := t.GetMember(s, slot); member != nil {
			planned.Object, planned.Version = member.Label.Object, member.Label.Version
		} else if version, isStaged := GetStaging(t).findColumn(s, slot); isStaged {
			planned.Object, planned.Version = version.GetLabel().Object, version.GetLabel().Version
		}
		if planned.Key != (protocol.MemberKey{}) {
			columns = append(columns, planned)
		}
	}
	return columns
}

func (t *Table) storeStripe(s *Stripe) protocol.StoredStripe {
	return protocol.StoredStripe{
		ID: s.ID, Length: s.Length, Created: s.Created, ColumnSlots: s.ColumnSlots, UsedSlots: s.UsedSlots, FilledSlots: s.FilledSlots,
		IsEncoded: s.IsEncoded, IsEstablished: s.IsEstablished, FirstDeleteAt: s.FirstDeleteAt, Columns: t.listColumns(s), CutSlots: s.CutSlots,
	}
}

// CreateSnapshot returns the replicated state of the table.
func (t *Table) CreateSnapshot() protocol.ParitySnapshot {
	snapshot := protocol.ParitySnapshot{
		Stripes:        make([]protocol.StoredStripe, 0, t.byID.Len()),
		MissingHolders: t.ListMissingHolders(), FormerHolders: t.ListFormerHolders(), RebuiltCount: t.rebuiltCount, DerivedByteCount: t.derivedByteCount,
		LastErasure: t.lastErasure, AcceptsUnrecovered: t.acceptsUnrecovered, Policy: t.policy,
	}
	for s := range t.IterateStripes(0) {
		snapshot.Stripes = append(snapshot.Stripes, t.storeStripe(s))
	}
	return snapshot
}

// ReadSnapshot is the inverse of CreateSnapshot, for a ledger that has its records and its transfers.
func (t *Table) ReadSnapshot(snapshot *protocol.ParitySnapshot) error {
	t.rebuiltCount, t.derivedByteCount, t.lastErasure = snapshot.RebuiltCount, snapshot.DerivedByteCount, snapshot.LastErasure
	t.acceptsUnrecovered, t.policy = snapshot.AcceptsUnrecovered, snapshot.Policy
	for _, mark := range snapshot.MissingHolders {
		t.missingHolders[mark.Holder] = mark
	}
	for _, former := range snapshot.FormerHolders {
		t.formerHolders[former.Holder] = former
	}
	for index := range snapshot.Stripes {
		if err := t.restoreStripe(&snapshot.Stripes[index]); err != nil {
			return err
		}
	}
	for row := range t.records.IterateObjects(protocol.ObjectID{}) {
		if id := row.Label.Object; id.IsParity() {
			s := t.FindStripe(id.GetStripe())
			if s == nil {
				return fmt.Errorf("snapshot has parity object %s, but not its stripe", id)
			}
			row.Stripe, s.rows[id.GetSlot()] = s.index, t.records.FindIndex(id)
		}
	}
	for s := range t.IterateStripes(0) {
		t.updateHealth(s)
	}
	return t.restoreDerivations()
}

// newStripe returns a stored stripe without its columns.
func newStripe(stored *protocol.StoredStripe) *Stripe {
	return &Stripe{
		ID: stored.ID, Length: stored.Length, Created: stored.Created, ColumnSlots: stored.ColumnSlots, UsedSlots: stored.UsedSlots, FilledSlots: stored.FilledSlots,
		IsEncoded: stored.IsEncoded, IsEstablished: stored.IsEstablished, FirstDeleteAt: stored.FirstDeleteAt, CutSlots: stored.CutSlots,
	}
}

func (t *Table) restoreStripe(stored *protocol.StoredStripe) error {
	if t.FindStripe(stored.ID) != nil || stored.ColumnSlots.CountSlots() > protocol.MaxColumnCount {
		return fmt.Errorf("snapshot stripe %s is repeated, or has %d columns", stored.ID, stored.ColumnSlots.CountSlots())
	}
	s := newStripe(stored)
	t.insertStripe(s)
	for _, planned := range stored.Columns {
		document := t.findMember(s, planned)
		switch version, isStaged := GetStaging(t).findUnstriped(planned); {
		case document != nil:
			t.addMember(s, document, planned.Key)
		case isStaged && (s.ColumnSlots &^ s.StagedSlots).HasSlot(planned.Slot):
			GetStaging(t).addColumn(s, version, planned.Key)
		case planned.Version == 0 && s.ColumnSlots.HasSlot(planned.Slot):
			s.getColumn(planned.Slot).key = planned.Key
		default:
			return fmt.Errorf("snapshot stripe %s has version %d of object %s in slot %d, expected a record for an unused column", s.ID, planned.Version, planned.Object, planned.Slot)
		}
	}
	return nil
}

// findMember returns the record that a stored column names, or nil if that cannot become a member of s.
func (t *Table) findMember(s *Stripe, planned protocol.ColumnPlan) *records.Object {
	document := t.records.FindObject(planned.Object)
	if document == nil || document.Label.Version != planned.Version || planned.Object.IsParity() ||
		planned.Object.GetSlot() != planned.Slot || !s.ColumnSlots.HasSlot(planned.Slot) || t.GetMember(s, planned.Slot) != nil {
		return nil
	}
	return document
}

// restoreDerivations links each stripe to its pending derivation. A cancelled output may name a stripe that has been removed.
func (t *Table) restoreDerivations() error {
	for _, pending := range t.ledger.Transfers.ListTransfers() {
		for index, id := range pending.Stripes {
			if s := t.FindStripe(id); s != nil && s.Created <= pending.ID {
				t.derivations[id] = pending.ID
			} else if pending.Codes[index] == protocol.CodeOK {
				return fmt.Errorf("snapshot transfer %d has an output of stripe %s, which does not exist", pending.ID, id)
			}
		}
	}
	return nil
}
