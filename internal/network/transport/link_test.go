package transport

import (
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestLinkReplacesOnlyASpliceWithAnUnansweredPing(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay := archive.startPeer(1, Options{})
	holder, client := archive.startOutboundOnlyPeer(2, relay), archive.createClient(Options{})
	// expirePing backdates an unanswered Ping by StallTimeout, and returns the link's connection.
	expirePing := func(peer protocol.PeerID) *controlConnection {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		c := client.links[peer].current
		if !c.unansweredPingAt.IsZero() {
			c.unansweredPingAt = c.unansweredPingAt.Add(-client.config.StallTimeout)
		}
		return c
	}
	for _, peer := range []*testEndpoint{relay, holder} {
		client.sendMessage(peer.id, 2, &protocol.Ping{})
		receiveValue(t, peer.heldReplies)()
		receiveValue(t, client.arrivals)
		original := expirePing(peer.id)
		client.sendMessage(peer.id, 3, &protocol.Ping{})
		sendLateReply := receiveValue(t, peer.heldReplies)
		if expirePing(peer.id) != original {
			t.Fatalf("the connection to peer %s was replaced after an answered Ping", peer.id)
		}
		testassert.RequireNoError(t, client.callEcho(peer.id))
		if isReplaced := expirePing(peer.id) != original; isReplaced != (peer == holder) {
			t.Errorf("peer %s: isReplaced is %t after an unanswered Ping, expected %t", peer.id, isReplaced, peer == holder)
		}
		sendLateReply()
		if reply := receiveValue(t, client.arrivals); reply.Call != 3 {
			t.Errorf("received the reply to call %d, expected 3", reply.Call)
		}
	}
}
