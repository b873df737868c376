package routing

import (
	"testing"

	"custody/internal/protocol"
)

// newStartingClient returns a client whose first comparison is asking 5 of its 20 contacts.
func newStartingClient(receivedByteCount *uint64) *clientFixture {
	f := newClientFixture()
	f.viewer.hasView, f.viewer.GetReceivedByteCount = false, func() uint64 { return *receivedByteCount }
	for id := range protocol.PeerID(20) {
		f.viewer.ProfileContacts = append(f.viewer.ProfileContacts, Contact{ID: id + 1, Address: "contact:7100"})
	}
	f.viewer.compareViews()
	return f
}

func TestFirstComparisonAsksMoreContactsOnlyWhileNothingArrives(t *testing.T) {
	for receivedSize, expectedCount := range map[uint64]int{0: 2 * comparedPeerCount, 2 * minProgressSize: comparedPeerCount} {
		var receivedByteCount uint64
		f := newStartingClient(&receivedByteCount)
		advanceTick := func() {
			f.now, receivedByteCount = f.now+pollHedgeDelay, receivedByteCount+receivedSize
			f.reactor.Flush()
		}
		if advanceTick(); len(f.viewer.comparison.asking) != expectedCount {
			t.Errorf("after %d bytes it asks %d contacts, expected %d", receivedSize, len(f.viewer.comparison.asking), expectedCount)
		}
		for f.now < maxProgressPeriod {
			advanceTick()
		}
		if len(f.viewer.comparison.asking) == comparedPeerCount {
			t.Errorf("with %d bytes in each tick it has asked no further contact within %s", receivedSize, maxProgressPeriod)
		}
	}
}

func TestOnlyAConnectedPeerNamesAHolderBeforeTheFirstComparisonEnds(t *testing.T) {
	const holder, source = 50, 1
	for name, scenario := range map[string]struct {
		connectedPeers []protocol.PeerID
		retiredPeer    protocol.PeerID
		response       protocol.GroupResponse
		expected       bool
	}{
		"three connected views": {connectedPeers: []protocol.PeerID{source, 2, 3}, expected: true},
		"two connected views":   {connectedPeers: []protocol.PeerID{source, 2}},
		"unconnected source":    {connectedPeers: []protocol.PeerID{2, 3, 4}},
		"revoked source":        {connectedPeers: []protocol.PeerID{source, 2, 3, 4}, retiredPeer: source},
		"revoked holder":        {connectedPeers: []protocol.PeerID{source, 2, 3}, retiredPeer: holder},
		"isolated witness":      {connectedPeers: []protocol.PeerID{source, 2, 3}, response: protocol.GroupResponse{IsIsolated: true}},
	} {
		v := newStartingClient(new(uint64)).viewer
		for _, peer := range scenario.connectedPeers {
			v.comparison.views = append(v.comparison.views, peerView{Contact{ID: peer}, &protocol.View{IsConnected: true}})
		}
		v.retired[scenario.retiredPeer] = true
		scenario.response.Body.Message = &protocol.Location{Holder: holder}
		if isHint := v.isEarlyHint(source, &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.Locate{}}}, &scenario.response); isHint != scenario.expected {
			t.Errorf("%s: isEarlyHint is %t, expected %t", name, isHint, scenario.expected)
		}
		if v.isEarlyHint(source, &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ConfirmRead{}}}, &scenario.response) {
			t.Errorf("%s: a confirmation counts as a hint", name)
		}
	}
}
