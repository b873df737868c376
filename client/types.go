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
	// Damage is CodeOK, or the reason why the document can be neither read nor decoded: CodeMissing, CodeCorrupt,
	// CodeHolderRevoked, CodeUnrecovered, or CodeHolderUnreachable if the holder has not confirmed its copy.
	Damage Code
	// CopyDamage is the Damage that the document would have without parity, if reads decode it. It is otherwise CodeOK.
	CopyDamage Code
	// IsProtected means that parity lets this version outlive its holder.
	IsProtected bool
	// UnreadableRanges is empty unless Damage concerns only some chunks of a large document. Holder is that of its manifest.
	UnreadableRanges []ByteRange

	rangeErr error // Has the cause of UnreadableRanges.
	// hasMalformedAttributes makes Damage final: every copy and stripe has the same attributes.
	hasMalformedAttributes bool
	isDecodable            bool // The group knows of enough shards. Their holders have not been asked.
	// mayBecomeDecodable is that of protocol.ObjectStripes, if a CopyChecker has asked.
	mayBecomeDecodable bool
}

// CodeHolderRevoked is the Damage of a document whose holder was revoked or has left.
const CodeHolderRevoked = protocol.CodeHolderRevoked

// IsLoss reports whether code means that a document cannot be read, and that waiting does not help.
func IsLoss(code Code) bool {
	return code == CodeMissing || code == CodeCorrupt || code == CodeHolderRevoked
}

// CheckDamage returns an error whose code is Damage, or nil if that is CodeOK.
func (r Record) CheckDamage() error { return wrapError("check", r.Name, r.describeDamage()) }

func (r Record) describeDamage() error {
	if r.rangeErr != nil {
		return r.rangeErr
	}
	if r.hasMalformedAttributes {
		return protocol.NewError(r.Damage, "the attributes of the document are malformed: store it again, or remove it")
	}
	var format string
	switch r.Damage {
	case CodeOK:
		return nil
	case CodeMissing:
		format = "the %[2]s is lost: holder %[1]s does not have its copy"
	case CodeCorrupt:
		format = "the %[2]s is lost: the copy on holder %[1]s is corrupt"
	case CodeHolderRevoked:
		format = "the %[2]s is lost: holder %[1]s is revoked"
	case CodeUnrecovered:
		format = "the group was rebuilt and has not confirmed the copy on holder %[1]s"
	default:
		format = "holder %[1]s has not confirmed its copy"
	}
	if (r.IsProtected || r.mayBecomeDecodable) && r.Damage != CodeUnrecovered {
		format += ", and too few shards of its stripe are available to decode it"
	}
	return protocol.NewError(r.Damage, format, r.Holder, r.ObjectID.GetKind())
}

// markDecodable records that Damage concerns only the copy.
func (r *Record) markDecodable() { r.Damage, r.CopyDamage = CodeOK, r.Damage }

func (r Record) getCopyRef() protocol.CopyRef {
	return protocol.CopyRef{Object: r.ObjectID, Transfer: r.TransferID, Version: r.Version}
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

// RequireRecordedVersion is like RequireVersion, and also holds for an unrecovered version of which no peer has a copy or a successor.
func RequireRecordedVersion(version Version) Precondition {
	return Precondition{protocol.Precondition{Condition: protocol.ConditionRecorded, Version: version}}
}

// RequireAbsence returns the precondition that the name does not exist.
func RequireAbsence() Precondition { return RequireVersion(0) }
