package peer

import (
	"testing"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

func TestExpiredPeerCannotAnnounceADepartureOrAReturn(t *testing.T) {
	for _, testCase := range []struct {
		standing         protocol.Standing
		known, announced protocol.PeerState
		isAccepted       bool
	}{
		{protocol.StandingExpired, protocol.PeerActive, protocol.PeerDanger, true},
		{protocol.StandingExpired, protocol.PeerLeaving, protocol.PeerLeft, false},
		{protocol.StandingExpired, protocol.PeerLeft, protocol.PeerActive, false},
		{protocol.StandingValid, protocol.PeerLeaving, protocol.PeerLeft, true},
	} {
		table := directory.NewTable(directory.Archive{GroupCount: 1})
		table.MergePeer(protocol.PeerRecord{ID: 1, Revision: 1, State: testCase.known})
		caller := protocol.Caller{ID: 1, Role: protocol.RolePeer, Standing: testCase.standing}
		if refusal := checkAnnouncement(table, caller, protocol.PeerRecord{ID: 1, Revision: 2, State: testCase.announced}); (refusal == nil) != testCase.isAccepted {
			t.Errorf("%+v: the refusal is %v", testCase, refusal)
		}
	}
}
