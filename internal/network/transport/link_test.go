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
		if !c.arrivalDeadline.IsZero() {
			c.arrivalDeadline = c.arrivalDeadline.Add(-client.config.StallTimeout)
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

func TestLinkReplacesASpliceThatIsSilentForTheTimeoutOfAnyCall(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	holder, client := archive.startOutboundOnlyPeer(2, archive.startPeer(1, Options{})), archive.createClient(Options{})
	testassert.RequireNoError(t, client.callEcho(holder.id))
	client.mutex.Lock()
	defer client.mutex.Unlock()
	c, stallTimeout := client.links[holder.id].current, client.config.StallTimeout
	request := protocol.Envelope{Call: 2, Body: protocol.Payload{Message: &protocol.GetPeerStatus{}}, Timeout: 2 * stallTimeout}
	c.checkSpliceLocked(request)
	for silenceCount := 1; silenceCount <= 2; silenceCount++ {
		c.arrivalDeadline = c.arrivalDeadline.Add(-stallTimeout)
		if c.checkSpliceLocked(request); c.isDraining() != (silenceCount == 2) {
			t.Errorf("isDraining is %t after %d stall timeouts, expected true only after the call's timeout of 2", c.isDraining(), silenceCount)
		}
	}
}
