package transport

import (
	"testing"

	"custody/internal/core/bandwidth"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRevokedPeerHasALimitedConnectionCountThatFitsItsHandoffs(t *testing.T) {
	archive := newTestArchive(t)
	receiver := archive.createEndpoint(1, protocol.RolePeer, Options{}).startServing(func(stream *Stream, _ protocol.Message) {
		if stream.WriteMessage(&protocol.Done{}) == nil {
			_, _ = stream.Read(make([]byte, 1)) // It keeps the connection in use until the sender closes it.
		}
	})
	sender := archive.startPeer(2, Options{})
	receiver.revokedIDs.Store(sender.id, true)
	testassert.RequireNoError(t, sender.callEcho(receiver.id))
	startStream := func() error {
		stream, err := sender.OpenStream(t.Context(), receiver.id)
		if err != nil {
			return err
		}
		t.Cleanup(stream.Close)
		testassert.RequireNoError(t, stream.WriteMessage(&protocol.StreamHeader{}))
		_, err = protocol.CastReply[*protocol.Done](stream.ReadMessage())
		return err
	}
	streamCount := 0
	for streamCount <= maxRestrictedCount && startStream() == nil {
		streamCount++
	}
	if streamCount < bandwidth.MaxTransferCount || streamCount >= maxRestrictedCount {
		t.Errorf("%d streams run beside the control connection, expected %d to %d", streamCount, bandwidth.MaxTransferCount, maxRestrictedCount-1)
	}
}
