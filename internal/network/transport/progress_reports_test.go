package transport

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestOnlyADirectReceiverWithAnUploadLimitReportsProgress(t *testing.T) {
	t.Parallel()
	for byteRate, expectedCount := range map[int64]int64{0: 0, 1e6: 1} {
		archive := newTestArchive(t)
		archive.createEndpoint(1, protocol.RolePeer, newLimitedOptions(byteRate)).startServing(func(stream *Stream, _ protocol.Message) {
			stream.EnableProgressReports()
			time.Sleep(minReportInterval)
			if _, err := stream.Read(make([]byte, 1)); err == nil && stream.WriteMessage(&protocol.Done{}) == nil {
				stream.Release()
			}
		})
		var pacer Pacer
		stream := testassert.RequireValue(archive.createClient(Options{}).OpenStream(t.Context(), 1))
		t.Cleanup(stream.Close)
		stream.SetPacer(&pacer)
		testassert.RequireNoError(t, stream.WriteMessage(&protocol.StreamHeader{}))
		testassert.RequireValue(stream.Write(make([]byte, 1)))
		testassert.RequireValue(protocol.CastReply[*protocol.Done](stream.ReadMessage()))
		if count := pacer.reportCount.Load(); count != expectedCount {
			t.Errorf("a receiver with a limit of %d bytes per second sent %d reports, expected %d", byteRate, count, expectedCount)
		}
	}
}
