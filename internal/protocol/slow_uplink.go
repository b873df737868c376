package protocol

import "strings"

// MinWitnessUplink is the upload rate that a witness needs, in bytes per second. A witness sends about 4.5 kbit/s of heartbeats to each
// peer that it shares a group with. That peaks at about 260 kbit/s with 1,024 groups on 90 peers, and its logs need the rest.
const MinWitnessUplink = 400_000 / 8

// slowUplinkSuffix ends PeerRecord.SoftwareVersion. A field of its own would not survive gossip through a peer of FormatBase.
const slowUplinkSuffix = " slow-uplink"

// HasSlowUplink reports whether the peer's upload limit or measured uplink is below MinWitnessUplink.
// Such a peer holds documents, and is a witness only for lack of others.
func (r *PeerRecord) HasSlowUplink() bool {
	return strings.HasSuffix(r.SoftwareVersion, slowUplinkSuffix)
}

// SetSlowUplink sets the result of HasSlowUplink.
func (r *PeerRecord) SetSlowUplink(isSlow bool) {
	r.SoftwareVersion = strings.TrimSuffix(r.SoftwareVersion, slowUplinkSuffix)
	if isSlow {
		r.SoftwareVersion += slowUplinkSuffix
	}
}
