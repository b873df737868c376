package stripes

import (
	"cmp"
	"iter"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// A stripe's ID is random, and its columns never change. What any source replica knows of a stripe is therefore true,
// whether or not that entry committed, and a recovery unites all of it. It decides the versions of documents without the stripes.
// A member counts only while the record has its version and its digest, so parity neither creates a record nor chooses a version.

// BeginGeneration follows the end of all pending transfers. The lost majority may have committed each new stripe, so the rows of one may be found.
// It may have committed a staged version too, which then gets a new stripe once it is adopted. The new leader marks the missing holders again.
func (t *Table) BeginGeneration() {
	GetStaging(t).RemoveEndedVersions()
	clear(t.missingHolders)
	t.acceptsUnrecovered = false
	for s := range t.IterateStripes(0) {
		t.finishEncoding(s)
		t.updateHealth(s)
	}
}

// ListSurvivorStripes returns the stripes that have a live member, in ID order.
func (t *Table) ListSurvivorStripes() (listed []protocol.SurvivorStripe) {
	for s := range t.IterateStripes(0) {
		survivor := protocol.SurvivorStripe{Stripe: t.storeStripe(s)}
		survivor.Stripe.Columns = nil
		for shard := range t.IterateShards(s) {
			if id := shard.Label.Object; id.IsParity() {
				survivor.Rows = append(survivor.Rows, t.records.BuildRecord(shard))
			} else {
				survivor.Members = append(survivor.Members, protocol.ShardLocation{Label: shard.Label, Key: s.getColumn(id.GetSlot()).key})
			}
		}
		if len(survivor.Members) > 0 {
			listed = append(listed, survivor)
		}
	}
	return listed
}

// ValidateSurvivorStripe checks what MergeStripe relies on. isLocal reports whether an object belongs to the group.
func ValidateSurvivorStripe(survivor *protocol.SurvivorStripe, isLocal func(protocol.ObjectID) bool) *protocol.Error {
	stored := &survivor.Stripe
	if count := stored.ColumnSlots.CountSlots(); count < protocol.MinColumnCount || count > protocol.MaxColumnCount {
		return protocol.NewError(protocol.CodeInvalid, "stripe %s has %d columns, expected %d to %d", stored.ID, count, protocol.MinColumnCount, protocol.MaxColumnCount)
	}
	if count := stored.CutSlots.CountSlots(); count > 0 && (stored.CutSlots&^stored.ColumnSlots != 0 || count*protocol.CountPieces(count) != stored.ColumnSlots.CountSlots()) {
		return protocol.NewError(protocol.CodeInvalid, "stripe %s cuts the members in slots %016b, whose pieces are not its columns in slots %016b", stored.ID, stored.CutSlots, stored.ColumnSlots)
	}
	for _, member := range survivor.Members {
		if member.Key == (protocol.MemberKey{}) {
			return protocol.NewError(protocol.CodeInvalid, "member %s of stripe %s has no key", member.Label.Object, stored.ID)
		}
	}
	for index := range survivor.Rows {
		if id := survivor.Rows[index].Label.Object; !id.IsParity() || id.GetStripe() != stored.ID || !isLocal(id) {
			return protocol.NewError(protocol.CodeInvalid, "stripe %s lists object %s, expected one of its parity objects", stored.ID, id)
		}
	}
	return nil
}

// MergeStripe adds what a source replica knows of a stripe. The versions of its members must have been decided.
func (t *Table) MergeStripe(survivor *protocol.SurvivorStripe) {
	stored := &survivor.Stripe
	s := t.FindStripe(stored.ID)
	if s == nil {
		s = newStripe(stored)
		t.insertStripe(s)
	}
	s.IsEncoded, s.IsEstablished = true, s.IsEstablished || stored.IsEstablished
	s.FilledSlots, s.FirstDeleteAt = s.FilledSlots|stored.FilledSlots, cmp.Or(s.FirstDeleteAt, stored.FirstDeleteAt)
	for _, member := range survivor.Members {
		label := member.Label
		document := t.findMember(s, protocol.ColumnPlan{Slot: label.Object.GetSlot(), Object: label.Object, Version: label.Version})
		if document != nil && document.Label.Digest == label.Digest {
			t.addMember(s, document, member.Key)
		} else if t.GetMember(s, label.Object.GetSlot()) == nil {
			t.recordDelete(s) // The page has put the key into the log.
		}
	}
	for _, row := range survivor.Rows {
		row.Name, row.Attributes, row.Damage = nil, nil, protocol.CodeUnrecovered
		switch known := t.records.FindObject(row.Label.Object); {
		case known == nil:
			insertRecoveredRow(t, s, row)
		case known.Damage == protocol.CodeUnrecovered && known.Label.Transfer < row.Label.Transfer:
			t.ledger.Transfers.CancelHandoff(known)
			t.records.ReplaceCopy(known, row)
		}
	}
	t.updateHealth(s)
}

// insertRecoveredRow ends the pending outputs of s, because a derivation relies on the absence of a record for each new one.
func insertRecoveredRow(t *Table, s *Stripe, row protocol.Record) *records.Object {
	cancelOutputs(t, s)
	return t.records.InsertObject(row)
}

// AdoptRow records a parity object that a recovery has found on commit.Holder, and returns CodeOK if that copy is now the recorded one.
// Unless acceptsUnlisted, the stripe must list its version, because the ledger has called any other one obsolete.
func (t *Table) AdoptRow(label protocol.Label, commit protocol.EpochRecord, acceptsUnlisted bool) protocol.Code {
	s, known := t.FindStripe(label.Object.GetStripe()), t.records.FindObject(label.Object)
	isListed := known != nil && known.Label.Version == label.Version
	if s == nil || !s.UsedSlots.HasSlot(label.Object.GetSlot()) || label.Size != s.Length || !isListed && !acceptsUnlisted ||
		known != nil && (known.Damage != protocol.CodeUnrecovered || known.Label.Digest != label.Digest) {
		return protocol.CodeSuperseded
	}
	if known == nil {
		known = insertRecoveredRow(t, s, protocol.Record{Label: label})
	}
	t.ledger.Transfers.CancelHandoff(known)
	t.records.BeginEpoch(known, label, known.Epoch+1, commit)
	t.HandleCopyChange(known)
	return protocol.CodeOK
}

// iterateDecodableUnrecovered yields, once each, the unrecovered documents that their stripes could decode.
func (t *Table) iterateDecodableUnrecovered() iter.Seq[*records.Object] {
	return func(yield func(*records.Object) bool) {
		if t.records.GetUnrecoveredCount() == 0 {
			return
		}
		for s := range t.IterateStripes(0) {
			for slot := range s.UnrecoveredMembers.IterateSlots() {
				if member := t.GetMember(s, slot); member.Stripe == s.index && t.IsDecodable(member) && !yield(member) {
					return
				}
			}
		}
	}
}

// CountDecodableUnrecovered returns the number of documents that AcceptUnrecovered would make readable.
func (t *Table) CountDecodableUnrecovered() (count int64) {
	for range t.iterateDecodableUnrecovered() {
		count++
	}
	return count
}

// AcceptUnrecovered marks the decodable unrecovered documents as missing, so that they are decoded and rebuilt like any other.
// It needs the administrator's consent. A digest proves the bytes, but not that they are current: the lost entries may have deleted such a document.
func (t *Table) AcceptUnrecovered() {
	t.acceptsUnrecovered = t.byID.Len() > 0 // A ledger without stripes may have a format that lacks the field.
	for member := range t.iterateDecodableUnrecovered() {
		t.records.SetDamage(t.records.FindObject(member.Label.Object), protocol.CodeMissing) // The lookup preserves the record for the snapshots that are being encoded.
	}
}

// HasAcceptedUnrecovered reports whether shards have returned since AcceptUnrecovered, so that its repetition would make further documents readable.
// That needs no new consent: more peers have been asked meanwhile, and the lost entries are the same.
func (t *Table) HasAcceptedUnrecovered() bool {
	return t.acceptsUnrecovered && t.CountDecodableUnrecovered() > 0
}

// MergeFormerHolders keeps the higher count of each holder, because the source replicas have counted the same rebuilds.
func (t *Table) MergeFormerHolders(merged []protocol.FormerHolder) {
	for _, former := range merged {
		known := t.formerHolders[former.Holder]
		former.RebuiltCount, former.LastRebuild = max(former.RebuiltCount, known.RebuiltCount), max(former.LastRebuild, known.LastRebuild)
		t.formerHolders[former.Holder] = former
	}
}
