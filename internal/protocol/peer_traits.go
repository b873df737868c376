package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// MinWitnessUplink is the upload rate that a witness needs, in bytes per second. A witness sends about 4.5 kbit/s of heartbeats to each
// peer that it shares a group with. That peaks at about 260 kbit/s with 1,024 groups on 90 peers, and its logs need the rest.
const MinWitnessUplink = 400_000 / 8

// peerTraits are what a peer announces in the text of PeerRecord.SoftwareVersion, such as "0.2.0 format=1 slow_uplink".
// Fields of their own would not survive gossip, because a peer passes on only the fields that it knows.
// To add a trait, add a word: a decoder ignores those that it does not know.
type peerTraits struct {
	release       string        // It has no space, and is empty for a bootstrap peer that has never run.
	format        FormatVersion // The newest that the peer supports.
	hasSlowUplink bool
	hasLongUptime bool
	isStopping    bool
}

const (
	formatTrait     = "format"
	slowUplinkTrait = "slow_uplink"
	longUptimeTrait = "long_uptime"
	stoppingTrait   = "stopping"
)

// encodeText returns a PeerRecord.SoftwareVersion.
func (t peerTraits) encodeText() string {
	text := fmt.Sprintf("%s %s=%d", t.release, formatTrait, t.format)
	if t.hasSlowUplink {
		text += " " + slowUplinkTrait
	}
	if t.hasLongUptime {
		text += " " + longUptimeTrait
	}
	if t.isStopping {
		text += " " + stoppingTrait
	}
	return text
}

// getTraits decodes SoftwareVersion. A peer of FormatBase announces only its release.
func (r *PeerRecord) getTraits() peerTraits {
	release, words, _ := strings.Cut(r.SoftwareVersion, " ")
	traits := peerTraits{release: release}
	for word := range strings.SplitSeq(words, " ") {
		switch name, value, _ := strings.Cut(word, "="); name {
		case formatTrait:
			version, _ := strconv.ParseUint(value, 10, 8) // It is zero for a malformed number.
			traits.format = FormatVersion(version)
		case slowUplinkTrait:
			traits.hasSlowUplink = true
		case longUptimeTrait:
			traits.hasLongUptime = true
		case stoppingTrait:
			traits.isStopping = true
		}
	}
	return traits
}

// DescribeSoftware returns the PeerRecord.SoftwareVersion of a release that supports every version up to supported.
func DescribeSoftware(release string, supported FormatVersion) string {
	return peerTraits{release: release, format: supported}.encodeText()
}

// GetRelease returns the peer's release.
func (r *PeerRecord) GetRelease() string { return r.getTraits().release }

// GetSupportedFormat returns the newest version that the peer supported when it published the record.
func (r *PeerRecord) GetSupportedFormat() FormatVersion { return r.getTraits().format }

// HasSlowUplink reports whether the peer's upload limit or measured uplink is below MinWitnessUplink.
// Such a peer holds documents, and is a witness only for lack of others.
func (r *PeerRecord) HasSlowUplink() bool { return r.getTraits().hasSlowUplink }

// SetSlowUplink sets the result of HasSlowUplink.
func (r *PeerRecord) SetSlowUplink(isSlow bool) {
	r.updateTraits(func(traits *peerTraits) { traits.hasSlowUplink = isSlow })
}

// HasLongUptime reports whether the peer has measured that it is usually present.
func (r *PeerRecord) HasLongUptime() bool { return r.getTraits().hasLongUptime }

// SetLongUptime sets the result of HasLongUptime.
func (r *PeerRecord) SetLongUptime(isLong bool) {
	r.updateTraits(func(traits *peerTraits) { traits.hasLongUptime = isLong })
}

// IsStopping reports whether the peer's process has begun a planned stop. The record of its next start ends that.
func (r *PeerRecord) IsStopping() bool { return r.getTraits().isStopping }

// MarkStopping makes IsStopping true.
func (r *PeerRecord) MarkStopping() {
	r.updateTraits(func(traits *peerTraits) { traits.isStopping = true })
}

func (r *PeerRecord) updateTraits(update func(*peerTraits)) {
	traits := r.getTraits()
	update(&traits)
	r.SoftwareVersion = traits.encodeText()
}
