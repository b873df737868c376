package access

import (
	"context"
	"errors"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func (r *rawCaller) signDelegation(delegation protocol.Delegation) protocol.Delegation {
	delegation.Certificate, delegation.Signature = r.SignMessage(delegation.GetSignedBytes())
	return delegation
}

func TestDelegationGivesOneGathererOneQueryWithTheRightsOfItsSigner(t *testing.T) {
	t.Parallel()
	c := startAccessCluster(t)
	c.PutDocuments(testcluster.Documents{"bucket/document": []byte("contents")})
	target, gatherer, unrelatedCaller := c.witnesses[0], c.loadPeerCaller(c.nonWitnesses[0]), c.loadPeerCaller(c.nonWitnesses[1])
	reader, administrator := c.inviteClient(protocol.RoleReader, time.Hour), c.loadProfileCaller(c.GetAdminProfilePath())
	signWith := func(signer *rawCaller, change func(*protocol.Delegation)) *protocol.DelegatedRequest {
		delegation := protocol.Delegation{Gatherer: gatherer.ID, SignedAt: protocol.NewTimestamp(time.Now())}
		if change != nil {
			change(&delegation)
		}
		return &protocol.DelegatedRequest{Delegation: signer.signDelegation(delegation)}
	}
	sendRequest := func(request *protocol.DelegatedRequest) protocol.Message {
		reply := testassert.RequireValue(gatherer.callPeer(target, request))
		if response, isResponse := reply.(*protocol.GroupResponse); isResponse {
			return response.Body.Message
		}
		return reply
	}
	valid := signWith(reader, nil)
	c.WaitUntil("the delegated listing has the document", func(context.Context) error {
		if page, isPage := sendRequest(valid).(*protocol.RecordPage); !isPage || len(page.Records) != 1 {
			return errors.New("the reply is no page with one record")
		}
		return nil
	})
	unrelatedCaller.expectCode(target, controlPath, valid, protocol.CodeInvalid)
	administrator.expectCode(c.nonWitnesses[0], controlPath, &protocol.GatherRecords{Delegation: valid.Delegation}, protocol.CodeDenied)

	changed, askForStatus := *valid, func(d *protocol.Delegation) { d.IsForPeerStatus = true }
	changed.Delegation.Query.Shallow = true
	for name, request := range map[string]*protocol.DelegatedRequest{
		"a changed query":          &changed,
		"an old delegation":        signWith(reader, func(d *protocol.Delegation) { d.SignedAt = protocol.NewTimestamp(time.Now().Add(-time.Hour)) }),
		"a future delegation":      signWith(reader, func(d *protocol.Delegation) { d.SignedAt = protocol.NewTimestamp(time.Now().Add(time.Hour)) }),
		"a peer's signature":       signWith(gatherer, nil),
		"an expired certificate":   signWith(c.inviteClient(protocol.RoleReader, -time.Hour), nil),
		"a reader's status":        signWith(reader, askForStatus),
		"a reader's kept versions": signWith(reader, func(d *protocol.Delegation) { d.Query.ListsKept = true }),
	} {
		if reply := sendRequest(request); getReplyCode(reply) != protocol.CodeDenied {
			t.Errorf("the reply to %s is %+v, expected a denial", name, reply)
		}
	}
	if status, isStatus := sendRequest(signWith(administrator, askForStatus)).(*protocol.PeerStatus); !isStatus || status.Record.ID != target.ID {
		t.Errorf("an administrator's delegation got the status %+v, expected that of %s", status, target.ID)
	}

	_, err := c.Admin.RevokeIDs(t.Context(), admin.RevokeOptions{Mode: admin.RevokeForced}, reader.ID)
	testassert.RequireNoError(t, err)
	c.WaitUntil("the revocation ends the delegation", func(context.Context) error {
		if getReplyCode(sendRequest(valid)) != protocol.CodeDenied {
			return errors.New("the witness still answers")
		}
		return nil
	})
}
