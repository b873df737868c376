package transport

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestReusePeriodDropsOnlyIdleConnectionsThatAreNotRetained(t *testing.T) {
	archive := newTestArchive(t)
	dialler := archive.startPeer(1, Options{ReusePeriod: time.Hour, IdleTimeout: 24 * time.Hour})
	const recent, idle, retained = protocol.PeerID(2), protocol.PeerID(3), protocol.PeerID(4)
	for _, id := range []protocol.PeerID{recent, idle, retained} {
		archive.startPeer(id, Options{})
		testassert.RequireCode(t, dialler.callEcho(id), protocol.CodeOK)
	}
	dialler.RetainConnection(retained)
	dialler.mutex.Lock()
	defer dialler.mutex.Unlock()
	for id, isExpected := range map[protocol.PeerID]bool{recent: true, idle: false, retained: true} {
		l := dialler.links[id]
		if id != recent {
			l.current.lastUsed = time.Now().Add(-2 * time.Hour)
		}
		if l.applyReusePeriodLocked(&protocol.GroupRequest{}); (l.current != nil) != isExpected {
			t.Errorf("the connection to peer %d remains: %t, expected %t", id, l.current != nil, isExpected)
		}
	}
}
