package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestKnownIssueFastClockOfAFormerLeaderHidesAnOverdueObject(t *testing.T) {
	const hour = protocol.Timestamp(time.Hour / time.Millisecond)
	f := newFixture(t)
	f.now += 3 * hour
	f.storeObjects(peerA, "a")
	var violation error
	// An hour later, the group has a leader with the right time, which has just restarted.
	if f.GetStatus(&protocol.GetGroupStatus{}, f.now-2*hour, 11*time.Minute).OverdueCount == 0 {
		violation = errors.New("an object that has had one holder for an hour is not overdue")
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestReplicaMeasuresAHoldThatIsDatedInTheFuture(t *testing.T) {
	const maxHoldDuration, origin = 11 * time.Minute, 100 * time.Hour
	f := newFixture(t)
	now := f.now
	f.now += protocol.Timestamp((3 * time.Hour).Milliseconds())
	expectOverdueHolders := func(elapsed time.Duration, expected ...protocol.PeerID) {
		t.Helper()
		f.AdvanceClock(origin + elapsed)
		page := f.ListRecords(&protocol.ListRecords{MaxHoldDuration: maxHoldDuration})
		var actual []protocol.PeerID
		for _, index := range page.OverdueIndexes {
			actual = append(actual, page.Records[index].GetHolder())
		}
		status := f.GetStatus(&protocol.GetGroupStatus{}, now+protocol.Timestamp(elapsed.Milliseconds()), maxHoldDuration)
		if !slices.Equal(actual, expected) || status.OverdueCount != int64(len(expected)) {
			t.Errorf("after %s, %d objects are overdue and the listing names the holders %v, expected %v", elapsed, status.OverdueCount, actual, expected)
		}
	}
	f.storeObjects(peerA, "a")
	expectOverdueHolders(0)
	expectOverdueHolders(10 * time.Minute)
	f.storeObjects(peerA, "a") // An overwrite on the same holder continues the hold.
	f.storeObjects(peerB, "b")
	expectOverdueHolders(12*time.Minute, peerA)
	f.storeObjects(peerB, "a")
	expectOverdueHolders(20 * time.Minute)
	expectOverdueHolders(22*time.Minute, peerB)
}
