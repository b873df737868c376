package protocol

import "time"

// Purpose is the reason for a transfer.
type Purpose uint8

// The purposes of a transfer.
const (
	PurposeRotation Purpose = iota
	PurposeEvacuation
	PurposeStore
	PurposeBacklog    // A rotation that is late by more than half an epoch.
	PurposeSalvage    // From a revoked peer, or a rescue that no other peer accepts. Its receiver may be a witness of the group.
	PurposeDerivation // The receiver computes the objects from the other shards of their stripes. Only the leader offers it.
)

// Offer asks a peer to reserve capacity for a handoff. The reply is LoadReport or an Error.
// With PurposeStore it comes from the leader and reserves no capacity.
type Offer struct {
	Group       GroupID
	Purpose     Purpose
	ObjectCount int
	ByteCount   int64
	// LoadLimit makes the peer refuse if it would then hold more objects. Zero means no limit.
	LoadLimit int
	// IsAssigned tells the candidate that the leader has chosen it for a store, which it then counts in its load.
	IsAssigned bool
	ShareLimit ShareLimit
	// SenderLatency is the typical time of the replies that the sender gets, or zero.
	SenderLatency time.Duration
	// ChecksGroup makes the peer accept only once the group's leader has answered it.
	ChecksGroup bool
	// IsWithdrawn ends the reservation of an accepted offer for ByteCount bytes. ObjectCount is then zero.
	IsWithdrawn   bool
	FairByteCount int64 // Unused.
	// Kind is that of the offered objects. A derivation has KindDocument if it rebuilds one, or if a write awaits it.
	Kind ObjectKind
	// IsRepair marks a derivation for stripes that exist, and IsUrgent one that cannot wait until the uplink has capacity, such as that of a recent store.
	IsRepair, IsUrgent bool
	Collection         CollectionID // As in BatchClass.
	// IsAwaited marks a derivation for which a single write or delete waits. It queues behind no other kind of derivation.
	IsAwaited bool
}

// GetClass returns the class of the offered objects, without their slots.
func (o *Offer) GetClass() BatchClass { return BatchClass{Kind: o.Kind, Collection: o.Collection} }

// ShareLimit makes a peer decline an Offer after which it would exceed either field. Zero means no limit.
type ShareLimit struct {
	ByteCount      int64
	UploadDuration time.Duration // Of all its copies, at LoadReport.Uplink.
}

// LoadReport answers an Offer for which the peer is eligible and has space. It does not count the offered objects.
type LoadReport struct {
	ObjectCount int   // The documents that the peer holds or expects.
	ByteCount   int64 // The bytes that it sends in one epoch: those documents, and ParityLoad.
	Uplink      int64 // Bytes per second, or zero if no limit is known.
	IsDeclined  bool  // The offer has a ShareLimit, and the peer exceeds it or has no capacity on its link. Nothing is reserved.
	IsBehind    bool  // Its own handoffs are late, or its downlink is full.
	Storage     int64 // The bytes that it holds or has space for.
	// IsFull accompanies IsDeclined if the peer has no storage for the transfer, so it also refuses an offer without a ShareLimit.
	IsFull bool
	// ParityByteCount is the parity that the peer holds or expects, and ParityLoad the part of it that moves in one epoch.
	ParityByteCount, ParityLoad int64
	RestingByteCount            int64 // As in HolderLoad. ByteCount omits it.
}

// GetStorageReport returns a report whose ByteCount is the storage that new objects of a kind compete with.
// Parity yields its space to documents, so it counts only against other parity.
func (r LoadReport) GetStorageReport(kind ObjectKind) LoadReport {
	report := LoadReport{ByteCount: r.ByteCount - r.ParityLoad + r.RestingByteCount, Storage: r.Storage}
	if kind == KindParity {
		report.ByteCount += r.ParityByteCount
	}
	return report
}

// Recheck tells a holder that some of its copies in a group may be obsolete.
// It is a hint that makes the holder ask the group; it never causes a wipe itself.
// The reply is Done if the holder has none of the copies, and otherwise CodeOverloaded.
type Recheck struct {
	Group  GroupID
	Copies []CopyRef
	// ChecksAll makes the holder ask about all its copies of the group, because the leader no longer lists some obsolete ones.
	ChecksAll bool
	// ForwardTo is zero, or a holder that the leader cannot reach. A follower sends it the notice, and expects no reply.
	ForwardTo PeerID
}

// CopyNotification lists copies that the group records on a holder, which reports those that it lacks.
// The reply is Done.
type CopyNotification struct {
	Group  GroupID
	Copies []CopyRef
	// IsOverdue makes the holder hand the copies off at once, whatever its own clock says.
	IsOverdue bool
	// RequestsVerification makes the reply an error unless the holder has just read the copies from its device. Copies is then no complete list.
	RequestsVerification bool
}

// StreamHeader opens a transfer on a data connection. The objects follow in label order.
// The receiver's final reply is the Outcome of its Commit, or an Error.
type StreamHeader struct {
	Group    GroupID
	Transfer TransferID
	Purpose  Purpose
	Labels   []Label // Each has the header's Transfer.
	Leader   PeerID  // The group's leader as the sender knows it, or zero. It is only a hint.
	// PaddingSize, if positive, replaces the transfer by one body of that size, which the receiver discards.
	PaddingSize int64
	// MayDecline tells that the client of a store has time to try another receiver.
	MayDecline bool
	// AcceptsProgressReports tells that the sender can read progress frames before the reply.
	AcceptsProgressReports bool
}

// ReadRequest opens a read on a data connection. The reply is ReadHeader, or an Error.
type ReadRequest struct {
	Object ObjectID
	Offset int64 // Within the sealed object; clamped to its size.
	Length int64 // Negative means to the end; clamped likewise.
	// Announcement is new for each request, and also travels in the ClientHello if the request needs a new connection.
	Announcement ReadAnnouncement
	// KeptVersion, if not zero, selects a version that a recovery has kept. Only an administrator may set it.
	KeptVersion Version
}

// ReadHeader answers a ReadRequest with the majority-confirmed location.
// If the answering peer is the holder, Length bytes of the object follow.
type ReadHeader struct {
	Location Location
	Size     int64
	Length   int64
	// RemainingHoldDuration is how long the holder expects to keep the copy. It limits how long the client caches the holder.
	RemainingHoldDuration time.Duration
}

// ReadBatchRequest opens the reads of several objects on a data connection, so that they share
// a quorum read. Each object gets, in order, the reply of a ReadRequest for its first Length bytes.
type ReadBatchRequest struct {
	Objects []ObjectID // At most MaxReadBatchCount.
	Length  int64
}

// ProbeTransfer asks a receiver about a pending transfer. The reply is Done if
// the receiver is storing it, and otherwise CodeMissing.
type ProbeTransfer struct {
	Group    GroupID
	Transfer TransferID
	// DiskTimeout, unless zero, makes the reply CodeOverloaded if a derivation has waited longer for one disk operation.
	// The encoder adds as much again for each MaxBatchSize of its outputs.
	DiskTimeout time.Duration
}
