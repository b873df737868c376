package protocol

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// kind is the wire tag of a message type. A released kind is never reassigned: 85, 86, 185 and 186 are retired.
type kind uint8

type registration struct {
	kind      kind
	roles     Role             // The roles that may send the message as a request.
	standings CredentialStatus // The restricted standings in which they may.
	format    FormatVersion    // The version that introduced the message.
	create    func() Message
}

func register[Struct any, Pointer interface {
	*Struct
	Message
}](tag kind, roles Role) registration {
	return registration{kind: tag, roles: roles, create: func() Message { return Pointer(new(Struct)) }}
}

// custodyRegistrations uses kinds 1 to 79.
var custodyRegistrations = []registration{
	register[Error](1, noRoles),
	register[Done](2, noRoles),
	register[Ping](3, allRoles),
	register[GroupRequest](4, allRoles).admitRestricted(CredentialRevoked),
	register[GroupResponse](5, noRoles),

	register[PrepareHandoff](10, RolePeer).admitRestricted(CredentialRevoked),
	register[PrepareStore](11, storeRoles),
	register[Prepared](12, noRoles),
	register[Commit](13, RolePeer),
	register[Outcome](14, noRoles),
	register[Abort](15, RolePeer|storeRoles).admitRestricted(CredentialRevoked),
	register[Delete](16, writerRoles),
	register[ReportDamage](17, RolePeer).admitRestricted(CredentialRevoked),
	register[ConfirmWipes](18, noRoles),
	register[Adopt](19, RoleAdministrator),
	register[Describe](20, RoleAdministrator),
	register[FinishRecovery](21, RoleAdministrator),
	register[RecordProgress](22, RoleAdministrator),
	register[RecoveryProgress](23, noRoles),

	register[Locate](30, allRoles),
	register[ConfirmRead](31, allRoles),
	register[Location](32, noRoles),
	register[GetRecord](33, readerRoles),
	register[Record](34, noRoles),
	register[ListRecords](35, readerRoles),
	register[RecordPage](36, noRoles),
	register[CheckCopies](37, RolePeer|RoleAdministrator).admitRestricted(CredentialRevoked),
	register[CopyStatuses](38, noRoles),
	register[GetPlacementHints](39, RolePeer).admitRestricted(CredentialRevoked),
	register[PlacementHints](40, noRoles),
	register[GetGroupStatus](41, readerRoles),
	register[GroupStatus](42, noRoles),
	register[GetEvents](43, readerRoles),
	register[EventPage](44, noRoles),

	register[Offer](50, RolePeer).admitRestricted(CredentialRevoked),
	register[Recheck](51, RolePeer),
	register[CopyNotification](52, RolePeer),
	register[StreamHeader](53, RolePeer|storeRoles).admitRestricted(CredentialRevoked),
	register[ReadRequest](54, readerRoles),
	register[ReadHeader](55, noRoles),
	register[ProbeTransfer](56, RolePeer),
	register[ReadBatchRequest](57, readerRoles),
	register[LoadReport](58, noRoles),

	register[RaftBatch](60, RolePeer),
	register[SnapshotChunk](61, RolePeer),
	register[ReplicaGone](62, RolePeer),
	register[RecordWatermarks](63, RolePeer),
	register[PollReplica](64, RolePeer|RoleAdministrator),
	register[ReplicaState](65, noRoles),
	register[ProbeMembership](66, RolePeer),
	register[ReplicaCount](67, noRoles),
	register[CreateReplica](68, RolePeer),
	register[Member](69, noRoles),
	register[RecoverGroup](70, RoleAdministrator),
	register[GroupConfig](71, noRoles),

	register[CheckTransfer](72, RolePeer).admitRestricted(CredentialRevoked).since(FormatVersioned),
	register[CheckedTransfer](73, noRoles).since(FormatVersioned),
	register[CheckUnlabelledBytes](74, RolePeer).admitRestricted(CredentialRevoked).since(FormatVersioned),
	register[UnlabelledBytesStatus](75, noRoles).since(FormatVersioned),
	register[DeclareFork](76, noRoles).since(FormatVersioned),
	register[ReleaseWitness](77, RolePeer).since(FormatTolerance),
}

var registrationsByKind, registrationsByType = indexRegistrations(
	slices.Concat(
		custodyRegistrations, collectionRegistrations, disputeRegistrations, gatherRegistrations, monitorRegistrations, formatRegistrations,
		parityRegistrations, uploadRegistrations, readRegistrations, viewRegistrations, directoryRegistrations, peerRegistrations,
		identityRegistrations, recoveryRegistrations, reachabilityRegistrations, membershipRegistrations, stagingRegistrations,
	))

func indexRegistrations(entries []registration) (map[kind]registration, map[reflect.Type]registration) {
	byKind, byType := map[kind]registration{}, map[reflect.Type]registration{}
	for _, entry := range entries {
		if _, exists := byKind[entry.kind]; exists {
			panic(fmt.Sprintf("message kind %d is registered twice", entry.kind))
		}
		byKind[entry.kind], byType[reflect.TypeOf(entry.create())] = entry, entry
	}
	return byKind, byType
}

// Authorize returns a CodeDenied error unless the caller's role, standing and scope let it send the message as a request.
func Authorize(caller Caller, message Message) *Error {
	if message == errObsoleteRelease {
		return errObsoleteRelease
	}
	entry := registrationsByType[reflect.TypeOf(message)]
	if !entry.admitsStanding(caller) {
		return NewCredentialDenial(caller)
	}
	if entry.roles&caller.Role == 0 {
		return NewError(CodeDenied, "role %s of %s does not permit %s", caller.Role, caller.ID, GetMessageName(message))
	}
	return authorizeScope(caller, message)
}

// CreateEmptyMessages returns a zero value of every registered message type, in the order of their kinds.
func CreateEmptyMessages() (messages []Message) {
	for _, tag := range slices.Sorted(maps.Keys(registrationsByKind)) {
		messages = append(messages, registrationsByKind[tag].create())
	}
	return messages
}

// GetMessageName returns the name of a message's type, for logs and errors.
func GetMessageName(message Message) string {
	if message == nil {
		return "<nil>"
	}
	return reflect.TypeOf(message).Elem().Name()
}

// GetOperationName is like GetMessageName, but names a GroupRequest or GroupResponse by its body.
func GetOperationName(message Message) string {
	switch container := message.(type) {
	case *GroupRequest:
		message = container.Body.Message
	case *GroupResponse:
		message = container.Body.Message
	}
	return GetMessageName(message)
}
