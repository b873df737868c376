package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"
)

// PeerID identifies the subject of a certificate: a peer or a client. Zero means none.
type PeerID uint64

// ParsePeerID parses the 16 hexadecimal digits that PeerID.String returns.
func ParsePeerID(text string) (PeerID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, fmt.Errorf("invalid ID %q: expected 16 hexadecimal digits", text)
	}
	return PeerID(value), nil
}

func (id PeerID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id PeerID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PeerID) UnmarshalText(text []byte) (err error) {
	*id, err = ParsePeerID(string(text))
	return err
}

// GroupID identifies a witness group. Values range from 0 to the group count minus 1.
type GroupID uint32

// ReplicaID is the Raft node ID of one copy of a group's log on one disk. It is never reused.
type ReplicaID uint64

// ObjectID is the keyed hash of an object's name.
type ObjectID [16]byte

// GetGroup returns the witness group that records the object.
func (id ObjectID) GetGroup(groupCount int) GroupID {
	return GroupID(uint64(binary.BigEndian.Uint32(id[:])) * uint64(groupCount) >> 32)
}

// IsLess reports whether id sorts before other in byte order.
func (id ObjectID) IsLess(other ObjectID) bool {
	high, otherHigh := binary.BigEndian.Uint64(id[:]), binary.BigEndian.Uint64(other[:])
	if high != otherHigh {
		return high < otherHigh
	}
	return binary.BigEndian.Uint64(id[8:]) < binary.BigEndian.Uint64(other[8:])
}

func (id ObjectID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ObjectID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ObjectID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("invalid object ID %q: expected 32 hexadecimal digits", text)
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Digest is the SHA-256 of an object's sealed bytes.
type Digest [32]byte

// RequestID identifies one store or delete across its retries.
type RequestID [16]byte

// Generation increases each time that a group is rebuilt after losing its majority.
type Generation uint32

// MaxGeneration is the highest generation that fits in a Position.
const MaxGeneration Generation = 1<<(64-positionIndexBits) - 1

// Position locates a committed entry in a group's log: the generation in the
// high bits and the Raft index in the low 40 bits. Positions are totally
// ordered within a group and never reused.
type Position uint64

const positionIndexBits = 40

// NewPosition returns the position of a Raft index in a generation.
func NewPosition(generation Generation, index uint64) Position {
	return Position(uint64(generation)<<positionIndexBits | index)
}

// GetGeneration returns the generation part of the position.
func (p Position) GetGeneration() Generation { return Generation(p >> positionIndexBits) }

// GetIndex returns the Raft index part of the position.
func (p Position) GetIndex() uint64 { return uint64(p) & (1<<positionIndexBits - 1) }

// TimelineID distinguishes the commands that two histories of a group have at one Position after a rollback.
// It is random for each leadership, and at most MaxTimelineID. Zero means unknown.
type TimelineID uint32

// MaxTimelineID is the highest value that fits in a label on the disk.
const MaxTimelineID TimelineID = 1<<20 - 1

// HistoryPoint identifies a committed command among all histories of a group.
type HistoryPoint struct {
	Position Position
	History  TimelineID
}

// TransferID is the Position of the entry that prepared a transfer.
type TransferID uint64

// Version is the TransferID of the store that created an object's contents.
// The versions of one object increase. Zero means that the object does not exist.
type Version uint64

// aliasBit is the highest bit of the index, which no log reaches.
const aliasBit = 1 << (positionIndexBits - 1)

// GetAlias returns the version under which a recovery keeps the content of l, if another content has its version.
// It is in the same generation, and depends only on the version and the digest.
func (l Label) GetAlias() Version {
	if l.Version.IsAlias() {
		return l.Version
	}
	return (l.Version ^ Version(binary.BigEndian.Uint64(l.Digest[:])%aliasBit)) | aliasBit
}

// IsAlias reports whether v is a result of Label.GetAlias.
func (v Version) IsAlias() bool { return v&aliasBit != 0 }

// Timestamp is a wall-clock time in Unix milliseconds. No safety decision depends on one.
type Timestamp int64

// NewTimestamp converts a time.Time.
func NewTimestamp(value time.Time) Timestamp { return Timestamp(value.UnixMilli()) }

// GetTime converts the timestamp to a time.Time in UTC.
func (t Timestamp) GetTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Sub returns t minus other.
func (t Timestamp) Sub(other Timestamp) time.Duration {
	return time.Duration(t-other) * time.Millisecond
}

// MaxDeleteSequenceLength bounds the request IDs that deletes derive from one key, so that a leader can examine all of them.
const MaxDeleteSequenceLength = 256

// DeriveNext returns the request ID that a keyed delete uses after id has failed.
func (id RequestID) DeriveNext() RequestID {
	digest := sha256.Sum256(id[:])
	return RequestID(digest[:len(id)])
}
