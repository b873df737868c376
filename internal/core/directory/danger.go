package directory

import "custody/internal/protocol"

// IsInDanger reports whether a peer evacuates because it has declared danger or is alerted.
func (t *Table) IsInDanger(id protocol.PeerID) bool {
	if t.IsEligible(id) {
		return false
	}
	record, _ := t.GetPeer(id)
	return record.State == protocol.PeerDanger || t.effects.isAlerted(id, record.Domain)
}
