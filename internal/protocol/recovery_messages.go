package protocol

// recoveryRegistrations uses kinds 80 to 84.
var recoveryRegistrations = []registration{
	register[PollGroups](80, RoleAdministrator),
	register[GroupStates](81, noRoles),
	register[ClaimGenerations](82, RoleAdministrator),
	register[ClaimGrants](83, noRoles),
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
