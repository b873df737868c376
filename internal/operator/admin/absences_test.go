package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

func TestStatusAsksToRevokeLongAbsentPeers(t *testing.T) {
	const day, peerCount = 24 * time.Hour, 24
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, testCase := range map[string]struct {
		absences        []time.Duration
		leftCount       int // Of the absent peers, from the first on.
		expectedCommand string
	}{
		"nobody is absent":     {},
		"many sleep":           {absences: []time.Duration{day / 2, day / 2, day / 2, day / 2, day / 2, day / 2, day / 2, day / 2}},
		"less than a sixth":    {absences: []time.Duration{40 * day, 40 * day, 40 * day}},
		"a sixth":              {absences: []time.Duration{40 * day, 40 * day, 2 * day, 2 * day}, expectedCommand: "--absent-for 720h"},
		"a sixth within days":  {absences: []time.Duration{40 * day, 4 * day, 2 * day, 2 * day}, expectedCommand: "--absent-for 72h"},
		"retired peers differ": {absences: []time.Duration{40 * day, 40 * day, 40 * day, 40 * day}, leftCount: 1},
	} {
		table := directory.NewTable(directory.Archive{GroupCount: 1})
		for index := range peerCount {
			record := protocol.PeerRecord{ID: protocol.PeerID(index + 1), Revision: 1, Address: "peer:7100"}
			if index < len(testCase.absences) {
				record.AbsentSince = protocol.NewTimestamp(now.Add(-testCase.absences[index]))
			}
			if index < len(testCase.absences) && testCase.absences[index] > 7*day {
				record.Address = "" // It has expired.
			}
			if index < testCase.leftCount {
				record.State = protocol.PeerLeft
			}
			table.Peers.MergePeer(record)
		}
		finding := findLongAbsences(&Survey{absences: countAbsences(table, protocol.NewTimestamp(now))})
		if (finding.Code == "") != (testCase.expectedCommand == "") || !strings.Contains(finding.NextStep, testCase.expectedCommand) {
			t.Errorf("%s: the finding is %+v, expected the command %q", name, finding, testCase.expectedCommand)
		}
	}
}

func TestQueriesExcludeAPeerWhoseAbsenceMayNotBeInEffect(t *testing.T) {
	peers := []Peer{
		{ID: 1, State: StateActive},
		{ID: 2, State: StateAbsent, AbsentSince: time.Now()},
		{ID: 3, State: StateAbsent, AbsentSince: time.Now().Add(-2 * absenceSpreadPeriod)},
		{ID: 4, State: StateActive, IsReachable: true},
	}
	if actual, expected := listSilentPeers(peers), []protocol.PeerID{1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the excluded peers are %v, expected %v", actual, expected)
	}
}
