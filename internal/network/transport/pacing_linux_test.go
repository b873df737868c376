package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestKernelStateTellsWhetherTheNetworkIsTheLimit(t *testing.T) {
	for name, testCase := range map[string]struct {
		info     unix.TCPInfo
		expected bool
	}{
		"wide area with large packets": {unix.TCPInfo{Min_rtt: 40_000, Unacked: 1, Snd_mss: 60_000, Snd_wnd: 65_000}, true},
		"wide area, closed window":     {unix.TCPInfo{Min_rtt: 40_000, Notsent_bytes: 9000, Snd_mss: 1448}, false},
		"short path, open window":      {unix.TCPInfo{Min_rtt: 100, Notsent_bytes: 9000, Unacked: 9, Snd_mss: 1448, Snd_wnd: 65_000}, true},
		"short path, window unknown":   {unix.TCPInfo{Min_rtt: 100, Notsent_bytes: 9000, Unacked: 9, Snd_mss: 1448}, true},
		"short path, full window":      {unix.TCPInfo{Min_rtt: 100, Notsent_bytes: 9000, Unacked: 9, Snd_mss: 1448, Snd_wnd: 13_100}, false},
		"delayed acknowledgement":      {unix.TCPInfo{Min_rtt: 100, Unacked: 1, Snd_mss: 1448, Snd_wnd: 65_000}, false},
	} {
		if actual := isNetworkLimited(&testCase.info); actual != testCase.expected {
			t.Errorf("%s: isNetworkLimited is %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestDrainedStreamHasNoUnsentBytes(t *testing.T) {
	t.Parallel()
	const size = 2 << 20
	archive := newTestArchive(t)
	archive.startPeer(1, Options{})
	stream := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1))
	defer stream.Close()
	var pacer Pacer
	pacer.SetRate(size)
	stream.SetPacer(&pacer)
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{Length: size}))
	testassert.RequireValue(stream.Write(make([]byte, size)))
	testassert.RequireNoError(t, stream.DrainShapedOutput())
	if info, isKnown := stream.connection.socket.getTCPInfo(); !isKnown || info.Notsent_bytes != 0 {
		t.Errorf("%d bytes are unsent and isKnown is %t, expected 0 and true", info.Notsent_bytes, isKnown)
	}
	testassert.RequireValue(protocol.CastReply[*protocol.Done](stream.ReadMessage()))
}

func TestClosedStreamCountsNoBufferedBytesAsDelivered(t *testing.T) {
	t.Parallel()
	const size = 256 << 10
	archive := newTestArchive(t)
	archive.startPeer(1, Options{})
	stream := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1))
	var pacer Pacer
	stream.SetPacer(&pacer)
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{Length: 2 * size}))
	testassert.RequireValue(stream.Write(make([]byte, size)))
	// These bytes stand for those in the kernel's buffer.
	pacer.recordWrite(false, 100*size)
	expected := pacer.GetDelivery().ByteCount
	stream.Close()
	if actual := pacer.GetDelivery().ByteCount; actual < expected || actual > 2*size {
		t.Errorf("%d bytes count as delivered after Close, expected %d to %d", actual, expected, 2*size)
	}
}

// The receiver never reads, and its small window stands for a slow link.
func TestSmallStreamWithoutARateCountsNoBufferedBytesAsSent(t *testing.T) {
	t.Parallel()
	const size = 60_000
	archive := newTestArchive(t)
	clamped := make(chan struct{})
	archive.createEndpoint(1, protocol.RolePeer, Options{}).startServing(func(served *Stream, _ protocol.Message) {
		// With its default limits, the kernel can reopen a full window by more than size.
		_ = served.connection.socket.options.Control(func(descriptor uintptr) {
			if err := unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10); err != nil {
				t.Error(err)
			}
		})
		close(clamped)
		<-t.Context().Done()
	})
	stream := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1))
	defer stream.Close()
	testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{}))
	testassert.RequireNoError(t, stream.Flush())
	<-clamped
	// Unpaced writes fill the window, until the kernel keeps bytes back.
	for info := (unix.TCPInfo{}); info.Notsent_bytes == 0 || info.Unacked > 0; info, _ = stream.connection.socket.getTCPInfo() {
		if info.Notsent_bytes == 0 {
			testassert.RequireValue(stream.Write(make([]byte, 4096)))
			testassert.RequireNoError(t, stream.Flush())
		}
	}
	var pacer Pacer
	stream.SetPacer(&pacer)
	testassert.RequireValue(stream.Write(make([]byte, size)))
	drained := make(chan error, 1)
	go func() { drained <- stream.DrainShapedOutput() }() // It blocks until Close.
	select {
	case err := <-drained:
		t.Errorf("DrainShapedOutput has returned %v, expected it to wait for the unsent bytes", err)
	case <-time.After(time.Second):
	}
	if count := pacer.GetDelivery().ByteCount; count >= size {
		t.Errorf("%d bytes count as delivered, expected fewer than %d", count, size)
	}
}
