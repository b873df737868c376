package transport

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func startLimitedPeer(archive *testArchive, limit int, minIdlePeriod time.Duration) *testEndpoint {
	peer := archive.startPeer(1, Options{MinIdlePeriod: minIdlePeriod})
	peer.SetConnectionLimit(limit)
	return peer
}

func TestConnectionLimitEvictsIdleInboundConnections(t *testing.T) {
	const limit, clientCount = 3, 8
	archive := newTestArchive(t)
	peer := startLimitedPeer(archive, limit, time.Millisecond)
	var clients []*testEndpoint
	for range clientCount {
		clients = append(clients, archive.createClient(Options{}))
	}
	// Later rounds meet evicted connections, also while the eviction is in progress.
	for _, size := range testSizes {
		for _, client := range clients {
			testassert.RequireCode(t, client.callEcho(1), protocol.CodeOK)
			testassert.RequireCode(t, client.exchangeEcho(t, 1, size), protocol.CodeOK)
		}
	}
	waitUntil(t, "the peer is at its limit", func() bool { return peer.getConnectionCount() <= limit })
	for _, client := range clients {
		if len(client.disconnects) > 0 {
			t.Errorf("an eviction was reported as a disconnect: %v", <-client.disconnects)
		}
	}
}

func TestConnectionLimitKeepsConnectionsInUse(t *testing.T) {
	archive := newTestArchive(t)
	peer, busy, idle := startLimitedPeer(archive, 2, time.Millisecond), archive.createClient(Options{}), archive.createClient(Options{})
	testassert.RequireCode(t, busy.exchangeEcho(t, 1, 1), protocol.CodeOK)
	stream := testassert.RequireValue(busy.OpenStream(t.Context(), 1))
	defer stream.Close()
	testassert.RequireCode(t, stream.WriteMessage(&protocol.ReadRequest{Length: 1}), protocol.CodeOK)
	testassert.RequireCode(t, stream.Flush(), protocol.CodeOK) // The echo of its probe shows that the exchange has begun.
	busy.sendMessage(1, 7, &protocol.Ping{})
	sendHeldReply := receiveValue(t, peer.heldReplies)

	testassert.RequireCode(t, idle.callEcho(1), protocol.CodeOK)
	waitUntil(t, "the newest connection is evicted", func() bool { return idle.getConnectionCount() == 0 })
	sendHeldReply()
	receiveValue(t, busy.arrivals)
	testassert.RequireValue(stream.Write([]byte{0}))
	testassert.RequireValue(protocol.CastReply[*protocol.Done](stream.ReadMessage()))
	if count := busy.GetStatistics().DialCount; count != 2 {
		t.Errorf("dial count is %d, expected 2", count)
	}
}

func TestConnectionLimitKeepsRecentlyUsedConnections(t *testing.T) {
	archive := newTestArchive(t)
	startLimitedPeer(archive, 1, time.Hour)
	clients := []*testEndpoint{archive.createClient(Options{}), archive.createClient(Options{}), archive.createClient(Options{})}
	for range 3 {
		for _, client := range clients {
			testassert.RequireCode(t, client.exchangeEcho(t, 1, 1), protocol.CodeOK)
			if count := client.GetStatistics().DialCount; count != 1 {
				t.Fatalf("dial count is %d, expected 1", count)
			}
		}
	}
}
