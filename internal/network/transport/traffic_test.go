package transport

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func newLimitedOptions(byteRate int64) Options {
	shaper := NewShaper()
	shaper.SetRate(byteRate)
	return Options{Shaper: shaper}
}

func TestUploadLimitCountsEveryByte(t *testing.T) {
	const size, burst = 300 << 10, 8 << 20
	for name, sendBytes := range map[string]func(sender *testEndpoint){
		"stream": func(sender *testEndpoint) {
			testassert.RequireCode(t, sender.exchangeEcho(t, 1, size), protocol.CodeOK)
		},
		"control message": func(sender *testEndpoint) {
			sender.sendMessage(1, 1, &protocol.Error{Message: strings.Repeat("x", size)})
			receiveValue(t, sender.arrivals)
		},
		"offer": func(sender *testEndpoint) { expectOfferReply(t, sender, 1) },
		"probe": func(sender *testEndpoint) {
			testassert.RequireNoError(t, sender.Probe(t.Context(), 1, sender.config.GetRecord(1).Address))
		},
	} {
		archive, options := newTestArchive(t), newLimitedOptions(1)
		options.Shaper.totalLimiter, options.Shaper.controlLimiter = rate.NewLimiter(1, burst), rate.NewLimiter(1, burst)
		archive.startPeer(1, Options{})
		sender := archive.createEndpoint(2, map[bool]protocol.Role{true: protocol.RolePeer, false: protocol.RoleWriter}[name == "offer"], options)
		sendBytes(sender)
		sender.Close()
		// The limiter refills by one byte a second.
		statistics, chargedCount := sender.GetStatistics(), uint64(burst-options.Shaper.totalLimiter.Tokens()+testTimeout.Seconds())
		if chargedCount < statistics.WireSentByteCount || statistics.WireSentByteCount <= statistics.SentByteCount {
			t.Errorf("%s: the limiter counted %d bytes, expected at least the %d on the wire, and those above the payload of %d",
				name, chargedCount, statistics.WireSentByteCount, statistics.SentByteCount)
		}
	}
}

func TestWriteLargerThanTheBurstPassesTheUploadLimit(t *testing.T) {
	archive, options := newTestArchive(t), newLimitedOptions(1)
	options.Shaper.totalLimiter, options.Shaper.controlLimiter = rate.NewLimiter(1e9, minChunkSize), rate.NewLimiter(1e9, minChunkSize)
	archive.startPeer(1, Options{})
	testassert.RequireCode(t, archive.createClient(options).exchangeEcho(t, 1, 300<<10), protocol.CodeOK)
}

// A holder starts its next handoff once the last byte of the former has left.
func TestSmallOutputIsDrainedThroughTheUploadLimit(t *testing.T) {
	const size = 8 << 10
	archive := newTestArchive(t)
	archive.startPeer(2, Options{})
	sender := archive.startPeer(1, newLimitedOptions(1e6))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream := testassert.RequireValue(sender.OpenStream(ctx, 2))
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.Error{Message: strings.Repeat("x", size)}))
	testassert.RequireNoError(t, stream.DrainShapedOutput())
	if sentCount := sender.GetStatistics().SentByteCount; sentCount < size {
		t.Errorf("the endpoint has sent %d bytes, expected at least the %d of the drained output", sentCount, size)
	}
}

func TestControlTrafficDoesNotWaitForStreams(t *testing.T) {
	archive, options := newTestArchive(t), newLimitedOptions(1e6)
	// Streams would have to wait for a day.
	options.Shaper.totalLimiter = rate.NewLimiter(1, 1e5)
	options.Shaper.totalLimiter.ReserveN(time.Now(), 1e5)
	options.Shaper.totalLimiter.ReserveN(time.Now(), 1e5)
	archive.startPeer(2, options)
	sender := archive.startPeer(1, options)
	ctx, cancel := context.WithCancel(t.Context())
	stream, results := testassert.RequireValue(sender.OpenStream(ctx, 2)), make(chan error, 1)
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{}))
	go func() { results <- stream.Flush() }()
	waitUntil(t, "the stream waits for the limit", func() bool { return len(options.Shaper.turns[classBulk]) > 0 })
	expectOfferReply(t, sender, 2)
	testassert.RequireNoError(t, sender.callEcho(2))
	cancel()
	testassert.RequireCode(t, receiveValue(t, results), protocol.CodeUnreachable)
}

func TestHandshakePassesTheBacklogsOfOtherConnections(t *testing.T) {
	t.Parallel()
	// A round of two chunks for each backlog takes 5 s.
	const byteRate, backlogCount, maxDuration = 40e3, 20, 2500 * time.Millisecond
	archive := newTestArchive(t)
	limited := archive.startPeer(1, Options{Shaper: NewShaper()})
	for id := range protocol.PeerID(backlogCount) {
		archive.startPeer(2+id, Options{})
		testassert.RequireNoError(t, limited.callEcho(2+id))
	}
	limited.config.Shaper.SetRate(byteRate)
	for id := range protocol.PeerID(backlogCount) {
		limited.sendMessage(2+id, 0, &protocol.Error{Message: strings.Repeat("x", 1e6)})
	}
	start := time.Now()
	testassert.RequireNoError(t, archive.createClient(Options{}).callEcho(1))
	if elapsed := time.Since(start); elapsed > maxDuration {
		t.Errorf("a call on a new connection took %s, expected at most %s", elapsed, maxDuration)
	}
}

func TestStreamKeepsAShareBesideAFloodOfControlMessages(t *testing.T) {
	t.Parallel()
	const byteRate, streamSize, floodSize = 200e3, 40e3, 3e6
	archive := newTestArchive(t)
	receiver, sender := archive.startPeer(1, Options{}), archive.createClient(newLimitedOptions(byteRate))
	start := time.Now()
	sender.sendMessage(1, 0, &protocol.Error{Message: strings.Repeat("x", floodSize)})
	testassert.RequireCode(t, sender.exchangeEcho(t, 1, streamSize), protocol.CodeOK)
	sentCount := sender.GetStatistics().WireSentByteCount
	if limit := uint64(byteRate*time.Since(start).Seconds()) + minControlBurstSize + 2*burstChunkCount*minChunkSize; sentCount > limit || len(receiver.arrivals) > 0 {
		t.Errorf("%d bytes were sent and %d floods have ended, expected at most %d and 0", sentCount, len(receiver.arrivals), limit)
	}
}

func TestAcknowledgementsOfADownloadStayWithinTheUploadLimit(t *testing.T) {
	t.Parallel()
	const byteRate, size = 100e3, 4 << 20
	archive := newTestArchive(t)
	archive.createEndpoint(1, protocol.RolePeer, newLimitedOptions(byteRate)).startServing(func(stream *Stream, _ protocol.Message) {
		if _, err := io.CopyN(io.Discard, stream, size); err == nil && stream.WriteMessage(&protocol.Done{}) == nil {
			stream.Release()
		}
	})
	stream, start := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1)), time.Now()
	defer stream.Close()
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{}))
	testassert.RequireValue(stream.Write(make([]byte, size)))
	testassert.RequireValue(protocol.CastReply[*protocol.Done](stream.ReadMessage()))
	// The acknowledgements have 198 kB.
	if elapsed := time.Since(start); elapsed < 1500*time.Millisecond {
		t.Errorf("the download took %s, expected at least 1.5 s", elapsed)
	}
}
