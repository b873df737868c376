package protocol

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"
)

// GroupRequest asks a witness group to execute a Command or a query.
// A follower forwards it to the leader once. The reply is GroupResponse.
type GroupRequest struct {
	Group GroupID
	// Origin is the original caller. Only a witness of the group may set it, when it forwards, or any peer for a revoked one.
	Origin Caller
	Body   Operation
	// Timeout is how long the caller will wait for the reply, or zero if it does not say.
	Timeout time.Duration
	// KnownRoute is the position of the caller's route. A client gets the addresses of a newer one's members.
	KnownRoute Position
	// MayProxy lets a peer that is no witness pass a Locate on to the group.
	MayProxy bool
	// AwaitsLeader asks a witness without a leader to delay its refusal until it knows one, so that the caller need not poll.
	AwaitsLeader bool
	// IsVersioned is false only in a decoded request of FormatBase. A peer that passes on such a request of a client sets IsForBaseClient.
	IsVersioned     AlwaysTrue
	IsForBaseClient bool
}

// IsFromBaseClient reports whether a request that was decoded from sender originates from a client of FormatBase.
func (r *GroupRequest) IsFromBaseClient(sender Caller) bool {
	return r.IsForBaseClient || !bool(r.IsVersioned) && sender.Role != RolePeer
}

// GroupResponse is the reply to GroupRequest. Body may be an Error.
type GroupResponse struct {
	Leader  PeerID   // Zero if unknown.
	Applied Position // The position that the answering replica has applied.
	Route   GroupConfig
	Body    Operation
	// Contacts tells a client without the directory how to reach the peers that the response names.
	Contacts []PeerRecord
	// IsIsolated means that a witness which handled the request is not connected, as in View, and so may have missed a recovery or its own replacement.
	IsIsolated bool
	// CollectionCount is the number of names that the replica reserves. A client that knows fewer may have derived an object ID with the wrong keys.
	CollectionCount int
}

// Locate returns an object's Location from the state of one witness, which may be stale. It never proves absence.
type Locate struct {
	Object ObjectID
	// DelayStores asks the leader to delay store commits of the object until a request
	// with ReleaseStores, for at most 2 s, so that reads of a hot key do not starve.
	DelayStores   bool
	ReleaseStores bool
}

// NeedsLeader reports whether a follower must forward the request.
func (l *Locate) NeedsLeader() bool { return l.DelayStores || l.ReleaseStores }

// ConfirmRead returns an object's Location after a ReadIndex round that began after the request arrived.
type ConfirmRead struct {
	Object      ObjectID
	KeptVersion Version // As in ReadRequest.
}

// Location names the current copy of an object. Holder is zero if Locate found no record.
type Location struct {
	Holder PeerID
	Copy   CopyRef
	// The following fields replace those of the GroupResponse when a holder passes the Location to a reader.
	Generation Generation
	Contacts   []PeerRecord
	IsIsolated bool

	Tag    CopyTag
	Damage Code // As in Record.
	// The following fields are hints in the reply to Locate. A witness that lacks a leader names no holder.
	IsHolderAbsent bool
	LacksLeader    bool
	// RoutePosition is that of the route with which a holder confirmed the Location, or zero if it is unknown.
	RoutePosition Position
	// IsStriped means that the version is in a stripe, and so that its group knows GetStripes.
	IsStriped bool
	// StripeHints, which have no keys, let a reader request columns while GetStripes confirms them.
	// Only the reply to the Locate of a reader has them, and only if the recorded copy is unavailable.
	StripeHints []StripeLayout
}

// GetRecord returns an object's Record after a ReadIndex round.
type GetRecord struct {
	Object ObjectID
}

// ListRecords returns a RecordPage in object ID order after a ReadIndex round.
type ListRecords struct {
	Prefix SealedName // Zero or more whole segments.
	// Shallow replaces records more than one segment below Prefix by their directory.
	Shallow bool
	Holder  PeerID   // If not zero, only the records match that have a copy or a chunk on it. IsDecodable then describes those.
	Start   ObjectID // The first ID to consider.
	// OmitDetails clears Name and Attributes in the reply. Damage then describes only the recorded copy,
	// and not whether a kept copy makes the group refuse its reads.
	OmitDetails bool
	// ListsKept selects the versions that a recovery has kept instead of the recorded ones. Only Start applies to them.
	ListsKept bool
	// MaxHoldDuration, if positive, asks for RecordPage.OverdueIndexes.
	MaxHoldDuration time.Duration
	// IncludesParity also lists the parity objects, unless Prefix is set.
	IncludesParity bool
	// ExcludedHolders applies to Record.IsDecodable and Record.IsProtected as GetGroupStatus.ExcludedHolders does to the counts.
	ExcludedHolders []PeerID
	// Subdirectories, unless empty, selects the records below those directories in Prefix. It is sorted, and has at most MaxSubdirectoryCount elements.
	// The caller must filter the reply, because hashes collide and a leader of FormatBase ignores the field.
	Subdirectories []SegmentHash
	// MaxRecordCount, if positive, ends a page once it has that many Records.
	MaxRecordCount int
	// ListsUnreadable selects the documents that can be neither read nor decoded without ExcludedHolders and the absent and retired peers. Only Start and Scope also apply.
	ListsUnreadable bool
	// Scope selects the objects of some collections. The leader replaces it by the caller's, if that has one.
	Scope Scope
	// ListsDependent narrows ListsUnreadable to the documents that the loss of ExcludedHolders would make unreadable, for now or for good.
	ListsDependent bool
}

// MaxSubdirectoryCount is the largest length of ListRecords.Subdirectories.
const MaxSubdirectoryCount = 1024

// SegmentHash stands for a directory in 4 bytes. A sealed segment depends on its whole path, so the last one suffices.
type SegmentHash uint32

// HashSegment returns the hash of one segment of a SealedName.
func HashSegment(segment []byte) SegmentHash {
	return SegmentHash(crc32.Checksum(segment, castagnoliTable))
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// HashLastSegment returns the hash of the directory with this name.
func (n SealedName) HashLastSegment() SegmentHash {
	segment, rest, _ := n.CutSegment()
	for len(rest) > 0 {
		segment, rest, _ = rest.CutSegment()
	}
	return HashSegment(segment)
}

// NewMajorityProbe returns the cheapest query that needs a witness majority: a listing from the highest object ID.
func NewMajorityProbe() *ListRecords {
	return &ListRecords{Start: ObjectID(bytes.Repeat([]byte{0xff}, len(ObjectID{}))), OmitDetails: true}
}

// RecordPage is one page of a listing.
type RecordPage struct {
	Records     []Record
	Directories []SealedName // Distinct within the page.
	HasMore     bool
	Next        ObjectID // Start of the next page.
	// Incomplete is set if the group may lack records. A record without a name matches every Prefix.
	Incomplete bool
	// KeptObjectCount, unless zero, is the only cause of Incomplete: the objects whose latest version may be the kept or disputed copy of a lost store.
	KeptObjectCount int
	// OverdueIndexes are those of the Records that the replica has known with one holder for longer than MaxHoldDuration. Sorted.
	OverdueIndexes []int
	// DocumentCounts has the documents below each of Directories, among the IDs of this page. A leader of FormatBase sends none.
	DocumentCounts []int
	// RecoverableIndexes are those of the Records of ListsUnreadable that could be decoded if every peer returned that is not retired. Sorted.
	RecoverableIndexes []int
}

// IsRecovering reports whether the page is incomplete because the recovery of its group is still running.
func (p *RecordPage) IsRecovering() bool { return p.Incomplete && p.KeptObjectCount == 0 }

// CheckCopies asks for the CopyStatuses on copies that the caller has.
type CheckCopies struct {
	Copies []CopyRef
	// AwaitedTransfer, if not zero, delays the reply while that transfer is pending, for at most 1 s.
	AwaitedTransfer      TransferID
	RequestsNotification bool // Only for base_format.go.
	ChecksUnservedCopies bool // Only for base_format.go.
	Digests              CopyDigests
	// CommittedIndexes are those of the copies that the group has called current. A holder may omit those that it is sending. Sorted.
	CommittedIndexes []int
	ForeignIndexes   []int            // Unused.
	ChecksSpares     bool             // Only for base_format.go.
	Origins          []TransferOrigin // At most one for each transfer of Copies.
	// ConfirmsCurrent makes CopyStatusCurrent need a majority, because that answer ends the holder's checks until its next sweep.
	ConfirmsCurrent bool
	// FailedIndexes are those of the copies whose keys the holder has failed to write, and for which it has therefore sent no Commit. Sorted.
	FailedIndexes []int
}

// TransferOrigin names a command that the group must have applied to evaluate the copies of Transfer:
// the one that prepared it, or a later one at which the holder has seen them recorded.
type TransferOrigin struct {
	Transfer TransferID
	Command  HistoryPoint
	// TransferHistory is that of the command that prepared Transfer, if Command is a later one.
	TransferHistory TimelineID
	// RefusedObjects are those that the Commit of a store has refused, while the holder still has their copies.
	RefusedObjects []ObjectID
}

// GetVersionOrigin returns the earliest command of o that follows the commit of the version of ref, if it has one.
// The preparation of a handoff does, whereas its Commit may also follow the end of that version.
// A version that its store's Commit has refused was never acknowledged, so the preparation suffices for it too.
func (o TransferOrigin) GetVersionOrigin(ref CopyRef) HistoryPoint {
	if o.TransferHistory != 0 && (Position(ref.Version) < Position(o.Transfer) || slices.Contains(o.RefusedObjects, ref.Object)) {
		return HistoryPoint{Position: Position(o.Transfer), History: o.TransferHistory}
	}
	return o.Command
}

// CopyDigests is empty, or has the digest of each copy of a request, which is zero if its label is lost.
// A holder sends them if a version may precede a recovery, because two histories may have used that version for different contents.
type CopyDigests []Digest

// FindDigest returns the digest of the copy at index, if the holder has sent one.
func (d CopyDigests) FindDigest(index int) (digest Digest, isKnown bool) {
	if index < len(d) {
		digest = d[index]
	}
	return digest, digest != Digest{}
}

// CopyStatus is the status of one copy in a committed state of the ledger.
type CopyStatus uint8

// The copy statuses. Only CopyStatusObsolete permits a wipe; such a copy never becomes current within its generation.
const (
	CopyStatusUnknown  CopyStatus = iota // The state has not reached the transfer, or recovery has not decided.
	CopyStatusPending                    // The transfer that created the copy may still commit.
	CopyStatusCurrent                    // The copy is the recognized one.
	CopyStatusLeaving                    // The copy is the recognized one, and a handoff of it is pending.
	CopyStatusObsolete                   // The copy is not current, can never become current, and is not needed for a rescue.
	// CopyStatusSpare means that the copy has the record's version, and that the recognized copy is damaged, or was
	// adopted and is not yet verified. The holder rescues it at once.
	CopyStatusSpare
	// CopyStatusUnadopted means that the copy has the version of an unrecovered record, and that the running recovery
	// can still adopt it. The holder rescues it when its handoff is due.
	CopyStatusUnadopted
	// CopyStatusOrphaned means that the copy's version is from an earlier generation, and is neither recorded nor known
	// to be refused, deleted or overwritten. It is kept and not served. The holder rescues it when it evacuates.
	CopyStatusOrphaned
)

// CopyStatuses has one element per requested copy.
type CopyStatuses struct {
	CopyStatuses []CopyStatus
	// MarkedIndexes are those of the current copies whose record says that they are missing or corrupt.
	MarkedIndexes       []int
	IsNotificationDue   bool // Only for base_format.go.
	MayHoldUnservedCopy bool // Only for base_format.go.
	ListsNoCopy         bool // Only for base_format.go.
	// ForeignIndexes are those of the copies that the group's committed log has not prepared, or whose commit it has lost.
	ForeignIndexes []int
	OmitsCaller    bool         // Only for base_format.go.
	LastCommand    HistoryPoint // Of the ledger that gave CopyStatuses.
	RecordCount    int          // Only for base_format.go.
	// MarkRevision accompanies MarkedIndexes, and changes with each report of damage and each leader. Zero permits no withdrawal.
	MarkRevision uint64
	// DecodableIndexes are those of MarkedIndexes that the group can rebuild from parity.
	DecodableIndexes []int
}

// CheckUnlabelledBytes asks whether the group may need a copy on the caller whose label the caller has not read.
// The reply is UnlabelledBytesStatus, after a ReadIndex round.
type CheckUnlabelledBytes struct {
	// RequestsNotification asks for a CopyNotification of every copy that the group records on the caller.
	RequestsNotification bool
	// ChecksSpares makes MayHoldUnservedCopy also tell that the group would rescue a spare copy.
	ChecksSpares bool
}

// UnlabelledBytesStatus is the reply to CheckUnlabelledBytes.
type UnlabelledBytesStatus struct {
	// MayHoldUnservedCopy tells that the group may need a copy on the caller that no notification names. The other fields are then zero.
	MayHoldUnservedCopy bool
	// IsNotificationDue answers RequestsNotification: the group records a copy on the caller.
	IsNotificationDue bool
	// RecordCount is the number of records that name the caller, which shows that a notification was incomplete.
	RecordCount int
	// OmitsCaller tells a revoked caller, which gets no notification, that no record or kept version names it.
	OmitsCaller bool
	// ListsNoCopy adds to OmitsCaller that the group needs no spare copy and was never rebuilt.
	ListsNoCopy bool
}

// CheckTransfer asks the leader whether the caller may keep receiving a transfer.
// The reply is CheckedTransfer, or CodeSuperseded if the transfer has ended.
type CheckTransfer struct {
	Transfer TransferID
	// StoreSender and StoreLabels, unless empty, describe the stream of a store. The reply is CodeDenied unless its PrepareStore matches them.
	StoreSender PeerID
	StoreLabels []Label
}

// CheckedTransfer is the reply to CheckTransfer.
type CheckedTransfer struct {
	History TimelineID // Of the command that prepared the transfer.
	// CodeIndexes has the index in Outcome.Codes for each of CheckTransfer.StoreLabels, which omit the items that the preparation has refused.
	CodeIndexes []int
}

// GetPlacementHints asks the leader for PlacementHints. Its fields are only for base_format.go.
type GetPlacementHints struct {
	ReceivedTransfer TransferID
	StoreSender      PeerID
	StoreLabels      []Label
}

// PlacementHints holds values that keep batches large and load even.
type PlacementHints struct {
	FairLoad   int // Estimated mean number of documents per peer.
	BatchLimit int // Preferred maximum number of objects in one transfer.
	// Collector is the receiver of the group's last small batch without a placement class, or zero.
	Collector       PeerID
	CollectorRoom   int        // Number of objects that would fill the collector's batch.
	FairByteCount   int64      // Estimated mean of LoadReport.ByteCount.
	EligibleCount   int        // The peers over which the means are taken.
	TransferHistory TimelineID // Only for base_format.go.
	ClassCollectors []ClassCollector
}

// BatchClass is what the objects of one handoff have in common.
type BatchClass struct {
	Kind ObjectKind
	// Slots has their placement class. It is empty in an archive without parity, which has no classes.
	Slots SlotSet
	// Collection is NoCollection unless the objects are in one with an epoch of its own.
	Collection CollectionID
}

// ClassCollector is PlacementHints.Collector and CollectorRoom for the batches of one class.
type ClassCollector struct {
	Class BatchClass
	Peer  PeerID
	Room  int
}

// TakeCollector returns the collector of class and subtracts count from its free slots, or returns zero if count objects do not fit.
func (h *PlacementHints) TakeCollector(class BatchClass, count int) PeerID {
	peer, freeSlotCount := h.Collector, &h.CollectorRoom
	if class.Slots != 0 {
		index := slices.IndexFunc(h.ClassCollectors, func(collector ClassCollector) bool { return collector.Class == class })
		if index < 0 {
			return 0
		}
		peer, freeSlotCount = h.ClassCollectors[index].Peer, &h.ClassCollectors[index].Room
	}
	if count > *freeSlotCount {
		return 0
	}
	*freeSlotCount -= count
	return peer
}

// GetGroupStatus returns GroupStatus after a ReadIndex round.
type GetGroupStatus struct {
	IncludeHolders   bool
	IncludeTransfers bool
	// ExcludedHolders count as missing, because they have not answered the caller, or because it may revoke them.
	// For an administrator, so do the holders that the leader's directory lists as absent or retired.
	ExcludedHolders []PeerID
}

// GroupStatus summarizes one group.
type GroupStatus struct {
	ObjectCount          int64
	ByteCount            int64
	HandoffCount         uint64 // Cumulative, per object.
	HandoffByteCount     uint64 // Cumulative.
	OverdueCount         int64
	DamagedCount         int64
	PendingTransferCount int64
	UnconfirmedWipeCount int64
	OldestHeldSince      Timestamp // Zero if the group has no objects.
	Time                 Timestamp // The leader's clock.
	Term                 uint64
	ReachableVoterCount  int
	Recovering           bool
	Holders              []HolderLoad
	Transfers            []TransferStatus
	NamelessCount        int64         // Records of adopted objects whose header no recovery has read.
	KeepsVersions        bool          // As in LedgerSnapshot.
	KeptHolders          []PeerID      // With IncludeHolders, the holder of each kept version. Holders lists it too, without counting that version.
	Format               FormatVersion // Of the ledger.
	DisputeHolders       []PeerID      // The holder of each of LedgerSnapshot.Disputes.
	Parity               ParityStatus
	Chunks               ChunkStatus
	// LacksSourceReplica means that the latest recovery has had no ledger of the lost generation.
	LacksSourceReplica bool
}

// HolderLoad counts one holder's objects in one group.
type HolderLoad struct {
	Holder       PeerID
	ObjectCount  int64
	ByteCount    int64
	OverdueCount int64
	DamagedCount int64
	Domain       string // Of an absent holder, if the leader has it and the caller is an administrator.
	// UnchangedOverdueCount is the part of OverdueCount that is undamaged and was not overwritten on this holder.
	UnchangedOverdueCount int64
	// The other counts omit parity objects.
	ParityCount     int64
	ParityByteCount int64
	// UndecodableCount is the part of ObjectCount that could not be decoded without this holder and the unavailable ones.
	UndecodableCount int64
	// RebuiltCount is the number of documents that were rebuilt elsewhere, and whose wipe this holder has not confirmed.
	RebuiltCount int64
	// DecodableDamagedCount is the part of DamagedCount that can be decoded.
	DecodableDamagedCount int64
	// RestingByteCount is the part of ByteCount that does not move in one epoch of the archive, because its collection has a longer one.
	RestingByteCount int64
	// LastRebuild is that of the FormerHolder of RebuiltCount.
	LastRebuild Position
	// AwaitingShardsCount is the number of documents whose copy is damaged or on a retired holder, and that need the shards or former copies of absent peers.
	AwaitingShardsCount int64
}

// TransferStatus describes a pending transfer.
type TransferStatus struct {
	ID          TransferID
	Sender      PeerID
	Receiver    PeerID
	IsStore     bool
	ObjectCount int
	PreparedAt  Timestamp
}

// GetEvents returns the epochs committed after a position; zero means from now.
// The leader retains events only while a client polls at least every 30 s. The reply is EventPage.
type GetEvents struct {
	After Position
}

// Event is one committed epoch.
type Event struct {
	Object      ObjectID
	Epoch       uint64
	EpochRecord EpochRecord
}

// EventPage is the reply to GetEvents.
type EventPage struct {
	Events []Event
	Next   Position // After of the next call.
	HasGap bool     // Events between After and the first returned event may be lost.
}
