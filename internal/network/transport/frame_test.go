package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestFrameHeaderAloneAllocatesLittle(t *testing.T) {
	const frameCount = 64
	input := append(binary.BigEndian.AppendUint32(nil, protocol.MaxMessageSize), 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range frameCount {
		_, err := readFrame(bytes.NewReader(input), &protocol.Envelope{})
		testassert.RequireErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / frameCount; size > bulkSize {
		t.Errorf("a frame of which %d bytes arrived allocates %d", len(input), size)
	}
}

func TestRevokedClientReachesNoDecoder(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	peer, client := archive.startPeer(1, Options{}), archive.createClient(Options{})
	peer.revokedIDs.Store(client.id, true)
	client.sendMessage(peer.id, 0, &protocol.VerifyCopies{Copies: make([]protocol.CopyRef, 50_000)})
	if count := len(receiveValue(t, peer.arrivals).Body.Message.(*protocol.VerifyCopies).Copies); count > 0 {
		t.Errorf("the peer decoded %d copies, expected none", count)
	}
}
