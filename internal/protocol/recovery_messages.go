package protocol

// recoveryRegistrations uses kinds 80 to 84, and 220.
var recoveryRegistrations = []registration{
	register[PollGroups](80, RoleAdministrator),
	register[GroupStates](81, noRoles),
	register[ClaimGenerations](82, RoleAdministrator),
	register[ClaimGrants](83, noRoles),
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
	Replicas []ReplicaState
	Claims   []GenerationClaim // The last one of each group.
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
	Fences        []Route           // A route of the latest fenced generation of each group, in group order.
	HasLostClaims bool              // As in ClaimGrants.
}

// MergeSurvivor adds one page of an awaited witness's ledger to the generation that has replaced its own. The reply is Done.
// It is refused with CodeNotFound if Witness is not awaited, and with CodeSuperseded if it must start again at the first page.
type MergeSurvivor struct {
	Witness Member
	// The page covers the IDs from Start on and below End. Start is zero in the first page, and End in the last.
	Start, End ObjectID
	Objects    []SurvivorObject // In ID order.

	RecoveryBase     Position   // As in LedgerSnapshot.
	RecoveryHorizons []Position // As in LedgerSnapshot.
	LacksSurvivor    bool       // As in RecoveryProgress.
}

// SurvivorObject is what a surviving replica knows about one object.
type SurvivorObject struct {
	Record             Record  // Only Label.Object is set if the object has no record.
	MinVersion         Version // As in Tombstone, or zero.
	UndecidedTransfers []TransferID
}

func (*MergeSurvivor) markCommand() {}
