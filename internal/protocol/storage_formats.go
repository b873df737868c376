package protocol

import "time"

// LedgerSnapshot is the complete state of one group's ledger.
type LedgerSnapshot struct {
	Applied          Position
	Route            GroupConfig
	Records          []Record
	Transfers        []PendingTransfer
	Outcomes         []RequestOutcome // Oldest first.
	OutcomeHorizon   Position         // Position of the newest discarded outcome.
	Wipes            []UnconfirmedWipe
	HandoffCount     uint64
	HandoffByteCount uint64
	Recovering       bool
	// RecoveryBase is the position below which the recovered state knows the outcome of every transfer.
	RecoveryBase Position
	Tombstones   []Tombstone      // In object ID order.
	KeyOutcomes  []RequestOutcome // Of the applied store items that have a key. Oldest first.
	KeyHorizon   Position         // Position of the newest discarded element of KeyOutcomes.
	IsClosed     bool             // The recovering group refuses all reads and writes.
	AskedPeers   []PeerID         // As in RecoveryProgress.
	// RecoveryHorizons has the last position that a survivor applied in each generation since RecoveryBase. The recovered
	// state knows the outcome of every transfer of that generation up to it, except for UndecidedCopies.
	RecoveryHorizons []Position
	UndecidedCopies  []CopyRef // Sorted by transfer and object, without versions.
	IsComplete       bool      // As in RecordProgress.
	RetainsEvidence  bool      // RecoveryBase, Tombstones, RecoveryHorizons and UndecidedCopies outlast the finished recovery.
	LacksSurvivor    bool      // Unused.
	FormerWitnesses  []PeerID  // Unused.
	AwaitedWitnesses []Member  // As in RecoveryProgress.
	MergingReplica   ReplicaID // That of the unfinished MergeSurvivor, or zero.
	MergeCursor      ObjectID  // The Start of its next page.
	// KeepsVersions means that every member of the rebuilt group supports the following fields. Without it they are zero.
	KeepsVersions     bool
	KeptVersions      []KnownVersion // In object ID order, the highest version first.
	WithheldBelow     Version        // A lower version that the ledger does not list has VersionWithheld at least.
	AwaitedPeers      []PeerID       // As in RecoveryProgress.
	AcceptedLossCount int            // As in RecordProgress.
	ConfirmsAbsence   bool           // As in RecordProgress.
	UnprovenBelow     Version        // As in VersionLimits, for every object.
	// HasExtendedEvidence means that every member of the rebuilt group supports the following fields, undecided
	// outcomes, and the merge of a witness that is not awaited. Without it they are zero.
	HasExtendedEvidence bool
	ReplacedGeneration  Generation   // The one that the latest recovery succeeds.
	Logs                []LogSummary // One for each generation that had a survivor.
	// DoubtedVersions are not served, because the freshest log of their generation refuses or ends them. Sorted, without transfers.
	DoubtedVersions []CopyRef
	// Forks are the positions from which two survivors' histories differ. No outcome of that generation is known from there on. Sorted.
	Forks           []Position
	UncomparedBelow Version // As UnprovenBelow, and also for the ledgers that are merged later.
	// HistorySpanEnds has the last command of each recent leadership, oldest first. Its first element has no History, and ends the unknown entries.
	HistorySpanEnds []HistoryPoint
	// ForeignTransfers have copies that the log has contradicted, so a recovery must expect another history. Sorted by transfer and holder.
	ForeignTransfers []HeldTransfer
	Disputes         []Dispute      // In object ID order. Empty before FormatVersioned.
	Monitors         MonitorSet     // Zero before FormatVersioned.
	Parity           ParitySnapshot // Zero before FormatVersioned.
	Uploads          []StoredUpload // In the order of their prefixes. Empty before FormatVersioned.
	ReleasedChunks   []ObjectID     // Sorted.
	Collections      []Collection   // In ID order. Empty before FormatVersioned.
}

// ParitySnapshot is the part of a LedgerSnapshot that describes stripes. The parity objects are among the records.
type ParitySnapshot struct {
	Stripes          []StoredStripe  // In ID order.
	MissingHolders   []MissingHolder // In ID order.
	FormerHolders    []FormerHolder  // In ID order.
	RebuiltCount     uint64
	DerivedByteCount uint64
	LastErasure      Position // Of the last entry that has erased a key, or zero.
	// AcceptsUnrecovered means that this generation has applied RecordProgress.AcceptsDecoded.
	AcceptsUnrecovered bool
	Policy             ParityPolicy // Zero before FormatTolerance.
}

// StoredStripe is the replicated state of one stripe.
type StoredStripe struct {
	ID            StripeID
	Length        int64
	Created       TransferID // Its first derivation. Of two stripes, the one with the higher value is the newer.
	ColumnSlots   SlotSet
	UsedSlots     SlotSet
	FilledSlots   SlotSet // The used slots that have ever had a member, or a parity object off its encoder.
	IsEncoded     bool    // The derivation Created has ended.
	IsEstablished bool
	FirstDeleteAt Timestamp    // When the first of its members ended, or zero.
	Columns       []ColumnPlan // Those that still have their keys, in slot order.
	CutSlots      SlotSet      // As in StripeLayout. It needs FormatTolerance.
}

// MissingHolder is a holder that MarkHolders has marked.
type MissingHolder struct {
	Holder   PeerID
	Duration time.Duration
	IsLost   bool
	// MayReturn means that only its absence makes the holder lost. That starts rebuilds, but proves no shard lost.
	MayReturn bool
}

// FormerHolder counts the documents that were rebuilt elsewhere, and that a peer may still have on its disk.
type FormerHolder struct {
	Holder       PeerID
	RebuiltCount int64
	LastRebuild  Position // Of the last commit that RebuiltCount includes.
}

// LogSummary describes the surviving logs of one generation.
type LogSummary struct {
	Applied             Position // The highest that is known to be committed.
	LastTerm, LastIndex uint64   // Of the freshest log.
}

// VersionLimits make the lower versions of one object VersionWithheld.
type VersionLimits struct {
	// WithheldBelow excludes VersionCandidate, because a delete may have ended those versions.
	WithheldBelow Version
	// UnprovenBelow excludes a VersionObsolete that follows only from a version's absence from the ledger.
	UnprovenBelow Version
}

// Tombstone records a delete during a recovery, or a later delete or overwrite of a recovered version.
type Tombstone struct {
	Object     ObjectID
	MinVersion Version // The lowest version that a store can commit after the delete.
	Limits     VersionLimits
}

// PendingTransfer is a transfer that was prepared and is neither committed nor aborted.
type PendingTransfer struct {
	ID              TransferID
	Sender          PeerID
	Receiver        PeerID
	Attempt         Attempt
	PreparedAt      Timestamp
	Codes           []Code      // One per requested object; CodeOK while the object is pending.
	Objects         []ObjectID  // One per requested object.
	Request         RequestID   // Stores only.
	Items           []StoreItem // Stores only; one per requested object.
	EarlierVersions []Version   // As in Prepared.
	// KeptLabels is empty, or has one element per requested object. It is zero unless a version other than the recorded one moves.
	KeptLabels []Label
	Stripes    []StripeID // Derivations only; the stripe of each requested object.
	// RequiresProtection is that of PrepareStore. StagedIndexes has the items that a Stage has named, sorted.
	RequiresProtection bool
	StagedIndexes      []int
}

// RequestOutcome is the retained result of a store or delete.
type RequestOutcome struct {
	Request  RequestID
	Position Position
	Outcome  Outcome
}

// UnconfirmedWipe is a deleted or overwritten copy that its holder may still have.
type UnconfirmedWipe struct {
	Holder PeerID
	Copy   CopyRef
}

// WitnessRecord is one record of a peer's witness log. Its writes are durable together.
type WitnessRecord struct {
	Writes         []ReplicaWrite
	MonitorRecords []MonitorRecord // Only of groups at FormatVersioned.
}

// ReplicaWrite is one change to the durable state of a replica.
type ReplicaWrite struct {
	Group     GroupID
	Replica   ReplicaID
	Sequence  uint64 // The replica's watermark once this write is durable.
	IsRetired bool
	// Snapshot, if not empty, is an encoded LedgerSnapshot that replaces the ledger and all entries.
	Snapshot                []byte
	SnapshotTerm            uint64
	Term                    uint64
	Vote                    ReplicaID
	Commit                  uint64
	Entries                 []RaftEntry // Replace any entries at or after the first one's index.
	Watermarks              []Watermark // Of the other members.
	AcceptsRollbackEvidence bool        // As in ReplicaState.
}

// RaftEntry is a Raft log entry.
type RaftEntry struct {
	Term  uint64
	Index uint64
	Type  int32
	Data  []byte
}
