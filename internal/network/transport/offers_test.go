package transport

import (
	"errors"
	"io"
	"os"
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

func TestDialEndsWithItsOffer(t *testing.T) {
	archive := newTestArchive(t)
	sender := archive.startPeer(1, Options{DialTimeout: 2 * testTimeout})
	// The listener accepts connections and answers no handshake, like a peer without processor time.
	listener := testassert.RequireValue(Listen("127.0.0.1:0"))
	defer listener.Close()
	archive.addresses.Store(protocol.PeerID(2), listener.Addr().String())
	for call, timeout := range []time.Duration{200 * time.Millisecond, 100 * time.Millisecond, 2 * testTimeout} {
		sender.Send(2, protocol.Envelope{Call: uint64(call + 1), Body: protocol.Payload{Message: &protocol.Offer{}}, Timeout: timeout})
	}
	receiver := archive.createEndpoint(2, protocol.RolePeer, Options{})
	first := testassert.RequireValue(listener.Accept())
	defer first.Close()
	testassert.RequireNoError(t, first.SetDeadline(time.Now().Add(testTimeout)))
	if _, err := io.Copy(io.Discard, first); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the dial of the first offer still runs after %s", testTimeout)
	}
	receiver.Serve(listener, echoStream)
	if reply := receiveValue(t, sender.arrivals); reply.Call != 3 || len(sender.disconnects) > 0 {
		t.Errorf("call %d is answered after %d disconnects, expected call 3 after none", reply.Call, len(sender.disconnects))
	}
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
