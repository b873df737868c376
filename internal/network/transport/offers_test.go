package transport

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func expectOfferReply(t *testing.T, sender *testEndpoint, receiver protocol.PeerID) {
	t.Helper()
	sender.sendMessage(receiver, 7, &protocol.Offer{ObjectCount: 3})
	reply := receiveValue(t, sender.arrivals)
	if echo, isOffer := reply.Body.Message.(*protocol.Offer); !reply.IsReply || reply.Call != 7 || !isOffer || echo.ObjectCount != 3 {
		t.Fatalf("reply is %+v, expected the echo of call 7", reply)
	}
}

func TestOfferAndStreamShareOneHandshake(t *testing.T) {
	archive := newTestArchive(t)
	sender := archive.startPeer(1, Options{})
	archive.createEndpoint(2, protocol.RolePeer, Options{}).startServing(func(stream *Stream, _ protocol.Message) {
		_ = stream.WriteMessage(&protocol.Outcome{})
		stream.Release()
	})
	for range 2 {
		expectOfferReply(t, sender, 2)
		stream := testassert.RequireValue(sender.OpenStream(t.Context(), 2))
		testassert.RequireNoError(t, stream.WriteMessage(&protocol.StreamHeader{}))
		testassert.RequireValue(protocol.CastReply[*protocol.Outcome](stream.ReadMessage()))
		stream.Release()
	}
	if count := sender.GetStatistics().DialCount; count != 1 {
		t.Errorf("dial count is %d, expected 1", count)
	}
}

func TestOfferGetsAReplyAfterItsHandlerHasReturned(t *testing.T) {
	archive := newTestArchive(t)
	sender, receiver := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
	sender.sendMessage(2, 7, &protocol.Offer{ChecksGroup: true})
	sendReply := receiveValue(t, receiver.heldReplies)
	select {
	case cause := <-sender.disconnects:
		t.Fatalf("the offer failed before its reply: %v", cause)
	case <-time.After(100 * time.Millisecond):
	}
	sendReply()
	if reply := receiveValue(t, sender.arrivals); !reply.IsReply || reply.Call != 7 {
		t.Fatalf("reply is %+v, expected that of call 7", reply)
	}
}

func TestOfferWithoutAReplyReleasesItsConnection(t *testing.T) {
	archive := newTestArchive(t)
	sender, receiver := archive.startPeer(1, Options{}), archive.startPeer(2, Options{StallTimeout: 50 * time.Millisecond})
	sender.sendMessage(2, 7, &protocol.Offer{ChecksGroup: true})
	sendReply := receiveValue(t, receiver.heldReplies)
	testassert.RequireCode(t, receiveValue(t, sender.disconnects), protocol.CodeUnreachable)
	// Replies run inside events, so a late or repeated one must not block.
	sendReply()
	sendReply()
}

func TestOfferIgnoresTheUploadLimit(t *testing.T) {
	archive, exhausted := newTestArchive(t), Options{Shaper: NewShaper()}
	exhausted.Shaper.SetRate(1)
	exhausted.Shaper.limiter.ReserveN(time.Now(), burstChunkCount*minChunkSize)
	archive.startPeer(2, exhausted)
	expectOfferReply(t, archive.startPeer(1, exhausted), 2)
}

func TestOfferToAStoppedPeerReportsADisconnect(t *testing.T) {
	archive := newTestArchive(t)
	sender := archive.startPeer(1, Options{})
	archive.startPeer(2, Options{}).Close()
	sender.sendMessage(2, 7, &protocol.Offer{})
	testassert.RequireCode(t, receiveValue(t, sender.disconnects), protocol.CodeUnreachable)
}

func TestOffersToOnePeerShareOneDial(t *testing.T) {
	const offerCount = 20
	archive := newTestArchive(t)
	sender := archive.startPeer(1, Options{})
	archive.startPeer(2, Options{})
	for call := range uint64(offerCount) {
		sender.sendMessage(2, call+1, &protocol.Offer{})
	}
	for range offerCount {
		receiveValue(t, sender.arrivals)
	}
	if count := sender.GetStatistics().DialCount; count != 1 {
		t.Errorf("dial count is %d, expected 1", count)
	}
}
