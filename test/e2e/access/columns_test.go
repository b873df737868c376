package access

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func startParityCluster(t *testing.T) *accessCluster {
	options := testcluster.Options{PeerCount: 9, GroupCount: 1, PausesRotation: true, Parity: true, UsesBreakpoints: true}
	c := &accessCluster{t: t, Cluster: testcluster.Start(t, options)}
	c.witnesses, c.nonWitnesses = c.GetWitnesses(0), harness.ListNonWitnesses(c.Cluster)
	return c
}

// findDerivation returns a pending derivation with the work that its encoder gets.
func (c *accessCluster) findDerivation() (pending protocol.TransferStatus, work *protocol.Derivation) {
	c.WaitUntil("a derivation is pending", func(ctx context.Context) error {
		_, status, err := c.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeTransfers: true})
		if err != nil || len(status.Transfers) != 1 || status.Transfers[0].Sender != 0 {
			return fmt.Errorf("status is %+v, with error %w", status, err)
		}
		pending = status.Transfers[0]
		query := &protocol.GetDerivation{Transfer: pending.ID}
		work, err = protocol.CastReply[*protocol.Derivation](c.loadPeerCaller(c.GetPeer(pending.Receiver)).sendRequest(c.witnesses[0], groupPath, query))
		return err
	})
	return pending, work
}

func TestOnlyTheEncoderOfAPendingDerivationGetsKeysAndColumns(t *testing.T) {
	t.Parallel()
	c := startParityCluster(t)
	testassert.RequireNoError(t, c.Breakpoints.Arm(breakpoint.EncoderReserves))
	c.PutDocuments(testcluster.Documents{"bucket/document": []byte("contents")})
	pending, work := c.findDerivation()
	if row := testcluster.ParseJSON[map[string]any](c.RunCommand("transfers", "--json")); row["is_derivation"] != true || row["sender"] != nil {
		t.Errorf("transfers lists %v, expected a derivation without a sender", row)
	}
	if table := c.RunCommand("transfers").Stdout; strings.Contains(table, protocol.PeerID(0).String()) {
		t.Errorf("transfers prints %q, expected no zero ID", table)
	}
	member, witness := work.Jobs[0].Stripe.Shards[0], c.witnesses[0]
	holder := c.GetPeer(member.Holder)
	others := slices.DeleteFunc(slices.Clone(c.nonWitnesses), func(peer *testcluster.Peer) bool { return peer == holder || peer.ID == pending.Receiver })
	encoder, unrelatedCaller, source := c.loadPeerCaller(c.GetPeer(pending.Receiver)), c.loadPeerCaller(others[0]), c.loadPeerCaller(holder)
	columns := []protocol.ColumnRef{{Stripe: work.Jobs[0].Stripe.ID, Object: member.Label.Object}}
	request := &protocol.ColumnRequest{Transfer: pending.ID, Columns: columns, Length: -1}
	confirmation := &protocol.ConfirmColumns{Requester: encoder.Caller, Transfer: pending.ID, Columns: columns}

	memberLength := protocol.MinColumnCount * work.Jobs[0].Stripe.Length // A lone member is all columns of its stripe.
	if header, isHeader := encoder.getReply(holder, dataPath, request).(*protocol.ColumnHeader); !isHeader || header.Length != memberLength {
		t.Errorf("the encoder gets the header %+v, expected one of %d bytes", header, memberLength)
	}
	if header, isHeader := encoder.getReply(others[0], dataPath, request).(*protocol.ColumnHeader); !isHeader || header.Holder != holder.ID || header.Length != 0 {
		t.Errorf("another peer sends the header %+v, expected a redirect to %s", header, holder.ID)
	}
	for caller, expected := range map[*rawCaller]protocol.MemberKey{source: member.Key, unrelatedCaller: {}} {
		if actual := caller.getReply(witness, groupPath, confirmation).(*protocol.ColumnGrants).Grants[0].Key; actual != expected || member.Key == (protocol.MemberKey{}) {
			t.Errorf("peer %s gets the wrong key; the holder is %s", caller.ID, holder.ID)
		}
	}
	unrelatedCaller.expectCode(witness, groupPath, &protocol.GetDerivation{Transfer: pending.ID}, protocol.CodeDenied)
	unrelatedCaller.expectCode(witness, groupPath, &protocol.Commit{Transfer: pending.ID, Objects: []protocol.VerifiedObject{{Object: work.Jobs[0].Outputs[0].Object}}}, protocol.CodeDenied)
	unrelatedCaller.expectCode(witness, groupPath, &protocol.Abort{Transfer: pending.ID}, protocol.CodeDenied)
	unrelatedCaller.expectCode(holder, dataPath, request, protocol.CodeUnreachable) // The holder passes on the group's denial.
	unrelatedCaller.expectCode(holder, dataPath, &protocol.ColumnRequest{Columns: columns, Length: -1}, protocol.CodeDenied)
	unrelatedCaller.expectCode(others[1], dataPath, &protocol.StreamHeader{Purpose: protocol.PurposeDerivation, Transfer: pending.ID, Labels: work.Jobs[0].Outputs}, protocol.CodeDenied)
	c.loadProfileCaller(c.GetAdminProfilePath()).expectCode(holder, dataPath, request, protocol.CodeDenied)
	// A hint makes no peer an encoder, and cannot end the transfer.
	unrelatedCaller.expectCode(others[1], controlPath, &protocol.StartDerivation{Transfer: pending.ID}, protocol.CodeOK)
	if again, _ := c.findDerivation(); again.ID != pending.ID {
		t.Fatalf("transfer %d has ended, so the refusals prove nothing", pending.ID)
	}

	testassert.RequireNoError(t, c.Breakpoints.Release())
	c.WaitUntil("the former encoder gets no further column", func(context.Context) error {
		if reply := encoder.getReply(holder, dataPath, request); getReplyCode(reply) != protocol.CodeSuperseded {
			return fmt.Errorf("the reply is %+v", reply)
		}
		return nil
	})
	encoder.expectCode(witness, groupPath, &protocol.GetDerivation{Transfer: pending.ID}, protocol.CodeSuperseded)
}

func TestClientsReadParityOnlyAsColumnsAndWhileTheirCredentialIsValid(t *testing.T) {
	t.Parallel()
	c := startParityCluster(t)
	c.PutDocuments(testcluster.Documents{"bucket/document": []byte("contents")})
	reader, query := c.inviteClient(protocol.RoleReader, time.Hour), &protocol.GetStripes{Object: c.Client.GetObjectID("bucket/document")}
	var row protocol.ShardLocation
	c.WaitUntil("the document is protected, and its parity rests", func(context.Context) error {
		reply := reader.getReply(c.witnesses[0], groupPath, query).(*protocol.ObjectStripes)
		if !reply.Record.IsProtected {
			return fmt.Errorf("the record is %+v", reply.Record)
		}
		row = reply.Stripes[0].Shards[1]
		return nil
	})
	holder, id := c.GetPeer(row.Holder), row.Label.Object
	request := &protocol.ColumnRequest{Columns: []protocol.ColumnRef{{Stripe: id.GetStripe(), Object: id}}, Length: -1}
	administrator := c.loadProfileCaller(c.GetAdminProfilePath())
	for _, caller := range []*rawCaller{reader, c.inviteClient(protocol.RoleDepositor, time.Hour), administrator} {
		caller.expectCode(holder, dataPath, request, protocol.CodeOK)
		caller.expectCode(holder, dataPath, &protocol.ReadRequest{Object: id, Length: -1}, protocol.CodeInvalid)
		caller.expectCode(holder, dataPath, &protocol.ReadBatchRequest{Objects: []protocol.ObjectID{id}, Length: 100}, protocol.CodeInvalid)
	}
	administrator.expectCode(holder, dataPath, &protocol.ReadRequest{Object: id, Length: -1, KeptVersion: row.Label.Version}, protocol.CodeInvalid)
	c.inviteClient(protocol.RoleReader, -time.Hour).expectCode(holder, dataPath, request, protocol.CodeDenied)
	testassert.RequireValue(c.Admin.RevokeIDs(t.Context(), admin.RevokeOptions{Mode: admin.RevokeForced}, reader.ID))
	c.WaitUntil("the revoked reader gets no column", func(context.Context) error {
		if reply, err := reader.sendRequest(holder, dataPath, request); err != nil || getReplyCode(reply) != protocol.CodeDenied {
			return fmt.Errorf("the reply is %+v, with error %w", reply, err)
		}
		return nil
	})
}
