package session

import (
	"testing"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestStreamsFollowEachChangeOfAddress(t *testing.T) {
	archive := newTestArchive(t)
	contact, holder := archive.startPeer(1), archive.startPeer(2)
	s := testassert.RequireValue(archive.openSession(contact.record))
	contact.Close()
	mergeRecord := func() { s.AccessTable(func(table *directory.Table) { table.Peers.MergePeer(holder.record) }) }
	overrideAddress := func() { s.host.Run(func() { s.host.OverrideAddress(holder.record.ID, holder.record.Address) }) }
	for index, announceAddress := range []func(){mergeRecord, mergeRecord, overrideAddress} {
		holder.record.Revision = 1<<60 + uint64(index)
		announceAddress()
		stream, err := s.OpenStream(t.Context(), holder.record.ID)
		testassert.RequireNoError(t, err)
		testassert.RequireNoError(t, stream.WriteMessage(&protocol.ReadRequest{}))
		_, err = stream.ReadMessage()
		testassert.RequireNoError(t, err)
		stream.Close()
		holder.Close()
		holder = archive.startPeer(2)
	}
}
