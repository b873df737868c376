package transport

import (
	"runtime"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestPacerLimitsTheRateWithAndWithoutTheKernel(t *testing.T) {
	t.Parallel()
	// The kernel does not pace its initial window, which is 640 KiB on loopback.
	const size, rate, minDuration = 3 << 20, 2 << 20, time.Second
	for _, hasSocketOptions := range []bool{true, false} {
		archive := newTestArchive(t)
		archive.startPeer(1, Options{})
		stream := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1))
		if !hasSocketOptions {
			stream.connection.socket.options = nil
		}
		var pacer Pacer
		pacer.SetRate(rate)
		stream.SetPacer(&pacer)
		start := time.Now()
		testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{Length: size}))
		testassert.RequireValue(stream.Write(make([]byte, size)))
		testassert.RequireValue(protocol.CastReply[*protocol.Done](stream.ReadMessage()))
		if elapsed, count := time.Since(start), pacer.GetDelivery().ByteCount; elapsed < minDuration || count < size || count > size*101/100 {
			t.Errorf("socket options %t: %d bytes were delivered in %s, expected about %d in at least %s", hasSocketOptions, count, elapsed, size, minDuration)
		}
		stream.Close()
	}
}

func TestBusyReceiverIsNoLimitOfTheNetwork(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the cause for which output waits")
	}
	archive := newTestArchive(t)
	archive.createEndpoint(1, protocol.RolePeer, Options{}).startServing(func(*Stream, protocol.Message) { <-t.Context().Done() })
	stream := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1))
	defer stream.Close()
	var pacer Pacer
	stream.SetPacer(&pacer)
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{}))
	go func() { _, _ = stream.Write(make([]byte, 16<<20)) }() // It blocks until Close.
	var previous Delivery
	waitUntil(t, "a blocked write does not count as limited by the network", func() bool {
		delivery := pacer.GetDelivery()
		isUnchanged := delivery == previous
		previous = delivery
		pacer.mutex.Lock()
		defer pacer.mutex.Unlock()
		return pacer.isWriting && isUnchanged && delivery.ByteCount > 0 && !delivery.IsNetworkLimited
	})
}
