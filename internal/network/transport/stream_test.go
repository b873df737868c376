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

	"custody/internal/protocol"
	"custody/test/testassert"
)

var testSizes = []int{0, 1, maxRecordSize, bulkSize - 64, bulkSize, 3<<20 + 1}

// exchangeEcho runs one exchange with echoStream, and checks the returned bytes.
func (e *testEndpoint) exchangeEcho(t testing.TB, peer protocol.PeerID, size int) error {
	t.Helper()
	stream, err := e.OpenStream(t.Context(), peer)
	if err != nil {
		return err
	}
	defer stream.Close()
	expected, actual := make([]byte, size), make([]byte, size)
	rand.Read(expected)
	_ = stream.WriteMessage(&protocol.ReadRequest{Length: int64(size)})
	_, _ = stream.Write(expected)
	if _, err := protocol.CastReply[*protocol.Done](stream.ReadMessage()); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, actual); err != nil {
		return err
	}
	if !bytes.Equal(actual, expected) {
		t.Errorf("the echo of %d bytes differs", size)
	}
	stream.Release()
	return nil
}

func TestExchangesShareOneConnection(t *testing.T) {
	archive := newTestArchive(t)
	archive.startPeer(1, Options{})
	client := archive.createClient(Options{})
	for _, size := range testSizes {
		testassert.RequireCode(t, client.exchangeEcho(t, 1, size), protocol.CodeOK)
	}
	if count := client.GetStatistics().DialCount; count != 1 {
		t.Errorf("dial count is %d, expected 1", count)
	}
}

func TestStaleConnectionFailsNoExchange(t *testing.T) {
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	testassert.RequireCode(t, client.exchangeEcho(t, 1, 1), protocol.CodeOK)
	for _, size := range testSizes {
		peer.CloseRevoked(func(protocol.Caller) bool { return true })
		testassert.RequireCode(t, client.exchangeEcho(t, 1, size), protocol.CodeOK)
	}
	peer.Close()
	testassert.RequireCode(t, client.exchangeEcho(t, 1, bulkSize), protocol.CodeUnreachable)
	if count := client.getConnectionCount(); count != 0 {
		t.Errorf("%d connections remain, expected none", count)
	}
}

func TestIdlePoolIsBoundedAndExpires(t *testing.T) {
	archive := newTestArchive(t)
	archive.startPeer(1, Options{})
	archive.startPeer(2, Options{})
	bounded := archive.createClient(Options{MaxOutboundCount: 1})
	testassert.RequireCode(t, bounded.exchangeEcho(t, 1, 1), protocol.CodeOK)
	testassert.RequireCode(t, bounded.exchangeEcho(t, 2, 1), protocol.CodeOK)
	if count := bounded.getConnectionCount(); count != 1 {
		t.Errorf("connection count is %d, expected 1", count)
	}
	expiring := archive.createClient(Options{IdleTimeout: time.Millisecond})
	testassert.RequireCode(t, expiring.exchangeEcho(t, 1, 1), protocol.CodeOK)
	waitUntil(t, "the idle connection expires", func() bool { return expiring.getConnectionCount() == 0 })
}

func TestEarlyRefusalReachesUploader(t *testing.T) {
	archive := newTestArchive(t)
	archive.createEndpoint(1, protocol.RolePeer, Options{}).startServing(func(stream *Stream, _ protocol.Message) {
		_ = stream.WriteMessage(protocol.NewError(protocol.CodeIneligible, "refused"))
	})
	testassert.RequireCode(t, archive.createClient(Options{}).exchangeEcho(t, 1, 32<<20), protocol.CodeIneligible)
}

func TestStreamRequestIsAuthorized(t *testing.T) {
	archive := newTestArchive(t)
	archive.startPeer(1, Options{})
	testassert.RequireCode(t, archive.startPeer(2, Options{}).exchangeEcho(t, 1, 1), protocol.CodeDenied)
}

func TestUnresponsivePeerEndsExchange(t *testing.T) {
	archive := newTestArchive(t)
	requests := make(chan protocol.Message, 3)
	archive.createEndpoint(1, protocol.RolePeer, Options{}).startServing(func(_ *Stream, request protocol.Message) {
		requests <- request
		<-t.Context().Done()
	})
	client := archive.createClient(Options{StallTimeout: 20 * time.Millisecond})
	for _, size := range []int{1, 32 << 20} {
		err := client.exchangeEcho(t, 1, size)
		if testassert.RequireCode(t, err, protocol.CodeUnreachable); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("error for %d bytes is %v, expected a stall", size, err)
		}
		receiveValue(t, requests)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stream := testassert.RequireValue(client.OpenStream(ctx, 1))
	stream.SetStallTimeout(testTimeout)
	go func() { <-requests; cancel() }()
	_ = stream.WriteMessage(&protocol.ReadRequest{})
	if _, err := stream.ReadMessage(); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected the cancellation", err)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(testassert.RequireValue(appendMessage(nil, &protocol.Envelope{Call: 1, Body: protocol.Payload{Message: &protocol.ReadRequest{}}})))
	f.Add(appendSignal(nil, frameGoAway))
	f.Add([]byte{0, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		if _, err := readFrame(reader, &protocol.Envelope{}); err == nil {
			if _, length := parseFrameHeader(input); len(input)-reader.Len() != frameHeaderSize+length {
				t.Errorf("consumed %d bytes for a body of %d", len(input)-reader.Len(), length)
			}
		}
	})
}

func BenchmarkUpload(b *testing.B) {
	body := make([]byte, 3200<<10)
	archive := newTestArchive(b)
	destination := make([]byte, len(body))
	archive.createEndpoint(1, protocol.RolePeer, Options{}).startServing(func(stream *Stream, _ protocol.Message) {
		if _, err := io.ReadFull(stream, destination); err == nil && stream.WriteMessage(&protocol.Done{}) == nil {
			stream.Release()
		}
	})
	client := archive.createClient(Options{})
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		stream := testassert.RequireValue(client.OpenStream(b.Context(), 1))
		_ = stream.WriteMessage(&protocol.ReadRequest{})
		_, _ = stream.Write(body)
		testassert.RequireValue(stream.ReadMessage())
		stream.Release()
	}
}

// BenchmarkConnection covers both ends of a data connection with one exchange, from the dial to the eviction.
func BenchmarkConnection(b *testing.B) {
	archive := newTestArchive(b)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{IdleTimeout: time.Hour})
	client.config.MinIdlePeriod = 0
	for b.Loop() {
		testassert.RequireNoError(b, client.exchangeEcho(b, 1, 100))
		client.mutex.Lock()
		client.listIdleConnectionsLocked()[0].evict()
		client.mutex.Unlock()
	}
	statistics := peer.GetStatistics()
	b.ReportMetric(float64(statistics.SentByteCount+statistics.ReceivedByteCount)/float64(b.N), "wire-B/op")
}
