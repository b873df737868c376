package protocol

// Command is a GroupRequest body that changes the ledger, and so goes through the log.
// Every command is idempotent.
type Command interface {
	Message
	markCommand()
}

// LogEntry is the payload of one Raft entry.
type LogEntry struct {
	Proposal uint64 // Matches the entry to the waiting call on the leader.
	Caller   Caller
	Time     Timestamp
	Command  Operation
}

// Attempt orders the Prepare commands of one sender across its restarts.
type Attempt struct {
	Boot   uint64
	Number uint64
}

// IsLess reports whether a precedes other.
func (a Attempt) IsLess(other Attempt) bool {
	return a.Boot < other.Boot || a.Boot == other.Boot && a.Number < other.Number
}

// PrepareHandoff opens a transfer of the caller's copies to Receiver. The reply is Prepared.
type PrepareHandoff struct {
	Attempt  Attempt
	Receiver PeerID
	Copies   []CopyRef
	// IsRescue also admits the copies whose status is CopyStatusSpare or CopyStatusUnadopted.
	IsRescue bool
	// Labels is empty, or in a rescue has the label of each of Copies. It also admits the copies of a version that is neither recorded nor obsolete.
	Labels []Label
	// AbortedIndexes also admits those of Copies that an aborted handoff has created, because the holder of the listed copy does not verify it.
	// Only the leader sets it, and only from FormatVersioned on. From FormatTolerance on, it admits the copies of a former holder too. Sorted.
	AbortedIndexes []int
	// Spread lets the leader reply with a HandoffRefusal. Apply ignores it.
	Spread SpreadLevel
}

// StoreItem is one object of a PrepareStore.
type StoreItem struct {
	Object       ObjectID
	Name         SealedName // Empty for a chunk.
	Attributes   []byte
	Size         int64
	Digest       Digest
	Precondition Precondition
	// Key, if not zero, identifies the write across requests. The group applies at most one item with that key.
	Key RequestID
	// Chunks has the sorted indexes that a manifest lists. The commit requires them, and releases the others of its upload.
	Chunks []ChunkIndex
	// IsRepeatable lets a new name commit before it is protected. The client then waits for that, and can store the object again.
	IsRepeatable bool
}

// PrepareStore opens a transfer from a client. A higher Attempt cancels the
// pending transfer of the same request. The reply is Prepared, or Outcome if
// the request has already committed.
type PrepareStore struct {
	Token   WriteToken
	Attempt Attempt
	Items   []StoreItem // Distinct objects; at most MaxBatchCount.
	Avoid   []PeerID    // Receivers that failed in earlier attempts.
	// Receiver is set by the leader before it proposes the command.
	Receiver PeerID
	// RequiresProtection makes the commit refuse a document that would not survive the loss of any one peer. The leader sets it, from FormatTolerance on.
	RequiresProtection bool
}

// Prepared is the reply to PrepareHandoff and PrepareStore.
type Prepared struct {
	Transfer TransferID
	Receiver PeerID
	Codes    []Code // One per requested object. The transfer includes those with CodeOK.
	// EarlierVersions is empty unless a code is CodeAlreadyApplied. It then has one element
	// per code, which for that code is the version that the item's key created.
	EarlierVersions    []Version
	RequiresProtection bool // As in PrepareStore.
}

// VerifiedObject names an object whose digest the receiver computed.
type VerifiedObject struct {
	Object ObjectID
	Digest Digest
}

// Commit makes the caller the holder of each listed object for which Transfer
// is still pending, and closes the transfer. The caller must have made the
// copies durable. The reply is Outcome, or CodeSuperseded if the transfer is
// no longer pending, which does not tell whether an earlier Commit succeeded.
// It is StagedStore while a store waits for its parity.
type Commit struct {
	Transfer TransferID
	Objects  []VerifiedObject
	// IsVerified replaces Objects in the log if the leader found the digest of every pending object in them.
	IsVerified bool
}

// Outcome is the recorded result of a commit or delete.
type Outcome struct {
	Transfer TransferID // For a store, this is also the new version.
	// Codes has one element per prepared object, in the order of the Prepare command.
	// An object whose code is not CodeOK is unchanged.
	Codes []Code
	// KeptHolder is set if a store replaced a copy on the same peer, whose hold duration therefore continues.
	KeptHolder      bool
	EarlierVersions []Version // As in Prepared.
	// IsRepeated is set in the reply to a Delete whose request already had an outcome. It is not stored.
	IsRepeated bool
	// IsIsolated replaces that of the GroupResponse when a receiver passes the Outcome to a client. A ledger never sets it.
	IsIsolated bool
	// Commit identifies the command in the leader's reply to a Commit. A ledger never sets it.
	Commit HistoryPoint
}

// Abort closes a pending transfer. It competes with Commit, and the first in the log wins.
// The reply is Done in both cases.
type Abort struct {
	Transfer TransferID
}

// Delete removes an object and cancels its pending handoff. The reply is an
// Outcome with one code: CodeOK, CodeNotFound or CodePreconditionFailed.
type Delete struct {
	Token        WriteToken
	Object       ObjectID
	Precondition Precondition
	FirstRequest RequestID // The start of the sequence of request IDs of an idempotency key, or zero. Apply ignores it.
	// WithholdsKeptVersions extends the delete to the kept copies of stores that the group may have lost. The leader sets it.
	WithholdsKeptVersions bool
}

// ReportDamage marks current copies of the caller as unreadable. The reply is CopyStatuses.
type ReportDamage struct {
	Damage Code // CodeMissing or CodeCorrupt, or CodeOK to withdraw the marks.
	Copies []CopyRef
	// Digests and Origins are as in CheckCopies, and only for the leader, which omits them from the log.
	Digests CopyDigests
	Origins []TransferOrigin
	// MarkRevision is the CopyStatuses.MarkRevision that a withdrawal answers. The leader ignores an outdated withdrawal, and omits this from the log.
	MarkRevision uint64
}

// ConfirmWipes removes copies from the list of unconfirmed wipes. Only the leader proposes it.
type ConfirmWipes struct {
	Copies           []CopyRef
	ForeignTransfers []HeldTransfer // Only for base_format.go.
	AssumesFork      bool           // Only for base_format.go.
}

// DeclareFork records evidence that the group's log has had another history. Only the leader proposes it. The reply is Done.
type DeclareFork struct {
	ForeignTransfers []HeldTransfer // Are added to LedgerSnapshot.ForeignTransfers.
	// AssumesFork raises LedgerSnapshot.UncomparedBelow over every inherited version, because a copy has an origin that no survivor has.
	AssumesFork bool
}

// HeldTransfer names the copies of one transfer on one peer.
type HeldTransfer struct {
	Holder   PeerID
	Transfer TransferID
}

// Adopt offers the copies on Holder's disk to a recovering group. The reply is
// an Outcome with one code per label.
type Adopt struct {
	Holder PeerID
	Labels []Label
	// Generation is the one for which Labels were listed. The leader of any other refuses the command.
	Generation Generation
	// LacksBytes marks copies that are unreadable, or that nobody has read. Each only proves that its version exists, so its record stays unrecovered.
	LacksBytes bool
	// Origins is empty, or has ListedCopy.Origin for each label.
	Origins []HistoryPoint
}

// RecordProgress adds to the progress of a recovering group. The reply is RecoveryProgress.
type RecordProgress struct {
	Generation Generation // As in Adopt.
	// AskedPeers have saved the generation's fence, and their copies were offered to it. At most MaxAskedPeerCount.
	AskedPeers []PeerID
	// OpensGroup makes the group answer reads and accept writes.
	OpensGroup bool
	// IsComplete says that every peer has been asked.
	IsComplete bool
	// ReleasedWitnesses are awaited no longer, because their replicas are gone or given up.
	ReleasedWitnesses []Member
	// AwaitedPeers could not be asked. The leader asks each when it returns. At most MaxAskedPeerCount.
	AwaitedPeers []PeerID
	// AcceptedLossCount is the number of peers that were revoked unasked, and whose documents the administrator has given up.
	AcceptedLossCount int
	// ConfirmsAbsence makes the open group answer "not found" and complete its listings before the recovery has finished.
	ConfirmsAbsence bool
	// UpgradedRoute is the position of a route whose members all support kept versions. If that is the ledger's route,
	// the command sets LedgerSnapshot.KeepsVersions. Only the leader may set it.
	UpgradedRoute Position
	// AcceptsDecoded makes an open group serve and rebuild the unrecovered documents that parity can decode. It also applies after the recovery has finished.
	AcceptsDecoded bool
}

// RecoveryProgress is the result of all RecordProgress commands of one generation.
type RecoveryProgress struct {
	AskedPeers       []PeerID // Sorted.
	IsOpen           bool
	UnrecoveredCount int64    // Records for which no copy was adopted.
	IsFinished       bool     // The group has applied FinishRecovery, and has discarded AskedPeers.
	LacksSurvivor    bool     // Unused.
	FormerWitnesses  []PeerID // Unused.
	// AwaitedWitnesses may have a replica of an earlier generation, and have not finished their MergeSurvivor.
	AwaitedWitnesses  []Member
	AwaitedPeers      []PeerID // Sorted, and disjoint from AskedPeers.
	AcceptedLossCount int
	ConfirmsAbsence   bool
	IsComplete        bool
}

// Describe restores the name and attributes of an adopted object. The reply is Done.
type Describe struct {
	Object     ObjectID
	Version    Version
	Name       SealedName
	Attributes []byte
}

// FinishRecovery declares that the copies of every peer were offered to the group. The reply is Done.
type FinishRecovery struct {
	Generation Generation // As in Adopt.
	// RetainsEvidence keeps what distinguishes an obsolete copy from an orphaned one. Only stored entries may lack it.
	RetainsEvidence bool
}

func (*PrepareHandoff) markCommand() {}
func (*PrepareStore) markCommand()   {}
func (*Commit) markCommand()         {}
func (*Abort) markCommand()          {}
func (*Delete) markCommand()         {}
func (*ReportDamage) markCommand()   {}
func (*ConfirmWipes) markCommand()   {}
func (*DeclareFork) markCommand()    {}
func (*Adopt) markCommand()          {}
func (*RecordProgress) markCommand() {}
func (*Describe) markCommand()       {}
func (*FinishRecovery) markCommand() {}
