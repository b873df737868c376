package transport

import (
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestHandshakeCarriesOnlyTheAnnouncementForItsPeer(t *testing.T) {
	t.Parallel()
	archive := newTestArchive(t)
	announcements := make(chan protocol.ReadAnnouncement, 2)
	peer := archive.createEndpoint(1, protocol.RolePeer, Options{})
	peer.ObserveAnnouncements(func(announcement protocol.ReadAnnouncement) { announcements <- announcement })
	peer.startServing(echoStream)
	client, expected := archive.createClient(Options{}), protocol.NewReadAnnouncement(protocol.MaxGroupCount-1, 0xfedcba98, 1<<64-1)
	for _, addressee := range []protocol.PeerID{2, 1} {
		testassert.RequireValue(client.OpenStream(WithAnnouncement(t.Context(), addressee, expected), 1)).Close()
	}
	if len(announcements) != 1 {
		t.Fatalf("the peer saw %d announcements before any request, expected 1", len(announcements))
	}
	actual := <-announcements
	if group, tag := actual.GetCopy(); actual != expected || group != protocol.MaxGroupCount-1 || tag != 0xfedcba98 {
		t.Errorf("the peer saw %x with group %d and tag %x, expected %x", actual, group, tag, expected)
	}
}
