package ledger

import "custody/internal/protocol"

// An upload can outlast the outcomes that its group retains. But a request has no outcome while its transfer is pending,
// so the leader may advance the position in the token of a retry. That changes only the proposed entry, and not Apply.

// RenewToken returns token, or if its position precedes a discarded outcome,
// a token with the last position at which its request and keys are known to have been unapplied.
func (l *Ledger) RenewToken(token protocol.WriteToken) protocol.WriteToken {
	if token.Since >= max(l.outcomes.horizon, l.keys.horizon) {
		return token
	}
	if pending := l.findStore(token.Request); pending != nil && pending.isEveryKeyPending() {
		token.Since = l.applied
	} else if aborted := l.abortedStores.byRequest[token.Request]; aborted != nil {
		token.Since = max(token.Since, aborted.Position)
	}
	return token
}

// closeUncommittedTransfer closes a transfer that ends without an outcome.
func (l *Ledger) closeUncommittedTransfer(closed *transfer) {
	if l.closeTransfer(closed); closed.isStore() && closed.isEveryKeyPending() {
		l.abortedStores.recordOutcome(closed.Request, l.applied, &protocol.Outcome{})
	}
}

// isEveryKeyPending reports false if another request may have applied the key of an item.
func (t *transfer) isEveryKeyPending() bool {
	for index := range t.Items {
		if t.Items[index].Key != (protocol.RequestID{}) && t.Codes[index] != protocol.CodeOK {
			return false
		}
	}
	return true
}
