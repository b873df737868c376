package protocol

import "time"

// parityRegistrations uses kinds 173 to 184, 187 to 189, and 192 to 204.
var parityRegistrations = []registration{
	register[PrepareDerivation](173, noRoles).since(FormatVersioned),
	register[RemoveParity](174, noRoles).since(FormatVersioned),
	register[MarkHolders](175, noRoles).since(FormatVersioned),
	register[StartDerivation](176, RolePeer).since(FormatVersioned),
	register[GetDerivation](177, RolePeer).since(FormatVersioned),
	register[Derivation](178, noRoles).since(FormatVersioned),
	register[ColumnRequest](179, allRoles).since(FormatVersioned),
	register[ColumnHeader](180, noRoles).since(FormatVersioned),
	register[ConfirmColumns](181, RolePeer).since(FormatVersioned),
	register[ColumnGrants](182, noRoles).since(FormatVersioned),
	register[GetStripes](183, readerRoles).since(FormatVersioned),
	register[ObjectStripes](184, noRoles).since(FormatVersioned),
	register[ReportSources](187, allRoles).since(FormatVersioned),
	register[AwaitProtection](188, readerRoles).since(FormatVersioned),
	register[Protection](189, noRoles).since(FormatVersioned),
	register[ClearFormerHolder](192, RoleAdministrator).since(FormatVersioned),
	register[CheckFormerCopies](193, RolePeer).since(FormatVersioned),
	register[SetParityPolicy](194, noRoles).since(FormatTolerance),
	register[HandoffRefusal](195, noRoles).since(FormatTolerance),
	register[DisperseShards](196, RolePeer).since(FormatTolerance),
	register[ReleaseParity](201, RolePeer).since(FormatVersioned),
}

// PrepareDerivation opens a transfer without a sender, whose receiver computes the objects from other shards.
// Only the leader proposes it. The reply is Prepared, with one code for each stripe. Commit or Abort ends it.
type PrepareDerivation struct {
	Encoder PeerID
	// GroupCount is that of the archive, which the IDs of the parity objects need.
	GroupCount int
	Stripes    []StripePlan // Their outputs are within MaxBatchCount.
}

// StripePlan is the work on one stripe.
type StripePlan struct {
	ID StripeID
	// Columns, in ascending slot order, creates the stripe. It is empty for one that exists.
	Columns []ColumnPlan
	// ParitySlots get a parity object, which replaces any recorded one. A new stripe uses these slots and those of its members.
	ParitySlots SlotSet
	// RebuiltSlots have the members whose recorded copy is replaced.
	RebuiltSlots SlotSet
}

// RemoveParity ends stripes, and parity objects beside a member that has returned. Only the leader proposes it. The reply is Done.
// The ledger skips a stripe that still protects a member, unless IsParityOff is set.
type RemoveParity struct {
	Stripes     []StripeID
	Objects     []ObjectID
	IsParityOff bool
}

// ReleaseParity gives up parity objects that the caller cannot hand off, and has no space or no time to keep. The reply is Done.
// The ledger skips one that a member needs to stay protected.
type ReleaseParity struct {
	Copies []CopyRef // At most MaxCopyRefCount.
	// IsEvacuation makes the ledger skip only those that a member needs to stay readable. The leader sets it.
	IsEvacuation bool
}

// ParityPolicy is what the rules for stripes need of the directory and the settings. The log has it, so that every replica decides alike.
type ParityPolicy struct {
	// TargetTolerance is the number of holders whose loss each document should survive. It is zero if too few peers are enrolled for any.
	TargetTolerance int
	IsOff           bool // The setting is off, so no write waits for parity.
	IsFull          bool // No peer has space for the fill that a write awaits.
}

// SetParityPolicy replaces the ParityPolicy of the group. Only the leader proposes it. The reply is Done.
type SetParityPolicy struct {
	Policy ParityPolicy
}

// SpreadLevel is the tolerance that a handoff must leave to the stripes of its copies.
type SpreadLevel uint8

// The levels. A sender falls back to a lower one only if no receiver of the higher one is reachable.
const (
	SpreadUnchecked SpreadLevel = iota
	SpreadRemaining             // A remaining tolerance of 1.
	SpreadProtected             // An available tolerance of 1 too.
	SpreadTarget                // ParityPolicy.TargetTolerance.
)

// HandoffRefusal is the reply to a PrepareHandoff whose receiver has too many shards of some stripes. Nothing was logged.
type HandoffRefusal struct {
	Indexes []int // Of the refused copies, ascending. The others may go to that receiver.
	// BelowTarget and Unprotected are the receivers that SpreadTarget and SpreadProtected refuse for the first of those copies.
	BelowTarget, Unprotected []PeerID
	// Fatal are the receivers that SpreadRemaining refuses for all of those copies, so any other one may have at least one.
	Fatal []PeerID
}

// DisperseShards asks a holder to hand off copies now, because it has too many shards of their stripes.
// Only a witness of Group may send it. The reply is Done, whether or not a handoff starts.
type DisperseShards struct {
	Group  GroupID
	Copies []CopyRef // At most MaxCopyRefCount.
}

// MarkHolders records which holders are missing, so that a later leader continues to count. Only the leader proposes it. The reply is Done.
type MarkHolders struct {
	Missing  []PeerID
	Returned []PeerID
	// Lost are missing too, and are not expected to return, so that their documents may be rebuilt.
	Lost []PeerID
	// Elapsed is added to the duration of each holder that was already missing. One leader has measured it on its own clock.
	Elapsed time.Duration
	// Enrolled has those of Lost that are only absent, and so may still return with their shards. It needs FormatTolerance.
	Enrolled []PeerID
}

// CheckFormerCopies asks a FormerHolder whether it has wiped the rebuilt documents. Only a witness of Group may send it. The reply is Done if each of
// its documents from a transfer below Before is among Recorded. Otherwise it is CodeOverloaded, and the holder asks the group about the others.
type CheckFormerCopies struct {
	Group    GroupID
	Before   Position
	Recorded []CopyRef // At most MaxCopyRefCount.
}

// ClearFormerHolder ends a FormerHolder, unless a later rebuild has added to it. The leader proposes it, and so does a salvage that has emptied the disk. The reply is Done.
type ClearFormerHolder struct {
	Holder      PeerID
	LastRebuild Position
}

func (*ClearFormerHolder) markCommand() {}
func (*PrepareDerivation) markCommand() {}
func (*ReleaseParity) markCommand()     {}
func (*RemoveParity) markCommand()      {}
func (*MarkHolders) markCommand()       {}
func (*SetParityPolicy) markCommand()   {}

// StartDerivation tells the encoder that a transfer is prepared. The reply is Done.
type StartDerivation struct {
	Group    GroupID
	Transfer TransferID
	// Work, unless it has no jobs, is the reply to GetDerivation. The encoder accepts it and DispersalDelay only from a witness of Group.
	Work Derivation
	// DispersalDelay is the time for which the outputs should wait on the encoder, to share their handoffs with those of further derivations.
	DispersalDelay time.Duration
	IsAwaited      bool // As in Offer.
}

// GetDerivation returns the Derivation of a pending transfer to its encoder, after a ReadIndex round. An ended one has CodeSuperseded.
type GetDerivation struct {
	Transfer TransferID
}

// Derivation has the outputs that may still commit, with the current holders of their sources and every member key.
type Derivation struct {
	History TimelineID // Of the command that prepared the transfer.
	Jobs    []DerivationJob
}

// DerivationJob is the work on one stripe.
type DerivationJob struct {
	Stripe StripeLayout
	// Outputs are the labels of the new copies. The digest is zero for a parity row that no record has.
	Outputs []Label
}

// ColumnRef names a shard: a member of Stripe, or one of its parity objects.
type ColumnRef struct {
	Stripe StripeID
	Object ObjectID
}

// ColumnRequest opens reads of shards on a data connection. Each of Columns gets, in order, an Error,
// or a ColumnHeader and its bytes. A member is sent as its column, and never as its sealed bytes.
type ColumnRequest struct {
	Group     GroupID
	Transfer  TransferID  // The derivation of a peer. It is zero for a client.
	Columns   []ColumnRef // At most MaxBatchCount.
	Offset    int64       // Within each shard; clamped to its length.
	Length    int64       // Negative means to the end; clamped likewise.
	IsAwaited bool        // That of the derivation's Offer.
}

// ColumnHeader names the majority-confirmed holder of a shard. If that is the answering peer, Length bytes follow.
type ColumnHeader struct {
	Holder   PeerID
	Length   int64
	Contacts []PeerRecord // As in GroupResponse.
}

// ConfirmColumns asks, for one ColumnRequest, which shards the caller may send. The reply is ColumnGrants, after a ReadIndex round.
// A peer as Requester gets only the shards of the stripes of Transfer, and only while it is the encoder of that pending transfer.
type ConfirmColumns struct {
	Requester Caller
	Transfer  TransferID
	Columns   []ColumnRef
}

// ColumnGrants has one element for each requested shard.
type ColumnGrants struct {
	Grants []ColumnGrant
}

// ColumnGrant is the state of one shard. Its other fields are zero unless Code is CodeOK.
type ColumnGrant struct {
	Code         Code
	Holder       PeerID
	Copy         CopyRef
	StripeLength int64
	Key          MemberKey // Only for a member whose recorded holder is the caller.
}

// GetStripes returns ObjectStripes after a ReadIndex round, or refuses as GetRecord does.
type GetStripes struct {
	Object ObjectID
}

// ObjectStripes has a record and the stripes of its version, the newest first. Each has only that member's key.
type ObjectStripes struct {
	Record  Record
	Stripes []StripeLayout
	// MayBecomeDecodable means that a stripe would have enough other shards if every holder returned that is not retired,
	// or that such a peer may have a former copy.
	MayBecomeDecodable bool
}

// ReportSources tells the leader what has gone wrong in a decoding. It is a hint, which the leader checks. The reply is Done.
type ReportSources struct {
	FailedHolders []PeerID
	// WrongStripes have intact shards that decode to a wrong digest.
	WrongStripes []StripeID
}

// AwaitProtection asks for the Protection of stored versions, and makes the leader stripe them without waiting for further stores.
type AwaitProtection struct {
	Versions []CopyRef // Without transfers. At most MaxCopyRefCount.
}

// ProtectionState tells whether a version survives the loss of its holder.
type ProtectionState uint8

// The states.
const (
	ProtectionPending  ProtectionState = iota // It is in no stripe whose available shards keep it readable without any one holder.
	ProtectionComplete                        // It is in such a stripe.
	ProtectionReplaced                        // It was deleted or overwritten.
	ProtectionStranded                        // It cannot be decoded, and its copy is damaged, or its holder is revoked or missing.
)

// ParityObstacle is the reason why a group protects no further document.
type ParityObstacle uint8

// The obstacles.
const (
	ObstacleNone          ParityObstacle = iota
	ObstacleOff                          // The setting is off.
	ObstacleFormat                       // The group awaits 'custody upgrade finalize'.
	ObstacleTooFewPeers                  // So few peers are enrolled, absent ones included, that no protection is promised.
	ObstacleNoSpace                      // The encoders refuse new parity for lack of storage.
	ObstacleAbsentHolders                // Enough peers are enrolled, but too few holders are present for a new stripe.
)

// Protection is the reply to AwaitProtection, after a ReadIndex round.
type Protection struct {
	States   []ProtectionState
	Obstacle ParityObstacle
}

// ParityStatus summarizes the stripes of one group.
type ParityStatus struct {
	StripeCount int64
	ObjectCount int64 // Of parity objects, which no other count of a GroupStatus includes.
	ByteCount   int64
	// UnprotectedCount is the number of documents without Record.IsProtected.
	UnprotectedCount int64
	// DegradedStripeCount is the number of stripes that are due for repair.
	DegradedStripeCount int64
	// UndecodableCount is the number of documents that have neither an available copy nor enough available shards.
	UndecodableCount int64
	// ToleratedLossCount is the largest number of further holders whose loss, in the worst case, leaves every protected document readable.
	// It omits those of UndispersedCount.
	ToleratedLossCount int
	RebuiltCount       uint64 // Of documents. Cumulative.
	DerivedByteCount   uint64 // The bytes that committed derivations have read. Cumulative.
	Obstacle           ParityObstacle
	// AwaitingConsentCount is the number of unrecovered documents that RecordProgress.AcceptsDecoded would make readable.
	AwaitingConsentCount int64
	// WeakCount is the part of UnprotectedCount that has an established stripe, of which too much is lost, released, or on one holder.
	WeakCount int64
	// UndispersedCount is the number of protected documents whose stripe is not established yet. They may tolerate only one loss.
	UndispersedCount int64
}
