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
	table.Peers.MergePeer(protocol.PeerRecord{ID: subject.ID, Address: "host:1", Revision: revision, State: protocol.PeerLeft, AbsentSince: 1})
	table.Peers.ExpirePeer(subject.ID)
	table.Peers.MergePeer(protocol.PeerRecord{ID: subject.ID, Address: "host:1", Revision: uint64(protocol.NewTimestamp(time.Now()))})
	record, _ := table.Peers.GetPeer(subject.ID)
	if !record.IsExpired() || !isAuthenticDeparture(record, revision) {
		t.Errorf("the record is %+v, expected the expired departure with revision %d", record, revision)
	}
	if isAuthenticDeparture(record, createRevision()) {
		t.Errorf("the record %+v is authentic under another key", record)
	}
}
