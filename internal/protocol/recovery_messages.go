package protocol

// recoveryRegistrations uses kinds 80 to 84, and 220.
var recoveryRegistrations = []registration{
	register[PollGroups](80, RoleAdministrator),
	register[GroupStates](81, noRoles),
	register[ClaimGenerations](82, RoleAdministrator),
	register[ClaimGrants](83, noRoles),
	register[DiscardVersions](84, RoleAdministrator),
	register[MergeSurvivor](220, RolePeer),
}

// MaxRecoveryGroupCount is the largest number of groups that one request of a recovery may name.
const MaxRecoveryGroupCount = 4096

// PollGroups asks a peer for its replicas of some groups, and its claims for them. The reply is GroupStates.
type PollGroups struct {
	Groups []GroupID
}

// GroupStates has an element for each requested group of which the peer has a replica, or has granted a claim.
type GroupStates struct {
	Replicas                 []ReplicaState
	Claims                   []GenerationClaim // The last one of each group.
	SupportsKeptVersions     AlwaysTrue
	SupportsExtendedEvidence AlwaysTrue
	SupportedFormat          FormatVersion // The newest that the peer supports.
}

// ClaimGenerations asks a peer to grant claims. The reply is ClaimGrants, once the grants are durable.
type ClaimGenerations struct {
	Claims []GenerationClaim
}

// ClaimGrants is the reply to ClaimGenerations.
type ClaimGrants struct {
	Codes []Code // One per claim: CodeOK, CodeSuperseded or CodeInvalid.
	// HasLostClaims means that the peer may have forgotten earlier grants, so that these count towards no majority.
	HasLostClaims bool
}

// SavedGenerations is the body of a peer's generation files.
type SavedGenerations struct {
	Claims        []GenerationClaim // The last one granted for each group, in group order.
	Fences        []GroupConfig     // A route of the latest fenced generation of each group, in group order.
	HasLostClaims bool              // As in ClaimGrants.
}

// MergeSurvivor adds one page of a witness's ledger to the generation that has replaced its own. The reply is Done.
// It is refused with CodeNotFound if the group needs no such ledger, and with CodeSuperseded if it must start again at the first page.
type MergeSurvivor struct {
	Witness Member
	// The page covers the IDs from Start on and below End. Start is zero in the first page, and End in the last.
	Start, End ObjectID
	Objects    []SurvivorObject // In ID order.

	RecoveryBase     Position   // As in LedgerSnapshot.
	RecoveryHorizons []Position // As in LedgerSnapshot.
	LacksSurvivor    bool       // Unused.
	WithheldBelow    Version    // As in LedgerSnapshot.
	UnprovenBelow    Version    // As in LedgerSnapshot.
	KeepsVersions    bool       // The witness runs a release that lists displaced versions.

	// A ledger without HasExtendedEvidence ignores the following fields.
	Logs            []LogSummary // As in LedgerSnapshot.
	Forks           []Position   // As in LedgerSnapshot.
	UncomparedBelow Version      // As in LedgerSnapshot.
	// Histories has one element for each of Logs, in the first page only. The outcomes, as in LedgerSnapshot, may span several pages.
	Histories             []WriteHistory
	Outcomes, KeyOutcomes []RequestOutcome
	HistorySpanEnds       []HistoryPoint // As in LedgerSnapshot, in the first and the last page.

	Format        FormatVersion  // Of the witness's ledger. A group with a lower version refuses the page.
	FormerHolders []FormerHolder // In the last page.
}

// SurvivorStripe is what a surviving replica knows about one stripe.
type SurvivorStripe struct {
	Stripe  StoredStripe    // Without Columns.
	Members []ShardLocation // Only their labels and keys, at least one.
	Rows    []Record
}

// WriteHistory lists every store and delete that a replica has applied in one generation, from Start through Applied.
type WriteHistory struct {
	Start, Applied Position
	Writes         []AppliedWrite
}

// AppliedWrite identifies a RequestOutcome.
type AppliedWrite struct {
	Request  RequestID
	Position Position
	Transfer TransferID // Zero for a delete.
}

// SurvivorObject is what a surviving replica knows about one object.
type SurvivorObject struct {
	Record             Record  // Only Label.Object is set if the object has no record.
	MinVersion         Version // As in Tombstone, or zero.
	UndecidedTransfers []TransferID
	KeptVersions       []KnownVersion
	Limits             VersionLimits
	DoubtedVersions    []Version // As in LedgerSnapshot.
	// Stripes are those of which the object is the member with the highest ID, so that each follows the records of all its members.
	Stripes []SurvivorStripe
}

// VersionState is what a rebuilt group may do with one version of an object. Of two states the higher holds.
type VersionState uint8

// The states of a version.
const (
	VersionCandidate VersionState = iota // The highest candidate is served, and the others are quarantined.
	VersionWithheld                      // It is quarantined and never served, because a recovery has finished without it.
	VersionObsolete                      // Its refusal, its deletion or a successor is known to have committed.
)

// KnownVersion is a version that a ledger lists, with its best copy.
type KnownVersion struct {
	Record  Record
	Verdict VersionState
}

// DiscardVersions makes kept versions obsolete. The reply is an Outcome with one code per version: CodeOK or CodeNotFound.
// Only a group with GroupStatus.KeepsVersions knows this command.
type DiscardVersions struct {
	Versions []CopyRef // At most MaxBatchCount. Their transfers are ignored.
}

func (*MergeSurvivor) markCommand()   {}
func (*DiscardVersions) markCommand() {}
