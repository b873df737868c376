package directory

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestObservedAbsenceStartsNoEarlierThanItsReport(t *testing.T) {
	getDay := func(day int) protocol.Timestamp {
		return protocol.NewTimestamp(time.Date(2030, 1, day, 0, 0, 0, 0, time.UTC))
	}
	table, record, now := NewTable(testArchive), createRecords(1)[0], getDay(10)
	table.Peers.RecordAbsenceArrivals(func() protocol.Timestamp { return now })
	mergeReport := func(absentSince protocol.Timestamp) {
		record.Revision++
		record.AbsentSince = absentSince
		table.Peers.MergePeer(record)
	}
	expectStart := func(description string, expected protocol.Timestamp) {
		t.Helper()
		restarted := NewTable(testArchive)
		testassert.RequireNoError(t, restarted.MergeEncoded(table.Encode()))
		for _, observer := range []*Table{table, restarted} {
			if actual := observer.Peers.GetObservedAbsenceStart(record.ID); actual != expected {
				t.Fatalf("%s: the observed start is %s, expected %s", description, actual.GetTime(), expected.GetTime())
			}
		}
	}
	mergeReport(now - 1)
	expectStart("a prompt report", now-1)
	now = getDay(20)
	mergeReport(getDay(1))
	expectStart("a backdated report", getDay(20))
	now = getDay(28)
	table.Peers.ExpirePeer(record.ID)
	expectStart("an expiry", getDay(20))
	mergeReport(0)
	expectStart("a refutation", 0)
	mergeReport(getDay(1))
	expectStart("a backdated report after a refutation", getDay(28))

	for _, invented := range createRecords(maxLateAbsenceCount + 2)[1:] {
		invented.AbsentSince = getDay(1)
		table.Peers.MergePeer(invented)
	}
	expectStart("more late reports than the table keeps", getDay(28))
	if count := len(table.Peers.lateAbsences.receivedAt); count > maxLateAbsenceCount {
		t.Errorf("the table keeps %d late reports, expected at most %d", count, maxLateAbsenceCount)
	}
}
