package witness

import "custody/internal/protocol"

// A receiver stores a copy only after the entry that prepares its transfer has committed. A copy that
// the committed log has not prepared is therefore divergent: it proves that every voter with that entry has lost it.

// ListUnpreparedCopies returns the indexes of the copies of documents that isSelected accepts, and that the retained entries show to be divergent.
// The result is proof only if the ledger reflects every entry that was committed before the copies were named.
func (l *Leader) ListUnpreparedCopies(copies []protocol.CopyRef, isSelected func(index int) bool) (indexes []int) {
	applied, firstIndex := l.GetLedger().GetApplied(), l.GetFirstRetainedIndex()
	isPrepared := map[protocol.Position]func(protocol.CopyRef) bool{}
	for index, ref := range copies {
		position := protocol.Position(ref.Transfer)
		if position.GetGeneration() != applied.GetGeneration() || position.GetIndex() < firstIndex || !isSelected(index) {
			continue
		}
		if isPrepared[position] == nil && position <= applied {
			isPrepared[position] = createPreparationTest(mustDecodeCommand(l.GetCommand(position.GetIndex())), position)
		}
		if position > applied || !isPrepared[position](ref) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// createPreparationTest returns a function that reports whether the entry at position may have prepared the copy of a document.
func createPreparationTest(entry *protocol.LogEntry, position protocol.Position) func(protocol.CopyRef) bool {
	objects := map[protocol.ObjectID]bool{}
	switch command := entry.Command.Message.(type) {
	case *protocol.PrepareStore:
		for index := range command.Items {
			objects[command.Items[index].Object] = true
		}
	case *protocol.PrepareDerivation:
		var rebuiltSlots protocol.SlotSet
		for _, plan := range command.Stripes {
			rebuiltSlots |= plan.RebuiltSlots
		}
		// The command names only the slot of each rebuilt document, which keeps its earlier version.
		return func(ref protocol.CopyRef) bool {
			return protocol.Position(ref.Version) < position && rebuiltSlots.HasSlot(ref.Object.GetSlot())
		}
	case *protocol.PrepareHandoff:
		for _, ref := range command.Copies {
			// The refused handoff of a divergent copy can take the position of that copy's own transfer.
			if protocol.Position(ref.Transfer) < position {
				objects[ref.Object] = true
			}
		}
	}
	return func(ref protocol.CopyRef) bool { return objects[ref.Object] }
}
