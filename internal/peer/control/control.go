// Package control is the local channel between a running peer and the volunteer's commands.
//
// It is a Unix domain socket in the data directory, which Windows 10 also supports, or in a private directory
// if the file system has no sockets. Access to the directory is the only authorization.
// A connection carries one JSON request and one JSON response.
package control

import (
	"time"

	"custody/internal/base/units"
	"custody/internal/protocol"
)

const formatVersion = 1

// Request asks for a Report. The peer first applies the state that is recorded in its data directory.
type Request struct {
	// CheckReachability makes the peer ask others to connect to it.
	CheckReachability bool
	// ClearDamage lets the peer accept transfers again.
	ClearDamage bool
	// DiscardDamaged makes the peer erase its damaged labels, and those of DiscardedCopies that are still damaged.
	DiscardDamaged  bool
	DiscardedCopies []protocol.CopyRef
}

// Report describes a running peer.
type Report struct {
	// Pause, if not empty, tells why and how long the peer waits for the volunteer's limits. Only these three fields are set then.
	Pause    string
	Traffic  Traffic
	PagePort uint16 // The loopback port of the volunteer's page, or zero if the peer serves none.

	Status             protocol.PeerStatus
	IsAlerted          bool // The administrator has put the peer in danger.
	IsDraining         bool // By an order of the administrator.
	IsRevoked          bool
	IsPausing          bool // The peer hands off before a pause.
	IsOutdated         bool // The archive's target format is newer than this release.
	IsStateUnconfirmed bool // Too few other peers have acknowledged the state of Status.Record.
	HasWitnessLog      bool
	OtherPeerCount     int // Eligible peers other than this one.
	Damaged            []DamagedCopy
	DamagedLabelCount  int
	HasUnlabelledBytes bool          // The disk has no copy, but bytes whose labels may have been misread.
	HasZeroedLabels    bool          // Labels read as zeros or as outdated, so a recovery waits for this peer.
	WriteError         string        // Of the last wipe, write of the witness log or removal of addresses, or empty.
	HasSegmentLimit    bool          // The peer has detected an MTU black hole.
	Observations       []Observation // Only with CheckReachability.
}

// Traffic describes the current month.
type Traffic struct {
	Used      units.Size
	Limit     units.Size // Zero without a monthly limit.
	LoadLimit units.Size // The most that the peer may hold with the remainder of Limit.
}

// DamagedCopy is a copy that cannot be handed off.
type DamagedCopy struct {
	Copy   protocol.CopyRef
	Damage protocol.Code // CodeMissing or CodeCorrupt.
	// AwaitsRebuild means that the group can decode the document. The peer wipes the copy after the rebuild.
	AwaitsRebuild bool
}

// Observation is what one other peer reports about this one.
type Observation struct {
	Host        string        // This peer's IP address as the other sees it.
	DialError   string        // Empty if the other could connect to this peer.
	ClockOffset time.Duration // This peer's clock minus the other's.
}

type requestFrame struct {
	Version int
	Request Request
}

type responseFrame struct {
	Error  string
	Report Report
}
