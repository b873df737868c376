package client

import (
	"time"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

type (
	// ObjectID is the keyed hash of a name.
	ObjectID = protocol.ObjectID
	// PeerID identifies a peer. Zero means none.
	PeerID = protocol.PeerID
	// GroupID identifies a witness group. Values range from 0 to the group count minus 1.
	GroupID = protocol.GroupID
	// TransferID identifies, within a group, the transfer that created a copy.
	TransferID = protocol.TransferID
	// Version identifies the contents of a document. The versions of one name increase. Zero means absent.
	Version = protocol.Version
	// Attributes describes one version of a document. It has the fields Size, MD5, Fingerprint,
	// ModifiedAt, CustomETag, ContentType, Metadata and Checksums, and the method GetETag.
	Attributes = sealing.Attributes
)

// ParsePeerID parses the 16 hexadecimal digits that PeerID.String returns.
func ParsePeerID(text string) (PeerID, error) { return protocol.ParsePeerID(text) }

// Info describes one version of a document.
type Info struct {
	Name     string
	ObjectID ObjectID
	Version  Version
	Attributes
}

// Record is the Info and the custody state of a document.
type Record struct {
	Info
	Group      GroupID
	Epoch      uint64
	Holder     PeerID
	TransferID TransferID
	HeldSince  time.Time // The last change of holder.
	Damage     Code      // CodeOK, CodeMissing, CodeCorrupt or CodeUnrecovered.
}

// Tenure is one custody epoch of a document.
type Tenure struct {
	Epoch       uint64
	Holder      PeerID
	CommittedAt time.Time
}

// Precondition guards a write. The zero value always holds.
type Precondition struct {
	value protocol.Precondition
}

// RequireVersion returns the precondition that the current version is version. Zero means absent.
func RequireVersion(version Version) Precondition {
	return Precondition{protocol.Precondition{Condition: protocol.ConditionVersion, Version: version}}
}

// RequireAbsence returns the precondition that the name does not exist.
func RequireAbsence() Precondition { return RequireVersion(0) }
