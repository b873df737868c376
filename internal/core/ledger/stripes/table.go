// Package stripes stores the stripes of one ledger: which documents are their members, under which keys, and which parity objects they have.
// It maintains these invariants:
//
//   - A member is the recorded version of a document. The entry that ends that version erases its key in every stripe.
//   - A staged version has a column and a key, and becomes a member with the commit of its store. staging.go has its rules.
//   - Each parity record belongs to a stripe, and ends with it.
//   - A stripe has at most one pending derivation. Until its first one commits, it has all its members and no parity.
//   - An entry that can wait ends a shard only if the members that stay keep their tolerance. tolerance.go has that measure.
package stripes

import (
	"cmp"
	"iter"
	"math/bits"

	"github.com/tidwall/btree"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/slab"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// Ledger is what a Table uses of the ledger that owns it.
type Ledger struct {
	Transfers    *transfers.Table
	GetApplied   func() protocol.Position
	GetEntryTime func() protocol.Timestamp
	// ReleaseCopy cancels the pending transfer of a recorded copy that is about to be replaced, and lists the copy for wiping.
	ReleaseCopy func(*records.Object)
	GetFormat   func() protocol.FormatVersion
	// IsAwaited reports whether a running recovery may still find copies on a holder.
	IsAwaited func(protocol.PeerID) bool
}

// Table is the set of a ledger's stripes. It implements records.Observer.
type Table struct {
	ledger  Ledger
	records *records.Table
	byID    btree.Map[protocol.StripeID, *Stripe]
	byIndex slab.Slab[records.StripeIndex, *Stripe]
	// derivations has the pending derivation of each stripe that has one. Ended ones stay until the next PrepareDerivation.
	derivations map[protocol.StripeID]protocol.TransferID

	missingHolders   map[protocol.PeerID]protocol.MissingHolder
	formerHolders    map[protocol.PeerID]protocol.FormerHolder
	rebuiltCount     uint64
	derivedByteCount uint64
	lastErasure      protocol.Position
	// acceptsUnrecovered is the administrator's consent of E3, which lasts for this generation.
	acceptsUnrecovered bool
	policy             protocol.ParityPolicy

	staged stagedColumns

	// unstriped has one bit for each records.Index, which is set for a document that is in no stripe.
	unstriped      []uint64
	unstripedCount int

	// These fields are not replicated state.
	revision     uint64
	blockedSlots map[protocol.StripeID]protocol.SlotSet
}

// NewTables returns an empty table of stripes, and the empty table of records that it observes.
func NewTables(ledger Ledger) (*Table, *records.Table) {
	t := &Table{
		ledger: ledger, derivations: map[protocol.StripeID]protocol.TransferID{},
		missingHolders: map[protocol.PeerID]protocol.MissingHolder{}, formerHolders: map[protocol.PeerID]protocol.FormerHolder{},
	}
	t.records = records.NewTable(t)
	return t, t.records
}

// GetRevision returns a number that grows with each change to the stripes, their health or the unstriped documents. An ordinary handoff is no such change.
func (t *Table) GetRevision() uint64 { return t.revision }

// GetLastErasure returns the position of the last entry that has erased a key, or zero.
func (t *Table) GetLastErasure() protocol.Position { return t.lastErasure }

// GetStripeCount includes the stripes whose first derivation is pending.
func (t *Table) GetStripeCount() int { return t.byID.Len() }

// FindStripe returns nil if there is no such stripe. The caller must not modify the result.
func (t *Table) FindStripe(id protocol.StripeID) *Stripe {
	found, _ := t.byID.Get(id)
	return found
}

// IterateStripes yields the stripes from start on, in ID order.
func (t *Table) IterateStripes(start protocol.StripeID) iter.Seq[*Stripe] {
	return func(yield func(*Stripe) bool) {
		t.byID.Ascend(start, func(_ protocol.StripeID, s *Stripe) bool { return yield(s) })
	}
}

// IterateStripesOf yields the stripes of which a record is a shard, the newest first.
func (t *Table) IterateStripesOf(source *records.Object) iter.Seq[*Stripe] {
	return func(yield func(*Stripe) bool) {
		for index := source.Stripe; index != 0; {
			s := *t.byIndex.GetValue(index)
			if !yield(s) || source.Label.Object.IsParity() {
				return
			}
			index = s.getColumn(source.Label.Object.GetSlot()).olderStripe
		}
	}
}

// GetMember returns nil unless slot has a live member.
func (t *Table) GetMember(s *Stripe, slot protocol.Slot) *records.Object {
	if !s.ColumnSlots.HasSlot(slot) {
		return nil
	}
	return t.records.GetObject(s.getColumn(slot).member)
}

// GetRow returns nil unless slot has a parity object.
func (t *Table) GetRow(s *Stripe, slot protocol.Slot) *records.Object {
	return t.records.GetObject(s.rows[slot])
}

// IterateShards yields the live members of a stripe, and then its parity objects.
func (t *Table) IterateShards(s *Stripe) iter.Seq[*records.Object] {
	return func(yield func(*records.Object) bool) {
		for index := range s.columns {
			if member := s.columns[index].member; member != 0 && !yield(t.records.GetObject(member)) {
				return
			}
		}
		for _, row := range s.rows {
			if row != 0 && !yield(t.records.GetObject(row)) {
				return
			}
		}
	}
}

// HasDerivation reports whether a derivation with outputs of the stripe is pending.
func (t *Table) HasDerivation(s *Stripe) bool {
	return t.ledger.Transfers.FindTransfer(t.derivations[s.ID]) != nil
}

// GetUnstripedCount returns the number of documents that are in no stripe.
func (t *Table) GetUnstripedCount() int { return t.unstripedCount }

// IterateUnstriped yields the documents that are in no stripe, in an order that differs between replicas.
// Documents that were stored together are mostly adjacent.
func (t *Table) IterateUnstriped() iter.Seq[*records.Object] {
	return func(yield func(*records.Object) bool) {
		for wordIndex, word := range t.unstriped {
			for ; word != 0; word &= word - 1 {
				if !yield(t.records.GetObject(records.Index(wordIndex*64 + bits.TrailingZeros64(word)))) {
					return
				}
			}
		}
	}
}

// setUnstriped requires that the bit of document has the opposite value.
func (t *Table) setUnstriped(document *records.Object, isUnstriped bool) {
	index := t.records.FindIndex(document.Label.Object)
	for int(index/64) >= len(t.unstriped) {
		t.unstriped = append(t.unstriped, 0)
	}
	t.unstriped[index/64] ^= 1 << (index % 64)
	if isUnstriped {
		t.unstripedCount++
	} else {
		t.unstripedCount--
	}
	t.revision++
}

// HandleNewVersion implements records.Observer. The parity records of a snapshot precede their stripes, so ReadSnapshot links those.
func (t *Table) HandleNewVersion(added *records.Object) {
	id := added.Label.Object
	if !id.IsParity() {
		t.setUnstriped(added, true)
	} else if s := t.FindStripe(id.GetStripe()); s != nil {
		added.Stripe, s.rows[id.GetSlot()] = s.index, t.records.FindIndex(id)
		t.updateHealth(s)
	}
}

// HandleEndingVersion implements records.Observer.
func (t *Table) HandleEndingVersion(ending *records.Object) {
	slot, isParity := ending.Label.Object.GetSlot(), ending.Label.Object.IsParity()
	for ending.Stripe != 0 {
		switch s := *t.byIndex.GetValue(ending.Stripe); {
		case isParity:
			ending.Stripe, s.rows[slot] = 0, 0
			t.updateHealth(s)
		case !s.IsEncoded: // Its encoder could not check the member without the key.
			t.removeStripe(s)
		default:
			t.removeMember(s, ending)
			t.recordDelete(s)
			t.updateHealth(s)
		}
	}
	if !isParity {
		t.setUnstriped(ending, false)
	}
}

// HandleCopyChange implements records.Observer.
func (t *Table) HandleCopyChange(changed *records.Object) {
	t.revision++
	for s := range t.IterateStripesOf(changed) {
		t.updateHealth(s)
		s.establishStripe()
	}
}

// insertStripe adds a stripe without columns. Its ID must be unused.
func (t *Table) insertStripe(s *Stripe) {
	s.index = t.byIndex.AllocateValue()
	*t.byIndex.GetValue(s.index) = s
	t.byID.Set(s.ID, s)
}

// findLink returns the link in the list of a document's stripes that refers to s, or else to the newest stripe that is older.
func (t *Table) findLink(s *Stripe, document *records.Object) *records.StripeIndex {
	link := &document.Stripe
	for newer := range t.IterateStripesOf(document) {
		if cmp.Or(cmp.Compare(newer.Created, s.Created), cmp.Compare(newer.ID, s.ID)) <= 0 {
			break
		}
		link = &newer.getColumn(document.Label.Object.GetSlot()).olderStripe
	}
	return link
}

// addMember requires that the slot of document is a column of s, and has no member.
func (t *Table) addMember(s *Stripe, document *records.Object, key protocol.MemberKey) {
	if document.Stripe == 0 {
		t.setUnstriped(document, false)
	}
	link := t.findLink(s, document)
	*s.getColumn(document.Label.Object.GetSlot()) = column{member: t.records.FindIndex(document.Label.Object), olderStripe: *link, key: key}
	*link = s.index
}

func (t *Table) removeMember(s *Stripe, document *records.Object) {
	removed := s.getColumn(document.Label.Object.GetSlot())
	*t.findLink(s, document) = removed.olderStripe
	t.eraseColumn(removed)
	if document.Stripe == 0 {
		t.setUnstriped(document, true)
	}
}

// recordDelete notes that the key of a member must leave the log, and that its stripe must be replaced.
func (t *Table) recordDelete(s *Stripe) {
	// A generation begins without an entry, and so without a time.
	s.FirstDeleteAt, t.lastErasure = cmp.Or(s.FirstDeleteAt, t.ledger.GetEntryTime(), 1), t.ledger.GetApplied()
}

func (t *Table) eraseColumn(erased *column) {
	*erased, t.lastErasure = column{}, t.ledger.GetApplied()
}

func cancelOutputs(t *Table, s *Stripe) {
	if pending := t.ledger.Transfers.FindTransfer(t.derivations[s.ID]); pending != nil {
		t.ledger.Transfers.CancelOutputs(pending, s.ID)
	}
	delete(t.derivations, s.ID)
}

// removeStripe ends a stripe with its pending outputs, its keys and its parity objects.
func (t *Table) removeStripe(s *Stripe) {
	cancelOutputs(t, s)
	delete(t.blockedSlots, s.ID) // Only a leader takes them.
	for _, version := range t.staged.byStripe[s] {
		GetStaging(t).eraseColumn(s, version)
	}
	for shard := range t.IterateShards(s) {
		if shard.Label.Object.IsParity() {
			t.removeRow(shard)
		} else {
			t.removeMember(s, shard)
		}
	}
	t.byID.Delete(s.ID)
	t.byIndex.FreeValue(s.index)
	t.revision++
}

func (t *Table) removeRow(row *records.Object) {
	s := *t.byIndex.GetValue(row.Stripe)
	t.ledger.ReleaseCopy(row)
	t.records.RemoveObject(t.records.FindObject(row.Label.Object)) // The lookup preserves the record for the snapshots that are being encoded.
	s.establishStripe()
}
