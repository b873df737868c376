package admin

import (
	"slices"
	"testing"
	"time"

	"custody/internal/access/profile"
	"custody/internal/base/health"
	"custody/internal/protocol"
)

func listFindingCodes(verdict health.Verdict) []health.Code {
	codes := []health.Code{verdict.Code}
	for _, finding := range verdict.OtherFindings {
		codes = append(codes, finding.Code)
	}
	return codes
}

func TestVerdictSeparatesLostStrandedAndSlowDocuments(t *testing.T) {
	reachable := Peer{ID: 1, State: StateActive, IsReachable: true}
	overdue, damaged := protocol.HolderLoad{ObjectCount: 5, OverdueCount: 5}, protocol.HolderLoad{ObjectCount: 5, OverdueCount: 2, DamagedCount: 2}
	for name, testCase := range map[string]struct {
		peer                                     Peer
		load                                     protocol.HolderLoad
		status                                   Status
		expectedLostCount, expectedStrandedCount int64
		expectedCodes                            []health.Code
	}{
		"healthy":           {reachable, protocol.HolderLoad{ObjectCount: 5}, Status{}, 0, 0, []health.Code{"healthy"}},
		"slow":              {reachable, overdue, Status{}, 0, 0, []health.Code{"holders_slow"}},
		"fatal receivers":   {Peer{ID: 1, State: StateActive, IsReachable: true, spreadOverdueCount: 5}, overdue, Status{}, 0, 0, []health.Code{"rotation_waits"}},
		"paused":            {reachable, overdue, Status{Settings: Settings{Rotation: RotationPaused}}, 0, 0, []health.Code{"rotation_paused"}},
		"absent":            {Peer{ID: 1, State: StateAbsent}, overdue, Status{}, 0, 5, []health.Code{"documents_stranded"}},
		"revoked":           {Peer{ID: 1, State: StateRevoked}, damaged, Status{}, 5, 0, []health.Code{"documents_lost"}},
		"record removed":    {Peer{ID: 2}, overdue, Status{}, 5, 0, []health.Code{"documents_lost"}},
		"corrupt":           {reachable, damaged, Status{}, 2, 0, []health.Code{"documents_lost"}},
		"corrupt, absent":   {Peer{ID: 1, State: StateAbsent}, damaged, Status{}, 2, 3, []health.Code{"documents_lost", "documents_stranded"}},
		"not yet adopted":   {reachable, damaged, Status{RecoveringGroupCount: 1}, 0, 0, []health.Code{"groups_recovering"}},
		"absent in danger":  {Peer{ID: 1, State: StateDanger}, overdue, Status{}, 0, 5, []health.Code{"evacuation_blocked", "documents_stranded"}},
		"drained in danger": {Peer{ID: 1, State: StateLeaving, IsAlerted: true}, overdue, Status{}, 0, 5, []health.Code{"evacuation_blocked", "peers_alerted", "documents_stranded"}},
		"absent, empty":     {Peer{ID: 1, State: StateAbsent}, protocol.HolderLoad{}, Status{UnreachablePeerCount: 1}, 0, 0, []health.Code{"healthy"}},
		"alerted, empty":    {Peer{ID: 1, State: StateDanger, IsAlerted: true, IsEmpty: true}, protocol.HolderLoad{}, Status{}, 0, 0, []health.Code{"peers_alerted"}},
		"danger, corrupt":   {Peer{ID: 1, HasReportedDanger: true, IsReachable: true}, damaged, Status{}, 2, 0, []health.Code{"peers_in_danger", "documents_lost"}},
		"catching up":       {Peer{ID: 1, State: StateActive, IsReachable: true, sentCount: 1}, overdue, Status{Time: time.Now(), Settings: Settings{Epoch: 1}}, 0, 0, []health.Code{"healthy"}},
		"restart loop":      {reachable, overdue, Status{Settings: Settings{Epoch: 1}}, 0, 0, []health.Code{"holders_slow"}},
		"unpolled":          {Peer{ID: 1, isUnpolled: true}, overdue, Status{UnpolledPeerCount: 1}, 0, 0, []health.Code{"peers_unpolled"}},
	} {
		survey := Survey{Status: testCase.status, Peers: []Peer{testCase.peer}, isRevoked: func(protocol.PeerID) bool { return true }}
		testCase.load.UndecodableCount = testCase.load.ObjectCount // The archive has no parity.
		survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: holderLoad{}.addGroupLoad(testCase.load, testCase.status.RecoveringGroupCount > 0)})
		survey.AddVerdict()
		status := survey.Status
		if codes := listFindingCodes(status.Verdict); !slices.Equal(codes, testCase.expectedCodes) ||
			status.LostCount != testCase.expectedLostCount || status.StrandedCount != testCase.expectedStrandedCount {
			t.Errorf("%s: findings are %v with %d lost and %d stranded, expected %v with %d and %d", name,
				codes, status.LostCount, status.StrandedCount, testCase.expectedCodes, testCase.expectedLostCount, testCase.expectedStrandedCount)
		}
	}
}

func TestOutageIsPermanentOnlyIfAMajorityIsRetired(t *testing.T) {
	for state, expectedCode := range map[PeerState]health.Code{StateAbsent: "groups_without_majority", StateRevoked: "groups_lost"} {
		survey := Survey{
			Groups: []Group{{Witnesses: []protocol.PeerID{1, 2, 3}}},
			Peers:  []Peer{{ID: 1, IsReachable: true}, {ID: 2, State: StateRevoked}, {ID: 3, State: state}},
		}
		survey.AddVerdict()
		outage := survey.Groups[0].Outage
		if survey.Status.Verdict.Code != expectedCode || outage.RequiredCount != 1 || slices.Contains(outage.UnreachableWitnesses, 3) != (state == StateAbsent) {
			t.Errorf("%s witness: verdict is %+v and outage is %+v, expected %s and 1 required witness", state, survey.Status.Verdict, outage, expectedCode)
		}
	}
}

func TestGroupIsDegradedIfItSurvivesFewerFailures(t *testing.T) {
	for _, testCase := range []struct {
		voterCount, reachableCount, impairedCount int
		expectsDegraded                           bool
	}{{5, 5, 0, false}, {6, 6, 0, false}, {5, 4, 0, true}, {4, 4, 0, true}, {6, 5, 0, true}, {5, 5, 1, true}} {
		group := Group{Witnesses: make([]protocol.PeerID, testCase.voterCount), ReachableVoterCount: testCase.reachableCount}
		if group.setFailureTolerance(testCase.impairedCount, 5); group.IsDegraded != testCase.expectsDegraded {
			t.Errorf("%+v: group is %+v", testCase, group)
		}
	}
}

func TestOverdueRecordNeedsTheClockOfItsHolder(t *testing.T) {
	settings := Settings{Epoch: profile.Duration(10 * time.Minute)}
	for holdDuration, expectedCount := range map[time.Duration]int64{5 * time.Second: 0, time.Hour: 5} {
		status := &protocol.PeerStatus{Holder: protocol.HolderCounters{OldestHoldDuration: holdDuration}}
		survey := Survey{Status: Status{OverdueCount: 5, Settings: settings}, Peers: []Peer{{ID: 1, IsReachable: true, deniesOverdue: settings.deniesOverdue(status)}}}
		survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: holderLoad{}.addGroupLoad(protocol.HolderLoad{ObjectCount: 5, OverdueCount: 5, UnchangedOverdueCount: 5}, false)})
		if count := survey.Status.OverdueCount; count != expectedCount || len(survey.ListSlowHolders()) != countIf(expectedCount > 0) {
			t.Errorf("%d documents are overdue after %s on the holder, expected %d", count, holdDuration, expectedCount)
		}
	}
}

func TestHolderAddsOverdueDocumentsWhoseRecordsSeemRecent(t *testing.T) {
	settings := Settings{Epoch: profile.Duration(10 * time.Minute), Rotation: RotationOn}
	status := &protocol.PeerStatus{Holder: protocol.HolderCounters{OverdueCount: 3}}
	for uptime, expectedCount := range map[time.Duration]int64{time.Minute: 0, time.Hour: 3} {
		holder := Peer{ID: 1, IsReachable: true, minOverdueCount: settings.countAdmittedOverdue(status, uptime)}
		survey := Survey{Status: Status{Settings: settings}, Peers: []Peer{holder}}
		survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: holderLoad{}.addGroupLoad(protocol.HolderLoad{ObjectCount: 5}, false)})
		if count := survey.Status.OverdueCount; count != expectedCount || len(survey.ListSlowHolders()) != countIf(expectedCount > 0) {
			t.Errorf("%d documents are overdue after an uptime of %s, expected %d", count, uptime, expectedCount)
		}
	}
}

func TestHolderCannotRefuteAnOverdueDocumentThatWasOverwritten(t *testing.T) {
	survey := Survey{Status: Status{OverdueCount: 5}, Peers: []Peer{{ID: 1, IsReachable: true, deniesOverdue: true}}}
	load := protocol.HolderLoad{ObjectCount: 5, OverdueCount: 5, UnchangedOverdueCount: 3}
	survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: holderLoad{}.addGroupLoad(load, false)})
	if survey.Status.OverdueCount != 2 || survey.Peers[0].OverdueCount != 2 {
		t.Errorf("%d documents are overdue, and %d on the holder, expected 2", survey.Status.OverdueCount, survey.Peers[0].OverdueCount)
	}
}

func TestCutOffHolderAddsOnlyOverdueCopiesThatMustBeRecorded(t *testing.T) {
	// The holder has 3 old copies and 2 recent ones. It does not know which have been deleted.
	for recordedCount, expectedCount := range map[int64]int64{5: 3, 4: 2, 2: 0, 1: 0} {
		survey := Survey{Peers: []Peer{{ID: 1, IsReachable: true, blockedOverdueCount: 3, reportedCopyCount: 5}}}
		survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: {objectCount: recordedCount}})
		if count := survey.Status.OverdueCount; count != expectedCount {
			t.Errorf("%d of %d documents are overdue, expected %d", count, recordedCount, expectedCount)
		}
	}
}

func TestCopiesOfAnUnavailableGroupMakeNoOtherDocumentOverdue(t *testing.T) {
	// The holder reported 3 old copies of the unavailable group, and received 2 of another before that group was asked.
	survey := Survey{Status: Status{IsPartial: true}, Peers: []Peer{{ID: 1, IsReachable: true, blockedOverdueCount: 3, reportedCopyCount: 3}}}
	survey.addHolderLoads(map[protocol.PeerID]holderLoad{1: {objectCount: 2}})
	if count := survey.Status.OverdueCount; count != 0 {
		t.Errorf("%d documents are overdue, expected 0", count)
	}
}
