package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

const relayedBodySize = 300_000

// startOutboundOnlyPeer announces no address, so only its relays lead to it.
func (a *testArchive) startOutboundOnlyPeer(id protocol.PeerID, relays ...*testEndpoint) *testEndpoint {
	// Peers may send a StreamHeader, but no ReadRequest.
	peer := a.createEndpoint(id, protocol.RolePeer, Options{}).startServing(func(stream *Stream, _ protocol.Message) {
		echoStream(stream, &protocol.ReadRequest{Length: relayedBodySize})
	})
	reachability := protocol.Reachability{IsOutboundOnly: true}
	for slot, relay := range relays {
		testassert.RequireValue(peer.AttachRelay(a.t.Context(), relay.id, protocol.AttachRelay{}))
		reachability.Relays[slot] = relay.id
	}
	a.addresses.Delete(id)
	a.reachabilities.Store(id, reachability)
	return peer
}

func exchangeRandomBody(stream *Stream) error {
	defer stream.Close()
	sent, received := make([]byte, relayedBodySize), make([]byte, relayedBodySize)
	rand.Read(sent)
	_ = stream.WriteMessage(&protocol.StreamHeader{}) // The read reports a failure.
	_, _ = stream.Write(sent)
	if _, err := protocol.CastReply[*protocol.Done](stream.ReadMessage()); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, received); err != nil || !bytes.Equal(sent, received) {
		return errors.Join(errors.New("the echo differs"), err)
	}
	stream.Release()
	return nil
}

func (e *testEndpoint) exchangeConcurrently(peer protocol.PeerID, streamCount int) error {
	var exchanges errgroup.Group
	for range streamCount {
		exchanges.Go(func() error {
			stream, err := e.OpenStream(context.Background(), peer)
			if err != nil {
				return err
			}
			return exchangeRandomBody(stream)
		})
	}
	return exchanges.Wait()
}

func TestClientReachesOutboundOnlyPeerThroughEitherRelay(t *testing.T) {
	t.Parallel()
	const streamCount = 20
	archive := newTestArchive(t)
	first, second := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
	// Only a failure of the first relay may start the second path. After a delay, either relay could carry a stream.
	peer, client := archive.startOutboundOnlyPeer(3, first, second), archive.createClient(Options{NextPathDelay: time.Hour})
	for _, relay := range []*testEndpoint{first, second} {
		testassert.RequireNoError(t, client.exchangeConcurrently(peer.id, streamCount))
		if count := relay.GetStatistics().RelayedByteCount; count < 2*streamCount*relayedBodySize {
			t.Errorf("relay %s forwarded %d bytes, expected at least %d", relay.id, count, 2*streamCount*relayedBodySize)
		}
		relay.Close()
	}
	testassert.RequireCode(t, client.callEcho(peer.id), protocol.CodeUnreachable)
	waitUntil(t, "the peer has closed its legs", func() bool { return peer.getConnectionCount() == 0 })
}

func TestClientTriesTheSecondRelayWhileTheFirstIsUnresponsive(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	first, second := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
	peer, client := archive.startOutboundOnlyPeer(3, first, second), archive.createClient(Options{DialTimeout: time.Hour})
	unresponsive := testassert.RequireValue(Listen("127.0.0.1:0"))
	defer unresponsive.Close()
	archive.addresses.Store(first.id, unresponsive.Addr().String())
	testassert.RequireNoError(t, client.callEcho(peer.id))
}

func TestSpliceEndsWithItsCaller(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay := archive.startPeer(1, Options{})
	peer, client := archive.startOutboundOnlyPeer(2, relay), archive.createClient(Options{})
	testassert.RequireNoError(t, errors.Join(client.callEcho(peer.id), client.exchangeConcurrently(peer.id, 3)))
	client.Close()
	waitUntil(t, "only the attachment and one spare leg remain", func() bool { return relay.getConnectionCount() == 2 && peer.getConnectionCount() == 2 })
}

func TestDialablePeerGetsReversedConnections(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay, caller := archive.startPeer(1, Options{}), archive.startPeer(2, Options{})
	peer := archive.startOutboundOnlyPeer(3, relay)
	for _, endpoint := range []*testEndpoint{caller, relay} {
		testassert.RequireNoError(t, errors.Join(endpoint.callEcho(peer.id), endpoint.exchangeConcurrently(peer.id, 5)))
	}
	if count := relay.GetStatistics().RelayedByteCount; count > 0 {
		t.Errorf("the relay forwarded %d bytes, expected none", count)
	}
	relay.Close()
	testassert.RequireCode(t, receiveValue(t, peer.disconnects), protocol.CodeUnreachable)
	testassert.RequireNoError(t, errors.Join(caller.exchangeConcurrently(peer.id, 1), peer.callEcho(caller.id)))
}

func TestHandoffNeverPassesThroughRelay(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay := archive.startPeer(1, Options{})
	sender, receiver := archive.startOutboundOnlyPeer(2, relay), archive.startOutboundOnlyPeer(3, relay)
	testassert.RequireNoError(t, sender.callEcho(receiver.id))
	testassert.RequireCode(t, sender.exchangeConcurrently(receiver.id, 1), protocol.CodeUnreachable)

	spliced := testassert.RequireValue(sender.connectThroughRelay(t.Context(), identity.Target{Peer: receiver.id, Channel: identity.ChannelData}, relay.id))
	testassert.RequireCode(t, exchangeRandomBody(newStream(t.Context(), spliced)), protocol.CodeDenied)
}

func TestRelayDialsOnlyATargetAtTheHostOfTheClient(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay, peer, client := archive.startPeer(1, Options{}), archive.startPeer(2, Options{}), archive.createClient(Options{})
	requestSplice := func(caller *testEndpoint, target protocol.PeerID) error {
		_, err := caller.connectThroughRelay(t.Context(), identity.Target{Peer: target, Channel: identity.ChannelData}, relay.id)
		return err
	}
	otherHost := testassert.RequireValue(Listen("127.0.0.2:0"))
	defer otherHost.Close()
	archive.addresses.Store(protocol.PeerID(3), otherHost.Addr().String())
	testassert.RequireErrorText(t, requestSplice(client, 3), "not attached")
	testassert.RequireErrorText(t, requestSplice(archive.startPeer(4, Options{}), peer.id), "not attached")
	if statistics := relay.GetStatistics(); statistics.DialCount+statistics.FailedDialCount > 0 {
		t.Errorf("the relay has the statistics %+v, expected no dial", statistics)
	}
	testassert.RequireNoError(t, requestSplice(client, peer.id))
}

func TestFirstConnectionOfAClientEndsTheBackoffOfEarlierDials(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay, stopped, client := archive.startPeer(1, Options{}), archive.createEndpoint(2, protocol.RolePeer, Options{}), archive.createClient(Options{})
	for _, expectedCount := range []uint64{1, 2, 2} {
		testassert.RequireCode(t, client.callEcho(stopped.id), protocol.CodeUnreachable)
		if count := client.GetStatistics().FailedDialCount; count != expectedCount {
			t.Fatalf("FailedDialCount is %d, expected %d", count, expectedCount)
		}
		client.mutex.Lock()
		client.links[stopped.id].failure.retryAt = time.Now().Add(time.Hour)
		client.mutex.Unlock()
		testassert.RequireNoError(t, client.callEcho(relay.id))
	}
}

func TestRelayRefusesAttachmentsBeyondItsLimit(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	relay := archive.startPeer(1, Options{})
	for index := range maxAttachmentCount {
		archive.startOutboundOnlyPeer(protocol.PeerID(1000+index), relay)
	}
	_, err := archive.startPeer(2, Options{}).AttachRelay(t.Context(), relay.id, protocol.AttachRelay{})
	testassert.RequireErrorText(t, err, "limit of 64 peers")
}

func TestSenderSeesProgressAfterTheRelayHasAcknowledgedAllBytes(t *testing.T) {
	t.Parallel()
	const bodySize = 2
	archive := newTestArchive(t)
	relay, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	requests, readPermits := make(chan struct{}, 1), make(chan struct{}, bodySize)
	defer close(readPermits)
	receiver := archive.createEndpoint(2, protocol.RolePeer, Options{}).startServing(func(stream *Stream, _ protocol.Message) {
		stream.EnableProgressReports()
		requests <- struct{}{}
		for range bodySize {
			<-readPermits
			time.Sleep(2 * minReportInterval)
			_, _ = stream.Read(make([]byte, 1)) // The sender reports a failure.
		}
		_ = stream.WriteMessage(&protocol.Done{})
		stream.Release()
	})
	testassert.RequireValue(receiver.AttachRelay(t.Context(), relay.id, protocol.AttachRelay{}))
	reachability := protocol.Reachability{IsOutboundOnly: true}
	reachability.Relays[0] = relay.id
	archive.addresses.Delete(receiver.id)
	archive.reachabilities.Store(receiver.id, reachability)

	var pacer Pacer
	stream := testassert.RequireValue(client.OpenStream(t.Context(), receiver.id))
	defer stream.Close()
	stream.SetPacer(&pacer)
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.StreamHeader{}))
	testassert.RequireValue(stream.Write(make([]byte, bodySize)))
	testassert.RequireNoError(t, stream.Flush())
	results := make(chan error, 1)
	go func() {
		_, err := protocol.CastReply[*protocol.Done](stream.ReadMessage())
		results <- err
	}()
	receiveValue(t, requests)
	for range bodySize {
		previousCount := pacer.GetActivityCount()
		readPermits <- struct{}{}
		waitUntil(t, "the activity count has grown", func() bool { return pacer.GetActivityCount() > previousCount })
	}
	testassert.RequireNoError(t, receiveValue(t, results))
}

func TestStalledSpliceClosesTheIdleSplicesOfItsPeer(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	peer, client := archive.startOutboundOnlyPeer(2, archive.startPeer(1, Options{})), archive.createClient(Options{})
	var streams []*Stream
	for range 4 {
		streams = append(streams, testassert.RequireValue(client.OpenStream(t.Context(), peer.id)))
	}
	for _, stream := range streams {
		testassert.RequireNoError(t, exchangeRandomBody(stream))
	}
	// It opens last, because the peer closes a connection whose request is late. Three idle splices remain.
	stalled := testassert.RequireValue(client.OpenStream(t.Context(), peer.id))
	// No request was sent, so no byte arrives, as behind a relay that has stopped.
	stalled.LimitRelayedStall(time.Millisecond)
	if _, err := stalled.ReadMessage(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the error is %v, expected a timeout", err)
	}
	stalled.Close()
	if client.takeIdleConnection(peer.id, indirectRoute) != nil {
		t.Error("an idle splice remains, expected none")
	}
}
