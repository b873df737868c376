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
