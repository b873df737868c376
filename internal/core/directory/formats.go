package directory

import "custody/internal/protocol"

// GetTargetFormat returns the highest version of any protocol.OrderFormat. Groups rise to it, and a peer below it is not eligible.
func (t *Table) GetTargetFormat() protocol.FormatVersion { return t.effects.targetFormat }

// GetSupportedFormat returns the version in a peer's record, or protocol.FormatBase if the record is unknown or expired.
func (t *Table) GetSupportedFormat(id protocol.PeerID) protocol.FormatVersion {
	record, _ := t.GetPeer(id)
	return record.GetSupportedFormat()
}

// HasSlowUplink reports whether a peer's record says that its uplink cannot carry the traffic of a witness.
func (t *Table) HasSlowUplink(id protocol.PeerID) bool {
	record, _ := t.GetPeer(id)
	return record.HasSlowUplink()
}
