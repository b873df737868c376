package peer

import (
	"crypto/ed25519"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRevocationIsNoDepartureInAnAnnouncement(t *testing.T) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	table := directory.NewTable(directory.Archive{GroupCount: 1, OrderKey: publicKey})
	table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Revision: 1})
	testassert.RequireValue(table.MergeOrder(directory.SignOrder(privateKey, protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{1}})))
	caller := protocol.Caller{ID: 1, Role: protocol.RolePeer, Standing: protocol.CredentialExpired}
	for state, isAccepted := range map[protocol.PeerState]bool{protocol.PeerDanger: true, protocol.PeerLeft: false} {
		if refusal := checkAnnouncement(table, caller, protocol.PeerRecord{ID: 1, Revision: 2, State: state}); (refusal == nil) != isAccepted {
			t.Errorf("the refusal of state %s is %v", state, refusal)
		}
	}
}

func TestExpiredPeerCannotAnnounceADepartureOrAReturn(t *testing.T) {
	for _, testCase := range []struct {
		standing         protocol.CredentialStatus
		known, announced protocol.PeerState
		isAccepted       bool
	}{
		{protocol.CredentialExpired, protocol.PeerActive, protocol.PeerDanger, true},
		{protocol.CredentialExpired, protocol.PeerLeaving, protocol.PeerLeft, false},
		{protocol.CredentialExpired, protocol.PeerLeft, protocol.PeerActive, false},
		{protocol.CredentialValid, protocol.PeerLeaving, protocol.PeerLeft, true},
	} {
		table := directory.NewTable(directory.Archive{GroupCount: 1})
		table.Peers.MergePeer(protocol.PeerRecord{ID: 1, Revision: 1, State: testCase.known})
		caller := protocol.Caller{ID: 1, Role: protocol.RolePeer, Standing: testCase.standing}
		if refusal := checkAnnouncement(table, caller, protocol.PeerRecord{ID: 1, Revision: 2, State: testCase.announced}); (refusal == nil) != testCase.isAccepted {
			t.Errorf("%+v: the refusal is %v", testCase, refusal)
		}
	}
}
