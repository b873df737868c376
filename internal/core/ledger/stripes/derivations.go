package stripes

import (
	"maps"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// ValidateDerivation checks what does not depend on the state.
func ValidateDerivation(command *protocol.PrepareDerivation) *protocol.Error {
	if command.Encoder == 0 || command.GroupCount < 1 || command.GroupCount > protocol.MaxGroupCount {
		return protocol.NewError(protocol.CodeInvalid, "the derivation has encoder %s and %d groups, expected a peer and 1 to %d", command.Encoder, command.GroupCount, protocol.MaxGroupCount)
	}
	outputCount := 0
	for index := range command.Stripes {
		plan := &command.Stripes[index]
		if plan.ID == 0 || plan.ID > protocol.MaxStripeID || plan.ParitySlots|plan.RebuiltSlots == 0 {
			return protocol.NewError(protocol.CodeInvalid, "stripe %s has no output, or an ID outside 1 to %s", plan.ID, protocol.MaxStripeID)
		}
		if err := validateColumns(plan); err != nil {
			return err
		}
		outputCount += plan.ParitySlots.CountSlots() + plan.RebuiltSlots.CountSlots()
	}
	if outputCount == 0 || outputCount > protocol.MaxBatchCount {
		return protocol.NewError(protocol.CodeInvalid, "the derivation has %d outputs, expected 1 to %d", outputCount, protocol.MaxBatchCount)
	}
	return nil
}

// isCutPlan reports whether a valid plan creates a stripe that cuts its members, because it has no fillers in place of the lacking columns.
func isCutPlan(plan *protocol.StripePlan) bool { return protocol.CountPieces(len(plan.Columns)) > 1 }

func validateColumns(plan *protocol.StripePlan) *protocol.Error {
	if len(plan.Columns) == 0 {
		return nil
	}
	var members protocol.SlotSet
	for index, planned := range plan.Columns {
		isMember := planned.Version != 0
		if planned.Slot >= protocol.SlotCount || index > 0 && planned.Slot <= plan.Columns[index-1].Slot || planned.Key == (protocol.MemberKey{}) ||
			isMember && (planned.Object.IsParity() || planned.Object.GetSlot() != planned.Slot) {
			return protocol.NewError(protocol.CodeInvalid, "column %d of stripe %s has slot %d and object %s, expected a key, ascending slots, and a document of its slot",
				index, plan.ID, planned.Slot, planned.Object)
		}
		if isMember {
			members.AddSlot(planned.Slot)
		}
	}
	columnCount, usedCount := len(plan.Columns), (members | plan.ParitySlots).CountSlots()
	if members.CountSlots() == columnCount {
		columnCount *= protocol.CountPieces(columnCount)
	}
	if columnCount < protocol.MinColumnCount || members == 0 || members&plan.ParitySlots != 0 || plan.RebuiltSlots != 0 || usedCount != columnCount+protocol.SpareShardCount {
		return protocol.NewError(protocol.CodeInvalid,
			"new stripe %s has %d columns, members in slots %016b and parity in %016b, expected at least %d columns, a member, no rebuild, and one shard in each of %d more slots than columns",
			plan.ID, columnCount, members, plan.ParitySlots, protocol.MinColumnCount, protocol.SpareShardCount)
	}
	return nil
}

// PrepareDerivation adds the outputs of a valid command to opened, and opens that transfer unless it has none.
func (t *Table) PrepareDerivation(opened *transfers.Transfer, group protocol.GroupID, command *protocol.PrepareDerivation) *protocol.Prepared {
	maps.DeleteFunc(t.derivations, func(_ protocol.StripeID, id protocol.TransferID) bool {
		return t.ledger.Transfers.FindTransfer(id) == nil
	})
	codes := slices.Repeat([]protocol.Code{protocol.CodeSuperseded}, len(command.Stripes))
	// The guard looks up the transfer of each shard, so it must run before any record is attached to opened, which is not pending yet.
	replaceable := make([]protocol.SlotSet, len(command.Stripes))
	for index, plan := range command.Stripes {
		replaceable[index] = plan.ParitySlots
		if s := t.FindStripe(plan.ID); s != nil {
			replaceable[index] = t.GetGuard().selectReplaceable(s, plan.ParitySlots&s.UsedSlots, command.Encoder)
		}
	}
	for index := range command.Stripes {
		plan := &command.Stripes[index]
		s := t.FindStripe(plan.ID)
		switch isNew := len(plan.Columns) > 0; {
		case isNew && s == nil && t.acceptsMembers(plan):
			s = t.createStripe(plan, opened.ID)
		case isNew || s == nil || t.derivations[s.ID] != 0:
			continue
		}
		previousCount := len(opened.Objects)
		addOutput := func(id protocol.ObjectID, target *records.Object) {
			// A pending handoff may commit first, and the derivation would then replace a healthy copy.
			if target == nil || target.Handoff == 0 {
				opened.AddOutput(s.ID, id, target)
			}
		}
		for slot := range (plan.RebuiltSlots & s.LostMembers).IterateSlots() {
			member := t.GetMember(s, slot)
			addOutput(member.Label.Object, member)
		}
		for slot := range replaceable[index].IterateSlots() {
			addOutput(protocol.NewParityID(group, command.GroupCount, s.ID, slot), t.GetRow(s, slot))
		}
		if len(opened.Objects) > previousCount {
			codes[index], t.derivations[s.ID] = protocol.CodeOK, opened.ID
		}
	}
	prepared := t.ledger.Transfers.OpenTransfer(opened)
	prepared.Codes = codes
	return prepared
}

// acceptsMembers requires the recorded or staged versions, available copies, and no other stripe that is being created for them.
func (t *Table) acceptsMembers(plan *protocol.StripePlan) bool {
	if isCutPlan(plan) && t.GetGuard().usesFormat1() {
		return false
	}
	for _, planned := range plan.Columns {
		if _, isStaged := GetStaging(t).findUnstriped(planned); isStaged || planned.Version == 0 {
			continue
		}
		document := t.records.FindObject(planned.Object)
		if document == nil || document.Label.Version != planned.Version || t.GetAvailability(document) != Available {
			return false
		}
		for s := range t.IterateStripesOf(document) {
			if !s.IsEncoded {
				return false
			}
		}
	}
	return true
}

func (t *Table) createStripe(plan *protocol.StripePlan, transfer protocol.TransferID) *Stripe {
	s := &Stripe{ID: plan.ID, Created: transfer, Length: 1}
	for _, planned := range plan.Columns {
		s.ColumnSlots.AddSlot(planned.Slot)
	}
	if isCutPlan(plan) {
		s.CutSlots = s.ColumnSlots
	}
	pieceCount := s.GetPieceCount()
	for slot := range plan.ParitySlots.IterateSlots() {
		if s.ColumnSlots.CountSlots() < len(plan.Columns)*pieceCount {
			s.ColumnSlots.AddSlot(slot)
		}
	}
	t.insertStripe(s)
	for _, planned := range plan.Columns {
		if planned.Version == 0 {
			s.getColumn(planned.Slot).key = planned.Key
			continue
		}
		var size int64
		if version, isStaged := GetStaging(t).findUnstriped(planned); isStaged {
			GetStaging(t).addColumn(s, version, planned.Key)
			size = version.GetLabel().Size
		} else {
			document := t.records.FindObject(planned.Object)
			t.addMember(s, document, planned.Key)
			size = document.Label.Size
		}
		_, rowLength := protocol.GetRowRange(0, size, pieceCount)
		s.Length = max(s.Length, rowLength)
	}
	t.updateHealth(s)
	s.FilledSlots = s.Members | s.StagedSlots
	s.UsedSlots = s.FilledSlots | plan.ParitySlots
	return s
}

// getOutputLabel returns the label of the copy that a derivation creates at index. A parity row without a record has no digest.
func getOutputLabel(pending *transfers.Transfer, index int, s *Stripe) protocol.Label {
	label := protocol.Label{Object: pending.Objects[index], Size: s.Length}
	if target := pending.GetHandoffObject(index); target != nil {
		label = target.Label
	}
	label.Transfer = pending.ID
	if label.Object.IsParity() {
		label.Version = protocol.Version(pending.ID)
	}
	return label
}

// CommitDerivation records the outputs of a closed derivation whose codes are CodeOK. beginEpoch makes a label the recorded one.
func (t *Table) CommitDerivation(closed *transfers.Transfer, command *protocol.Commit, beginEpoch func(*records.Object, protocol.Label)) {
	// A new stripe commits as a whole, because nobody can compute its other rows once the fillers' keys are erased.
	for index, id := range closed.Stripes {
		if s := t.FindStripe(id); s != nil && s.Created == closed.ID && closed.Codes[index] != protocol.CodeOK {
			t.removeStripe(s)
		}
	}
	digests := map[protocol.ObjectID]protocol.Digest{}
	for _, verified := range slices.Backward(command.Objects) { // The first digest of an object is the one that was checked.
		digests[verified.Object] = verified.Digest
	}
	var previous *Stripe
	for index, id := range closed.Stripes {
		s := t.FindStripe(id)
		if closed.Codes[index] != protocol.CodeOK {
			continue
		}
		if output := closed.Objects[index]; s == nil || output.IsParity() && !t.GetGuard().admitsReplacement(s, 1<<output.GetSlot(), closed.Receiver) {
			closed.Codes[index] = protocol.CodeSuperseded
			continue
		}
		if s != previous {
			previous = s
			t.derivedByteCount += uint64(s.Length) * uint64(s.countSources())
			t.finishEncoding(s)
		}
		label := getOutputLabel(closed, index, s)
		label.Digest = digests[label.Object]
		t.commitOutput(closed.GetHandoffObject(index), label, beginEpoch)
	}
}

// countSources returns the number of columns and rows that a derivation reads. The encoder of a new stripe generates the fillers itself.
func (s *Stripe) countSources() int {
	if !s.IsEncoded {
		return (s.Members | s.StagedSlots).CountSlots() * s.GetPieceCount()
	}
	return s.ColumnSlots.CountSlots()
}

// finishEncoding erases the keys of the fillers, which would let anyone who has them decode a member from fewer shards.
func (t *Table) finishEncoding(s *Stripe) {
	if s.IsEncoded {
		return
	}
	s.IsEncoded = true
	for slot := range (s.ColumnSlots &^ s.Members &^ s.StagedSlots).IterateSlots() {
		if s.CutSlots == 0 { // The further pieces have no keys, and an erasure makes each witness rewrite its log.
			t.eraseColumn(s.getColumn(slot))
		}
	}
}

// commitOutput replaces the copy of target, which is nil for a parity row without a record.
func (t *Table) commitOutput(target *records.Object, label protocol.Label, beginEpoch func(*records.Object, protocol.Label)) {
	if target == nil {
		t.records.FindObject(label.Object) // The lookup tells the snapshots that are being encoded to omit the record.
		target = t.records.InsertObject(protocol.Record{Label: label})
	} else if !t.missingHolders[t.records.GetHolder(target)].IsLost { // The leader would repeat its notices to a lost holder for good.
		t.ledger.ReleaseCopy(target)
	}
	if !label.Object.IsParity() {
		t.rebuiltCount++
		t.countFormerCopy(t.records.GetHolder(target))
	}
	beginEpoch(target, label)
	t.HandleCopyChange(target)
}

// RemoveUnencodedStripes follows the abort of a transfer. A later attempt creates other stripes, under other keys.
func (t *Table) RemoveUnencodedStripes(aborted *transfers.Transfer) {
	for _, id := range aborted.Stripes {
		t.revision++
		if s := t.FindStripe(id); s != nil && s.Created == aborted.ID {
			t.removeStripe(s)
		}
	}
}
