package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// A key makes one store item idempotent in whichever request it travels.
// A key has at most one pending item, and none once it has been applied.

// findEarlierVersions returns the value of Prepared.EarlierVersions. It refuses
// a request that is old enough for one of its keys to have been applied and discarded.
func (l *Ledger) findEarlierVersions(command *protocol.PrepareStore) (versions []protocol.Version, refusal *protocol.Error) {
	earlier := l.findStore(command.Token.Request)
	for index := range command.Items {
		key := command.Items[index].Key
		// A pending key was not applied, however many keys the group has discarded since.
		if key == (protocol.RequestID{}) || earlier.hasPendingKey(index, key) || l.isKeyUndecided(key) {
			continue
		}
		switch reply := l.keys.findReply(protocol.WriteToken{Request: key, Since: command.Token.Since}).(type) {
		case *protocol.Error:
			return nil, reply
		case *protocol.Outcome:
			if versions == nil {
				versions = make([]protocol.Version, len(command.Items))
			}
			versions[index] = protocol.Version(reply.Transfer)
		}
	}
	return versions, nil
}

// isKeyUndecided reports whether a lost majority may have applied key.
func (l *Ledger) isKeyUndecided(key protocol.RequestID) bool {
	recorded := l.keys.byRequest[key]
	return recorded != nil && isUndecidedOutcome(&recorded.Outcome)
}

// hasPendingKey reports whether the item at index of the transfer, which may be nil, is pending and has key.
func (t *transfer) hasPendingKey(index int, key protocol.RequestID) bool {
	return t != nil && index < len(t.Items) && t.Items[index].Key == key && t.Codes[index] == protocol.CodeOK
}

// cancelPendingKeys removes from the pending stores each item that has the key of one of items.
func (l *Ledger) cancelPendingKeys(items []protocol.StoreItem) {
	keys := map[protocol.RequestID]bool{}
	for index := range items {
		if key := items[index].Key; key != (protocol.RequestID{}) {
			keys[key] = true
		}
	}
	if len(keys) == 0 {
		return
	}
	for _, pending := range slices.Clone(l.transfers) {
		for index := range pending.Items {
			if pending.Codes[index] == protocol.CodeOK && keys[pending.Items[index].Key] {
				l.cancelObject(pending, index)
			}
		}
	}
}

// recordKey retains the key of an applied item, if it has one.
func (l *Ledger) recordKey(item *protocol.StoreItem, transfer protocol.TransferID) {
	if item.Key != (protocol.RequestID{}) {
		l.keys.recordOutcome(item.Key, l.applied, &protocol.Outcome{Transfer: transfer})
	}
}
