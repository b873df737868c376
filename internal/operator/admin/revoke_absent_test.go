package admin

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestOneFastClockDoesNotLengthenAnAbsence(t *testing.T) {
	correct := time.Unix(1e9, 0)
	fast := correct.Add(31 * 24 * time.Hour)
	for _, clocks := range [][]time.Time{{fast, correct}, {correct, fast}, {fast, fast, correct, correct}} {
		sweep := &groupSweep{groups: make([]Group, 1)}
		for _, leaderTime := range clocks[1:] {
			sweep.addGroup(Group{}, &protocol.GroupStatus{Time: protocol.NewTimestamp(leaderTime)})
		}
		if actual := testassert.RequireValue(sweep.getEarliestTime(clocks[0])); !actual.Equal(correct) {
			t.Errorf("the time is %s for the local and leaders' clocks %v, expected %s", actual, clocks, correct)
		}
	}
	_, err := new(groupSweep).getEarliestTime(fast)
	testassert.RequireCode(t, err, protocol.CodeNoMajority)
}

func TestFormerCopiesAreInUseOnlyBesideALostDocument(t *testing.T) {
	const former, retired, active protocol.PeerID = 1, 2, 3
	for name, test := range map[string]struct {
		loads   map[protocol.PeerID]holderLoad
		isInUse bool
	}{
		"decodable":      {map[protocol.PeerID]holderLoad{former: {rebuiltCount: 1}, retired: {objectCount: 1, decodableCount: 1}, active: {objectCount: 1}}, false},
		"undecodable":    {map[protocol.PeerID]holderLoad{former: {rebuiltCount: 1}, retired: {objectCount: 1}}, true},
		"damaged":        {map[protocol.PeerID]holderLoad{former: {rebuiltCount: 1}, active: {objectCount: 1, lostCount: 1}}, true},
		"no former copy": {map[protocol.PeerID]holderLoad{retired: {objectCount: 1}}, false},
	} {
		sweep := &groupSweep{loads: test.loads}
		if use := sweep.describeFormerCopyUse([]protocol.PeerID{former}, func(id protocol.PeerID) bool { return id == retired }); (use != "") != test.isInUse {
			t.Errorf("%s: the use is %q, expected isInUse to be %t", name, use, test.isInUse)
		}
	}
}
