package ledger

import (
	"errors"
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
	// An hour later, the group has a leader with the right time.
	if f.GetStatus(&protocol.GetGroupStatus{}, f.now-2*hour, 11*time.Minute).OverdueCount == 0 {
		violation = errors.New("an object that has had one holder for an hour is not overdue")
	}
	testassert.ExpectKnownIssue(t, violation)
}
