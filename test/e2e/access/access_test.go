package access

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const (
	peerRole          = protocol.RolePeer
	administratorRole = protocol.RoleAdministrator
	writerRoles       = protocol.RoleWriter | administratorRole
	storeRoles        = protocol.RoleDepositor | writerRoles
	readerRoles       = protocol.RoleReader | storeRoles
	allRoles          = peerRole | readerRoles
)

// accessRule states which roles may send a message, and on which path. The zero value is for a message that is no request.
type accessRule struct {
	roles          protocol.Role
	path           requestPath
	otherPath      requestPath // Empty if there is only one.
	isNotification bool
	standings      protocol.CredentialStatus // The restricted standings that may send it too.
	isForSalvage   bool                      // A revoked peer may send it only during a salvage, which its handler checks.
}

// accessRules repeats the registry's rules on purpose, so that a change of either needs a change of the other.
var accessRules = map[string]accessRule{
	"Ping":             {roles: allRoles, path: controlPath},
	"GroupRequest":     {roles: allRoles, path: controlPath, standings: protocol.CredentialRevoked},
	"GetView":          {roles: allRoles, path: controlPath, standings: protocol.CredentialRevoked},
	"PollReplica":      {roles: peerRole | administratorRole, path: controlPath},
	"CompareDirectory": {roles: peerRole | administratorRole, path: controlPath},
	"PullDirectory":    {roles: peerRole | administratorRole, path: controlPath},
	"Splice":           {roles: allRoles, path: dataPath},
	"ReadReplica":      {roles: allRoles, path: groupPath},
	"ConfirmRead":      {roles: allRoles, path: groupPath},

	"Offer":            {roles: peerRole, path: controlPath, otherPath: dataPath, isForSalvage: true},
	"GetOwnRecord":     {roles: peerRole, path: controlPath},
	"AnnounceRecord":   {roles: peerRole, path: controlPath, standings: protocol.CredentialExpired},
	"Instance":         {roles: peerRole, path: controlPath},
	"Recheck":          {roles: peerRole, path: controlPath},
	"CopyNotification": {roles: peerRole, path: controlPath},
	"ProbePeer":        {roles: peerRole, path: controlPath},
	"ProbeTransfer":    {roles: peerRole, path: controlPath},
	"SnapshotChunk":    {roles: peerRole, path: controlPath},
	"ProbeMembership":  {roles: peerRole, path: controlPath},

	"CreateReplica":        {roles: peerRole, path: controlPath},
	"SaveMonitorRecord":    {roles: peerRole, path: controlPath},
	"DialBack":             {roles: allRoles, path: controlPath, standings: protocol.CredentialExpired},
	"Introduce":            {roles: peerRole, path: dataPath},
	"AttachRelay":          {roles: peerRole, path: dataPath, standings: protocol.CredentialExpired},
	"OfferRelayLeg":        {roles: peerRole, path: dataPath, standings: protocol.CredentialExpired},
	"RaftBatch":            {roles: peerRole, path: controlPath, isNotification: true},
	"ReplicaGone":          {roles: peerRole, path: controlPath, isNotification: true},
	"RecordWatermarks":     {roles: peerRole, path: controlPath, isNotification: true},
	"MergeSurvivor":        {roles: peerRole, path: groupPath},
	"PrepareHandoff":       {roles: peerRole, path: groupPath, isForSalvage: true},
	"Commit":               {roles: peerRole, path: groupPath},
	"ReleaseWitness":       {roles: peerRole, path: groupPath},
	"ReportDamage":         {roles: peerRole, path: groupPath, standings: protocol.CredentialRevoked},
	"CheckTransfer":        {roles: peerRole, path: groupPath, isForSalvage: true},
	"CheckUnlabelledBytes": {roles: peerRole, path: groupPath, standings: protocol.CredentialRevoked},
	"GetPlacementHints":    {roles: peerRole, path: groupPath, isForSalvage: true},

	"Abort":            {roles: peerRole | storeRoles, path: groupPath, isForSalvage: true},
	"StreamHeader":     {roles: peerRole | storeRoles, path: dataPath, isForSalvage: true},
	"CheckCopies":      {roles: peerRole | administratorRole, path: groupPath, standings: protocol.CredentialRevoked},
	"CompareParts":     {roles: peerRole | administratorRole, path: controlPath},
	"DirectoryEntries": {roles: peerRole | administratorRole, path: controlPath},

	"GetPeerStatus":    {roles: administratorRole, path: controlPath},
	"VerifyCopies":     {roles: readerRoles, path: controlPath},
	"FindRetiredPeers": {roles: readerRoles, path: controlPath},
	"Locate":           {roles: allRoles, path: groupPath},
	"GetRecord":        {roles: readerRoles, path: groupPath},
	"ListRecords":      {roles: readerRoles, path: groupPath},
	"GetGroupStatus":   {roles: readerRoles, path: groupPath},
	"GetEvents":        {roles: readerRoles, path: groupPath},
	"ReadRequest":      {roles: readerRoles, path: dataPath},
	"ReadBatchRequest": {roles: readerRoles, path: dataPath},

	"GatherRecords":      {roles: readerRoles, path: controlPath},
	"GatherPeerStatuses": {roles: administratorRole, path: controlPath},
	"DelegatedRequest":   {roles: peerRole, path: controlPath},
	"GatheredRecords":    {}, "GatheredPeerStatuses": {},

	"StartDerivation":   {roles: peerRole, path: controlPath},
	"CheckFormerCopies": {roles: peerRole, path: controlPath},
	"GetDerivation":     {roles: peerRole, path: groupPath},
	"ConfirmColumns":    {roles: peerRole, path: groupPath},
	"ReleaseParity":     {roles: peerRole, path: groupPath},
	"DisperseShards":    {roles: peerRole, path: controlPath},
	"ColumnRequest":     {roles: allRoles, path: dataPath},
	"ReportSources":     {roles: allRoles, path: groupPath},
	"GetStripes":        {roles: readerRoles, path: groupPath},
	"AwaitProtection":   {roles: readerRoles, path: groupPath},
	"GetStagedStore":    {roles: storeRoles, path: groupPath},

	"PrepareDerivation": {}, "RemoveParity": {}, "MarkHolders": {}, "Derivation": {}, "ColumnHeader": {}, "ColumnGrants": {}, "ObjectStripes": {}, "Protection": {},
	"SetParityPolicy": {}, "HandoffRefusal": {}, "Stage": {}, "StagedStore": {},

	"OpenUpload":            {roles: storeRoles, path: groupPath},
	"EndUpload":             {roles: storeRoles, path: groupPath},
	"ListChunks":            {roles: readerRoles, path: groupPath},
	"DiscardOrphanedChunks": {roles: administratorRole, path: groupPath},
	"ClearFormerHolder":     {roles: administratorRole, path: groupPath},
	"TrimUpload":            {roles: administratorRole, path: groupPath},
	"OpenedUpload":          {}, "CollectUploads": {},

	"PrepareStore": {roles: storeRoles, path: groupPath},
	"Delete":       {roles: writerRoles, path: groupPath},

	"RecoverGroup":     {roles: administratorRole, path: controlPath},
	"ListCopies":       {roles: peerRole | administratorRole, path: controlPath},
	"GetCertificate":   {roles: administratorRole, path: controlPath},
	"RenewCertificate": {roles: administratorRole, path: controlPath},
	"SetCollections":   {roles: administratorRole, path: groupPath},
	"ChangeCollection": {roles: administratorRole, path: groupPath},
	"Adopt":            {roles: administratorRole, path: groupPath},
	"DiscardVersions":  {roles: administratorRole, path: groupPath},
	"Describe":         {roles: administratorRole, path: groupPath},
	"PollGroups":       {roles: administratorRole, path: controlPath},
	"ClaimGenerations": {roles: administratorRole, path: controlPath},
	"RecordProgress":   {roles: administratorRole, path: groupPath},
	"FinishRecovery":   {roles: administratorRole, path: groupPath},

	"ProbeResult": {}, "DialBackResult": {}, "RelayLegDemand": {}, "Introduction": {},
	"SalvageReport":    {roles: peerRole, path: controlPath, standings: protocol.CredentialRevoked},
	"GetSalvageReport": {roles: administratorRole, path: controlPath},

	"View": {}, "Revocation": {}, "SetMonitors": {}, "MonitorRecord": {},
	"RaiseFormat": {}, "DeclareFork": {}, "CheckedTransfer": {}, "UnlabelledBytesStatus": {}, "AddDisputes": {}, "EndDisputes": {}, "ConfirmWipes": {}, "Error": {}, "Done": {}, "GroupResponse": {}, "Prepared": {}, "Outcome": {}, "Location": {}, "Record": {},
	"RecordPage": {}, "CopyStatuses": {}, "PlacementHints": {}, "LoadReport": {}, "GroupStatus": {}, "EventPage": {}, "ReadHeader": {}, "ReplicaState": {},
	"ReplicaCount": {}, "Member": {}, "GroupConfig": {}, "DirectoryDigests": {}, "DirectoryPage": {}, "PeerStatus": {}, "CopyPage": {},
	"AbsentCopies": {}, "RetiredPeers": {}, "PeerCertificate": {}, "OwnRecord": {}, "RejectedObjects": {}, "RecoveryProgress": {},
	"GroupStates": {}, "ReplicaReport": {}, "ClaimGrants": {}, "CollectionStates": {},
}

func TestEachRoleCanSendOnlyItsOwnRequests(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	callers := []*rawCaller{
		c.loadPeerCaller(c.witnesses[1]), c.inviteClient(protocol.RoleReader, time.Hour), c.inviteClient(protocol.RoleDepositor, time.Hour),
		c.loadProfileCaller(c.GetClientProfilePath()), c.loadProfileCaller(c.GetAdminProfilePath()),
	}
	messages := listEncodableMessages()
	if len(messages) != len(accessRules) {
		t.Errorf("the registry has %d messages, and accessRules has %d", len(messages), len(accessRules))
	}
	for _, message := range messages {
		name := protocol.GetMessageName(message)
		rule, isStated := accessRules[name]
		if !isStated {
			t.Errorf("accessRules has no rule for %s", name)
			continue
		}
		for _, caller := range callers {
			if header, isHeader := message.(*protocol.StreamHeader); isHeader && caller.Role != peerRole {
				header.Purpose = protocol.PurposeStore
			}
			if query, isConfirmation := message.(*protocol.ConfirmColumns); isConfirmation {
				query.Requester = callers[1].Caller // The group also checks for whom a holder asks.
			}
			if request, isColumnRequest := message.(*protocol.ColumnRequest); isColumnRequest {
				request.Transfer = 0
				if caller.Role == peerRole { // A peer asks only for a derivation.
					request.Transfer = 1
				}
			}
			for _, path := range listPaths(message) {
				switch target := c.witnesses[0]; {
				case rule.roles&caller.Role == 0:
					caller.expectCode(target, path, message, protocol.CodeDenied)
				case path != rule.path && path != rule.otherPath:
					caller.expectCode(target, path, message, protocol.CodeInvalid)
				default:
					if reply := caller.getReply(target, path, message); getReplyCode(reply) == protocol.CodeDenied {
						t.Errorf("%s %s was denied: %v", caller.Role, name, reply)
					}
				}
			}
		}
	}
}

func TestOnlyThePartiesActOnAnObjectOrTransfer(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	documents := testcluster.Documents{"bucket/document": []byte("contents")}
	c.PutDocuments(documents)
	holder, witness := c.GetHolder("bucket/document"), c.witnesses[0]
	others := slices.DeleteFunc(slices.Clone(c.nonWitnesses), func(peer *testcluster.Peer) bool { return peer == holder })
	receiver, sender, unrelatedCaller := others[0], c.loadPeerCaller(holder), c.loadPeerCaller(others[1])
	reader, writer := c.inviteClient(protocol.RoleReader, time.Hour), c.loadProfileCaller(c.GetClientProfilePath())
	query := &protocol.GetRecord{Object: c.StatDocument("bucket/document").ObjectID}
	before := reader.getReply(witness, groupPath, query).(*protocol.Record)
	label, copies := before.Label, []protocol.CopyRef{before.Label.GetRef()}

	unrelatedCaller.expectCode(holder, dataPath, &protocol.ReadRequest{Object: label.Object, Length: -1}, protocol.CodeDenied)
	unrelatedCaller.expectCode(witness, groupPath, &protocol.ReportDamage{Damage: protocol.CodeMissing, Copies: copies}, protocol.CodeOK)
	unrelatedCaller.expectCode(receiver, dataPath, &protocol.StreamHeader{Purpose: protocol.PurposeStore}, protocol.CodeDenied)
	writer.expectCode(receiver, dataPath, &protocol.StreamHeader{Purpose: protocol.PurposeRotation}, protocol.CodeDenied)
	handoff := &protocol.PrepareHandoff{Receiver: receiver.ID, Copies: copies}
	if codes := unrelatedCaller.getReply(witness, groupPath, handoff).(*protocol.Prepared).Codes; codes[0] != protocol.CodeNotHolder {
		t.Errorf("a handoff by a peer that is not the holder has code %s", codes[0])
	}

	// The leader aborts an idle transfer after some seconds, and a round that it overtakes proves nothing.
	var codes []protocol.Code
	c.WaitUntil("the requests of one round reach a pending transfer", func(context.Context) error {
		handoff.Attempt.Number++
		transfer := sender.getReply(witness, groupPath, handoff).(*protocol.Prepared).Transfer
		commit := &protocol.Commit{Transfer: transfer, Objects: []protocol.VerifiedObject{{Object: label.Object, Digest: label.Digest}}}
		codes = []protocol.Code{
			getReplyCode(unrelatedCaller.getReply(witness, groupPath, commit)),
			getReplyCode(sender.getReply(witness, groupPath, commit)),
			getReplyCode(unrelatedCaller.getReply(witness, groupPath, &protocol.Abort{Transfer: transfer})),
			getReplyCode(writer.getReply(witness, groupPath, &protocol.Abort{Transfer: transfer})),
		}
		if sender.getReply(witness, groupPath, handoff).(*protocol.Prepared).Transfer != transfer {
			return fmt.Errorf("transfer %d ended after the replies %v", transfer, codes)
		}
		return nil
	})
	if slices.ContainsFunc(codes, func(code protocol.Code) bool { return code != protocol.CodeDenied }) {
		t.Errorf("commits and aborts by others have the codes %v, expected only denied", codes)
	}

	for _, caller := range []*rawCaller{unrelatedCaller, reader} {
		for _, target := range c.witnesses {
			forwarded := &protocol.GroupRequest{Origin: writer.Caller, Body: protocol.Operation{Message: &protocol.Delete{Object: label.Object}}}
			caller.expectCode(target, controlPath, forwarded, protocol.CodeNotWitness)
		}
	}
	if after := reader.getReply(witness, groupPath, query).(*protocol.Record); after.Label != label || after.History != before.History || after.Damage != protocol.CodeOK {
		t.Errorf("the record is %+v, expected %+v", after, before)
	}
	c.ExpectDocuments(documents)
}

func TestOnlyWitnessesActOnAReplica(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	unrelatedCaller, administrator := c.loadPeerCaller(c.nonWitnesses[0]), c.loadProfileCaller(c.GetAdminProfilePath())
	unrelatedCaller.expectCode(c.nonWitnesses[1], controlPath, &protocol.CopyNotification{}, protocol.CodeDenied)
	unrelatedCaller.expectCode(c.nonWitnesses[1], controlPath, &protocol.ProbeMembership{}, protocol.CodeDenied)
	unrelatedCaller.expectCode(c.nonWitnesses[1], controlPath, &protocol.CreateReplica{}, protocol.CodeDenied)
	for _, witness := range c.witnesses {
		replica := administrator.getReply(witness, controlPath, &protocol.PollReplica{}).(*protocol.ReplicaState).Replica
		// From a witness, either the heartbeat or the watermark would retire the replica.
		heartbeat, err := proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(replica)), Term: new(uint64(1000)), Commit: new(uint64(1000)),
		})
		testassert.RequireNoError(t, err)
		marks := []protocol.Watermark{{Replica: replica, Sequence: math.MaxUint64}}
		unrelatedCaller.getReply(witness, controlPath, &protocol.RaftBatch{Packets: []protocol.RaftPacket{{Message: heartbeat, Watermarks: marks}}})
		unrelatedCaller.getReply(witness, controlPath, &protocol.RecordWatermarks{Watermarks: marks})
		if state := administrator.getReply(witness, controlPath, &protocol.PollReplica{}).(*protocol.ReplicaState); state.IsRetired || state.Term >= 1000 {
			t.Errorf("messages of a peer outside the group changed replica %+v", state)
		}
		unrelatedCaller.expectCode(witness, controlPath, &protocol.SnapshotChunk{Replica: replica}, protocol.CodeDenied)
	}
}

func TestOnlyTheOrderKeyGivesOrders(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	target, peer, administrator := c.nonWitnesses[0], c.loadPeerCaller(c.witnesses[0]), c.loadProfileCaller(c.GetAdminProfilePath())
	pushAlert := func(caller *rawCaller, key ed25519.PrivateKey, expected protocol.Code) {
		t.Helper()
		order := directory.SignOrder(key, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Peers: []protocol.PeerID{target.ID}})
		caller.expectCode(target, controlPath, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{order}}, expected)
		status := administrator.getReply(target, controlPath, &protocol.GetPeerStatus{}).(*protocol.PeerStatus)
		if status.IsEvacuating != (expected == protocol.CodeOK) {
			t.Errorf("IsEvacuating is %t after an alert with code %s", status.IsEvacuating, expected)
		}
	}
	orderKey, otherKey := ed25519.PrivateKey(c.loadAdministratorProfile().OrderSigningKey), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	administrator.expectCode(target, controlPath, &protocol.DirectoryEntries{Routes: []protocol.GroupConfig{{}}}, protocol.CodeDenied)
	pushAlert(peer, otherKey, protocol.CodeInvalid)
	pushAlert(administrator, otherKey, protocol.CodeInvalid)
	pushAlert(c.loadProfileCaller(c.GetClientProfilePath()), orderKey, protocol.CodeDenied)
	pushAlert(administrator, orderKey, protocol.CodeOK)
}

func TestRevokedExpiredAndForeignCertificatesCanDoNothing(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	target := c.witnesses[0]
	revoked := []*rawCaller{c.loadPeerCaller(c.nonWitnesses[0]), c.inviteClient(protocol.RoleWriter, time.Hour)}
	for _, caller := range revoked {
		caller.expectCode(target, controlPath, &protocol.Ping{}, protocol.CodeOK)
		_, err := c.Admin.RevokeIDs(t.Context(), admin.RevokeOptions{Mode: admin.RevokeForced}, caller.ID)
		testassert.RequireNoError(t, err)
		c.WaitUntil("the revocation closes the open connection", func(context.Context) error {
			if _, err := caller.callPeer(target, &protocol.Ping{}); err == nil {
				return errors.New("the peer still answers")
			}
			return nil
		})
	}
	expired := c.inviteClient(protocol.RoleWriter, -time.Hour)
	for caller, standing := range map[*rawCaller]protocol.CredentialStatus{
		revoked[0]: protocol.CredentialRevoked, revoked[1]: protocol.CredentialRevoked, expired: protocol.CredentialExpired,
	} {
		for _, message := range listEncodableMessages() {
			if rule := accessRules[protocol.GetMessageName(message)]; rule.standings&standing != 0 && rule.roles&caller.Role != 0 {
				continue
			}
			for _, path := range listPaths(message) {
				expected, rule := protocol.CodeDenied, accessRules[protocol.GetMessageName(message)]
				if rule.isForSalvage && caller.Role == peerRole && standing == protocol.CredentialRevoked && path != rule.path && path != rule.otherPath && path != groupPath {
					expected = protocol.CodeInvalid
				}
				caller.expectCode(target, path, message, expected)
			}
		}
	}
	for _, path := range requestPaths {
		_, err := newRawCaller(t, harness.CreateForeignIdentity(t)).sendRequest(target, path, &protocol.Ping{})
		testassert.RequireErrorText(t, err, "tls: protocol version not supported")
	}
}

func TestOnlyARecoveryListsCopiesAndReadsKeptVersions(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	target, witness := c.nonWitnesses[0], c.loadPeerCaller(c.witnesses[0])
	for _, query := range []*protocol.ListCopies{{}, {Groups: []protocol.GroupID{0}, Fences: []protocol.GroupConfig{{}}}} {
		witness.expectCode(target, controlPath, query, protocol.CodeNotWitness)
	}
	c.loadProfileCaller(c.GetClientProfilePath()).expectCode(target, dataPath, &protocol.ReadRequest{KeptVersion: 2}, protocol.CodeDenied)
}
