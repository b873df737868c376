package transport

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestPeerUsesInboundConnection(t *testing.T) {
	archive := newTestArchive(t)
	first, second := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
	testassert.RequireCode(t, first.callEcho(2), protocol.CodeOK)
	testassert.RequireCode(t, second.callEcho(1), protocol.CodeOK)
	if statistics := second.GetStatistics(); statistics.DialCount != 0 || statistics.SentByteCount == 0 || statistics.ReceivedByteCount == 0 {
		t.Errorf("statistics are %+v, expected traffic without a dial", statistics)
	}
}

func TestDiallerWithoutListenerReceivesNoRequests(t *testing.T) {
	archive := newTestArchive(t)
	first := archive.startPeer(1, Options{})
	archive.startPeer(2, Options{})
	diagnostic := archive.createEndpoint(2, protocol.RolePeer, Options{})
	testassert.RequireCode(t, diagnostic.callEcho(1), protocol.CodeOK)
	testassert.RequireCode(t, first.callEcho(2), protocol.CodeOK)
	if count := first.GetStatistics().DialCount; count != 1 {
		t.Errorf("dial count is %d, expected 1", count)
	}
}

func TestSimultaneousDialsLeaveOneConnection(t *testing.T) {
	for range 20 {
		archive := newTestArchive(t)
		first, second := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
		result := make(chan error)
		go func() { result <- first.callEcho(2) }()
		testassert.RequireCode(t, second.callEcho(1), protocol.CodeOK)
		testassert.RequireCode(t, <-result, protocol.CodeOK)
		waitUntil(t, "at most one connection remains", func() bool { return first.getConnectionCount() <= 1 })
		testassert.RequireCode(t, first.callEcho(2), protocol.CodeOK)
	}
}

func TestRepliesReturnToClientsThatShareAnID(t *testing.T) {
	archive := newTestArchive(t)
	peer := archive.startPeer(1, Options{})
	first, second := archive.createClient(Options{}), archive.createClient(Options{})
	first.sendMessage(1, 7, &protocol.Ping{})
	sendHeldReply := receiveValue(t, peer.heldReplies)
	testassert.RequireCode(t, second.callEcho(1), protocol.CodeOK)
	sendHeldReply()
	if reply := receiveValue(t, first.arrivals); reply.Call != 7 {
		t.Errorf("reply is to call %d, expected 7", reply.Call)
	}
}

func TestEvictionWaitsForPendingReply(t *testing.T) {
	archive := newTestArchive(t)
	first, client := archive.startPeer(1, Options{}), archive.createClient(Options{MaxOutboundCount: 1})
	archive.startPeer(2, Options{})
	client.sendMessage(1, 7, &protocol.Ping{})
	sendHeldReply := receiveValue(t, first.heldReplies)
	testassert.RequireCode(t, client.callEcho(2), protocol.CodeOK)
	sendHeldReply()
	receiveValue(t, client.arrivals)
	waitUntil(t, "the evicted connection is closed", func() bool { return first.getConnectionCount() == 0 })
	testassert.RequireCode(t, client.callEcho(2), protocol.CodeOK)
	if count := client.GetStatistics().DialCount; count != 2 {
		t.Errorf("dial count is %d, expected 2: the most recent connection stays open", count)
	}
}

func TestConstantEvictionFailsNoCall(t *testing.T) {
	const peerCount, callCount = 4, 150
	archive := newTestArchive(t)
	var peers []*testEndpoint
	for index := range peerCount {
		peers = append(peers, archive.startPeer(protocol.PeerID(index+1), Options{MaxOutboundCount: 1}))
	}
	var callers sync.WaitGroup
	for index, peer := range peers {
		callers.Go(func() {
			for call := range callCount {
				if err := peer.callEcho(peers[(index+1+call%(peerCount-1))%peerCount].id); err != nil {
					t.Errorf("call %d of peer %s: %v", call, peer.id, err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestIdleExpiryReportsNoDisconnect(t *testing.T) {
	archive := newTestArchive(t)
	first, second := archive.startPeer(1, Options{IdleTimeout: 10 * time.Millisecond}), archive.startPeer(2, Options{})
	for range 3 {
		testassert.RequireCode(t, first.callEcho(2), protocol.CodeOK)
		waitUntil(t, "the connection expires", func() bool { return first.getConnectionCount()+second.getConnectionCount() == 0 })
	}
	first.Close()
	second.Close()
	if count := len(first.disconnects) + len(second.disconnects); count != 0 {
		t.Errorf("%d disconnects were reported, expected none", count)
	}
}

func TestOnlyARetainedConnectionOutlastsTheIdleTimeout(t *testing.T) {
	archive := newTestArchive(t)
	dialler := archive.startPeer(1, Options{})
	for _, id := range []protocol.PeerID{2, 3} {
		archive.startPeer(id, Options{})
		testassert.RequireCode(t, dialler.callEcho(id), protocol.CodeOK)
	}
	dialler.mutex.Lock()
	for c := range dialler.connections {
		c.lastUsed = c.lastUsed.Add(-2 * dialler.config.IdleTimeout)
	}
	dialler.mutex.Unlock()
	dialler.RetainConnection(2)
	dialler.sweepIdleConnections()
	if isRetainedOpen, isOtherOpen := dialler.IsConnected(2), dialler.IsConnected(3); !isRetainedOpen || isOtherOpen {
		t.Errorf("IsConnected is %t for the retained peer and %t for the other, expected true and false", isRetainedOpen, isOtherOpen)
	}
}

func TestSilentRetainedConnectionCarriesAKeepalive(t *testing.T) {
	archive := newTestArchive(t)
	dialler, acceptor := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
	testassert.RequireCode(t, dialler.callEcho(2), protocol.CodeOK)
	dialler.mutex.Lock()
	dialler.links[2].current.lastTrafficAt = time.Now().Add(-retainedKeepAliveDelay)
	dialler.mutex.Unlock()
	retainedAt := time.Now()
	dialler.RetainConnection(2)
	dialler.Flush()
	waitUntil(t, "the keepalive arrives", func() bool {
		acceptor.mutex.Lock()
		defer acceptor.mutex.Unlock()
		return acceptor.links[1].current.lastTrafficAt.After(retainedAt)
	})
}

func TestFullQueueDropsAndPreservesOrder(t *testing.T) {
	const messageCount = 64
	archive := newTestArchive(t)
	// Only a peer may send an Error.
	peer, client := archive.startPeer(1, Options{}), archive.createEndpoint(2, protocol.RolePeer, Options{})
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeOK)
	text := strings.Repeat("x", 1<<20)
	for index := range messageCount {
		client.Send(1, protocol.Envelope{Body: protocol.Payload{Message: &protocol.Error{Code: protocol.Code(index), Message: text}}})
	}
	client.Flush()
	droppedCount := int(client.GetStatistics().DroppedCount)
	if droppedCount == 0 {
		t.Fatalf("no message of %d MiB was dropped", messageCount)
	}
	previous := -1
	for range messageCount - droppedCount {
		message := receiveValue(t, peer.arrivals).Body.Message.(*protocol.Error)
		if int(message.Code) <= previous || message.Message != text {
			t.Fatalf("message %d after %d is out of order or damaged", message.Code, previous)
		}
		previous = int(message.Code)
	}
	client.sendMessage(1, 0, &protocol.Error{Message: strings.Repeat("x", protocol.MaxMessageSize)})
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeOK)
}

func TestBackoffFailsFastUntilAddressChanges(t *testing.T) {
	archive := newTestArchive(t)
	joinedPeer, client := archive.startPeer(2, Options{}), archive.createClient(Options{})
	archive.addresses.Store(protocol.PeerID(1), joinedPeer.getAddress())
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeUnreachable)
	client.mutex.Lock()
	client.links[1].failure.retryAt = time.Now().Add(time.Hour)
	client.mutex.Unlock()
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeUnreachable)
	if count := client.GetStatistics().FailedDialCount; count != 1 {
		t.Errorf("failed dial count is %d, expected 1", count)
	}
	peer := archive.startPeer(1, Options{})
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeOK)
	peer.Close()
	testassert.RequireCode(t, receiveValue(t, client.disconnects), protocol.CodeUnreachable)
}

func TestRevocationClosesAndDenies(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	archive.startPeer(2, Options{})
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeOK)
	testassert.RequireCode(t, client.exchangeEcho(t, 1, 10), protocol.CodeOK)
	testassert.RequireCode(t, peer.callEcho(2), protocol.CodeOK)
	peer.revokedIDs.Store(client.id, true)
	peer.revokedIDs.Store(protocol.PeerID(2), true)
	peer.CloseRevoked(peer.isRevoked)
	testassert.RequireCode(t, receiveValue(t, client.disconnects), protocol.CodeUnreachable)
	requireRevokedRemote(t, receiveValue(t, peer.disconnects))
	client.expectStanding(t, 1, protocol.CredentialRevoked)
	testassert.RequireCode(t, client.exchangeEcho(t, 1, 10), protocol.CodeDenied)
	testassert.RequireCode(t, client.exchangeEcho(t, 1, 32<<20), protocol.CodeDenied)
	requireRevokedRemote(t, peer.callEcho(2))
	requireRevokedRemote(t, peer.exchangeEcho(t, 2, 10))
}

// requireRevokedRemote also checks the cause, because every other connection failure has the same code.
func requireRevokedRemote(t *testing.T, err error) {
	t.Helper()
	testassert.RequireCode(t, err, protocol.CodeUnreachable)
	if !strings.HasSuffix(err.Error(), "is revoked") {
		t.Fatalf("error is %v, expected one that names the revocation", err)
	}
}

func TestForeignArchiveIsRejected(t *testing.T) {
	peer, foreign := newTestArchive(t).startPeer(1, Options{}), newTestArchive(t)
	foreign.addresses.Store(peer.id, peer.getAddress())
	err := foreign.createClient(Options{}).callEcho(1)
	testassert.RequireCode(t, err, protocol.CodeUnreachable)
	testassert.RequireErrorText(t, err, "another archive")
}

func TestMalformedFrameClosesOnlyItsConnection(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	for _, channel := range []identity.Channel{identity.ChannelControl, identity.ChannelData} {
		for name, frame := range map[string][]byte{
			"oversized": {0, 0xff, 0xff, 0xff}, "unknown kind": {9, 0, 0, 0}, "empty": {0, 0, 0, 0},
			"not MessagePack": {0, 0, 0, 1, 0xc1}, "serving client": appendSignal(nil, frameServing),
		} {
			raw := client.config.Identity.NewClient(peer.dialSocket(t), identity.Target{Peer: 1, Channel: channel})
			testassert.RequireValue(raw.Write(frame))
			_ = raw.SetReadDeadline(time.Now().Add(testTimeout))
			if _, err := io.ReadAll(raw); err != nil {
				t.Errorf("%s frame on channel %d: %v, expected a close", name, channel, err)
			}
			raw.Close()
		}
	}
	testassert.RequireCode(t, client.callEcho(1), protocol.CodeOK)
}

func TestInboundLimitsRefuseConnections(t *testing.T) {
	for _, options := range []Options{{MaxInboundCount: 1}, {MaxHandshakeCount: 1}} {
		archive := newTestArchive(t)
		peer, client := archive.startPeer(1, options), archive.createClient(Options{})
		unresponsive := peer.dialSocket(t)
		testassert.RequireValue(unresponsive.Write(client.recordHello(1)))
		testassert.RequireValue(unresponsive.Read(make([]byte, 1)))
		testassert.RequireCode(t, client.Probe(t.Context(), 1, peer.getAddress()), protocol.CodeUnreachable)
		unresponsive.Close()
		waitUntil(t, "both connections are refused", func() bool { return peer.GetStatistics().RefusedCount == 2 })
		testassert.RequireCode(t, client.Probe(t.Context(), 1, peer.getAddress()), protocol.CodeOK)
	}
}

func TestListenExplainsPortInUse(t *testing.T) {
	address := newTestArchive(t).startPeer(1, Options{}).getAddress()
	if _, err := Listen(address); err == nil || !strings.Contains(err.Error(), address) || !strings.Contains(err.Error(), "another address") {
		t.Errorf("error is %v, expected the address and a next step", err)
	}
}

func BenchmarkControlRoundTrip(b *testing.B) {
	archive := newTestArchive(b)
	archive.startPeer(1, Options{})
	client := archive.createClient(Options{})
	for b.Loop() {
		client.sendMessage(1, 1, &protocol.ConfirmRead{})
		<-client.arrivals
	}
}
