package peer

import (
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestDepartureRevisionSurvivesExpiryAndNeedsTheKey(t *testing.T) {
	authority, subject := testassert.RequireValue(identity.CreateAuthority()), protocol.Caller{ID: 7, Role: protocol.RolePeer}
	createRevision := func() uint64 {
		return testassert.RequireValue(computeDepartureRevision(testassert.RequireValue(authority.Issue(subject, time.Now()))))
	}
	revision, table := createRevision(), directory.NewTable(directory.Archive{GroupCount: 1})
	table.MergePeer(protocol.PeerRecord{ID: subject.ID, Address: "host:1", Revision: revision, State: protocol.PeerLeft, AbsentSince: 1})
	table.ExpirePeer(subject.ID)
	table.MergePeer(protocol.PeerRecord{ID: subject.ID, Address: "host:1", Revision: uint64(protocol.NewTimestamp(time.Now()))})
	record, _ := table.GetPeer(subject.ID)
	if !record.IsExpired() || !isAuthenticDeparture(record, revision) {
		t.Errorf("the record is %+v, expected the expired departure with revision %d", record, revision)
	}
	if isAuthenticDeparture(record, createRevision()) {
		t.Errorf("the record %+v is authentic under another key", record)
	}
}

func TestStartReplacesNoDepartureOfAnEarlierRelease(t *testing.T) {
	const savedID, expiredID, gossipedID, activeID = 1, 2, 3, 4
	table, revision := directory.NewTable(directory.Archive{GroupCount: 1}), uint64(protocol.NewTimestamp(time.Now()))
	table.MergePeer(protocol.PeerRecord{ID: savedID, Address: "host:1", Revision: revision, State: protocol.PeerLeft})
	table.MergePeer(protocol.PeerRecord{ID: expiredID, Revision: revision, State: protocol.PeerLeft, AbsentSince: 1})
	table.MergePeer(protocol.PeerRecord{ID: activeID, Address: "host:4", Revision: revision, State: protocol.PeerLeaving})
	var deferredCalls []func()
	raiseDepartureRevisions(table, func(call func()) { deferredCalls = append(deferredCalls, call) })
	table.MergePeer(protocol.PeerRecord{ID: gossipedID, Address: "host:3", Revision: revision, State: protocol.PeerLeft})
	for _, call := range deferredCalls {
		call()
	}
	for id := protocol.PeerID(savedID); id <= activeID; id++ {
		if table.MergePeer(protocol.PeerRecord{ID: id, Address: "host:5", Revision: revision + 1000}); table.IsRetired(id) != (id != activeID) {
			t.Errorf("after a start of peer %s, IsRetired is %t", id, table.IsRetired(id))
		}
	}
}
