package protocol

import "encoding/binary"

// readRegistrations uses kinds 205 to 214.
var readRegistrations = []registration{
	register[ReadReplica](205, allRoles),
	register[ReplicaReport](206, noRoles),
}

// MaxReplicaReadCount is the largest number of objects in one ReadReplica.
const MaxReplicaReadCount = 256

// ReadReplica asks one witness for its own state of some objects, or of none. It is never forwarded. The reply is ReplicaReport.
type ReadReplica struct {
	Objects []ObjectID
}

// ReplicaReport is one replica's part of a quorum read. By itself it proves nothing.
type ReplicaReport struct {
	Replica ReplicaID
	Applied Position
	Voters  []ReplicaID    // Of the configuration at Applied.
	Objects []ObjectReport // One per requested object.
}

// ObjectReport is the state of one object at ReplicaReport.Applied.
type ObjectReport struct {
	Location Location
	Refusal  Error // Replaces Location if it has CodeNotFound or CodeUnrecovered.
	// LastConflict is the last unapplied entry in the replica's log that may change the record or the configuration, or zero.
	LastConflict Position
}

// CopyTag tells a copy from most others on its holder. It changes with each handoff, and cannot be derived from a name.
type CopyTag uint32

// GetTag returns the tag of the labelled copy. It is never 0, which stands for an unknown tag.
func (l *Label) GetTag() CopyTag {
	const goldenRatio = 0x9e3779b97f4a7c15
	return max(1, CopyTag((binary.BigEndian.Uint64(l.Digest[:])^uint64(l.Transfer))*(binary.BigEndian.Uint64(l.Digest[8:])^goldenRatio)>>32))
}

// ReadAnnouncement is the part of a ReadRequest that travels in the ClientHello of a new connection:
// 2 bytes of the group, the CopyTag, and 6 random bytes that no other request has. The zero value announces nothing.
type ReadAnnouncement [12]byte

const _ = uint16(MaxGroupCount - 1) // It fails to compile unless every group fits in 2 bytes.

// NewReadAnnouncement uses the low 48 bits of nonce.
func NewReadAnnouncement(group GroupID, tag CopyTag, nonce uint64) (announcement ReadAnnouncement) {
	binary.BigEndian.PutUint64(announcement[4:], nonce)
	binary.BigEndian.PutUint16(announcement[:], uint16(group))
	binary.BigEndian.PutUint32(announcement[2:], uint32(tag))
	return announcement
}

// GetCopy returns the group and the tag of the announced copy.
func (a ReadAnnouncement) GetCopy() (GroupID, CopyTag) {
	return GroupID(binary.BigEndian.Uint16(a[:])), CopyTag(binary.BigEndian.Uint32(a[2:]))
}

// IsUnanswered reports whether the response says only that its witness could not answer.
func (r *GroupResponse) IsUnanswered() bool {
	failure, isError := r.Body.Message.(*Error)
	return isError && (failure.Code == CodeNoMajority || failure.Code == CodeNotWitness)
}
