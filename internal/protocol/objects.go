package protocol

import "encoding/binary"

// SealedName is an object name whose path segments were encrypted one by one.
// Each segment is preceded by its length as a big-endian uint16, so the sealed
// name of a directory is a byte prefix of the sealed names below it.
type SealedName []byte

// AppendSegment returns the name extended by one encrypted segment.
func (n SealedName) AppendSegment(segment []byte) SealedName {
	return append(binary.BigEndian.AppendUint16(n, uint16(len(segment))), segment...)
}

// CutSegment splits off the first encrypted segment. found is false if the name is empty or malformed.
func (n SealedName) CutSegment() (segment []byte, rest SealedName, found bool) {
	if len(n) < 2 {
		return nil, nil, false
	}
	end := 2 + int(binary.BigEndian.Uint16(n))
	if end > len(n) {
		return nil, nil, false
	}
	return n[2:end], n[end:], true
}

// CopyRef names one physical copy within a group. Object and Transfer identify the copy.
type CopyRef struct {
	Object   ObjectID
	Transfer TransferID // The transfer that created the copy.
	Version  Version
}

// Label describes one copy. The holder stores it beside the bytes.
type Label struct {
	Object   ObjectID
	Transfer TransferID
	Version  Version
	Size     int64 // Length of the sealed object in bytes.
	Digest   Digest
}

// GetRef returns the reference to the labelled copy.
func (l Label) GetRef() CopyRef {
	return CopyRef{Object: l.Object, Transfer: l.Transfer, Version: l.Version}
}

// EpochRecord is one custody epoch of an object.
type EpochRecord struct {
	Holder      PeerID
	CommittedAt Timestamp
}

// EpochsPerGeneration separates the epochs of two generations, because a recovery does not know the last epoch of the lost one.
const EpochsPerGeneration = 1_000_000_000

// HistoryLength is the number of epochs that a Record retains.
const HistoryLength = 4

// Record is the custody record of one object.
type Record struct {
	Label      Label      // The current copy.
	Name       SealedName // Empty for an object that recovery adopted and has not yet described.
	Attributes []byte     // Sealed listing attributes.
	Epoch      uint64
	// History[i] describes epoch Epoch-i, so History[0] names the current holder. Unused elements are zero.
	// An element from before the first epoch of a generation had another number, which is not recorded.
	History   [HistoryLength]EpochRecord
	HeldSince Timestamp // The last change of holder.
	Damage    Code      // CodeOK, CodeMissing, CodeCorrupt or CodeUnrecovered.
	// The following fields are set only in the replies to GetRecord, GetStripes and ListRecords.
	IsProtected bool // The version has ProtectionComplete.
	IsDecodable bool // A stripe has enough other shards that are not known to be unavailable.
}

// GetHolder returns the recognized holder.
func (r *Record) GetHolder() PeerID { return r.History[0].Holder }

// Condition selects the test that a Precondition applies.
type Condition uint8

// The conditions of a store or delete.
const (
	ConditionNone     Condition = iota // Always holds.
	ConditionVersion                   // The current version equals Precondition.Version; 0 means absent.
	ConditionDeposit                   // The object is absent, or else the code is CodeDenied. The ledger imposes it on a depositor.
	ConditionRecorded                  // Like ConditionVersion, and an unrecovered record counts once the recovery has asked every peer.
)

// Precondition guards a store or delete.
type Precondition struct {
	Condition Condition
	Version   Version
}

// WriteToken makes a store or delete idempotent.
type WriteToken struct {
	Request RequestID
	// Since is a position that the group had applied before the request could first take effect.
	// If the group has discarded an outcome later than Since, it answers CodeOutcomeUnknown.
	Since Position
}
