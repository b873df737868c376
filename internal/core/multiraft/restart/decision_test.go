package restart

import (
	"reflect"
	"slices"
	"testing"

	"custody/internal/protocol"
)

// Peer and replica IDs are equal. Replica 1 polls, and its log ends at localTail.
var (
	localTail = LogTail{Term: 2, Index: 10}
	ownRoute  = newRoute(5, 1, 2, 3, 4, 5)
)

func newRoute(position protocol.Position, voters ...protocol.ReplicaID) protocol.GroupConfig {
	route := protocol.GroupConfig{Position: position}
	for _, id := range voters {
		route.Members = append(route.Members, protocol.Member{Peer: protocol.PeerID(id), Replica: id})
	}
	return route
}

// newAnswers returns the answers of voters that have applied route, and whose logs end at tail.
func newAnswers(route protocol.GroupConfig, tail LogTail, voters ...protocol.ReplicaID) (answers []protocol.ReplicaState) {
	for _, id := range voters {
		answers = append(answers, protocol.ReplicaState{Replica: id, Route: route, Term: tail.Term, LastTerm: tail.Term, LastIndex: tail.Index})
	}
	return answers
}

// runPoll decides on one poll with the given answers, and checks that Decide leaves its arguments unchanged.
func runPoll(t *testing.T, check Check, facts Facts, answers []protocol.ReplicaState) (Decision, Check) {
	poll := NewPoll(ownRoute)
	for index := range answers {
		check.RecordAnswer(poll, facts.Route, protocol.PeerID(index), &answers[index])
		poll.MergeGroupConfig(answers[index].Route)
	}
	answerCount := len(check.lastAnswers)
	decision, next := Decide(check, poll, facts)
	if repeated, repeatedNext := Decide(check, poll, facts); repeated != decision || !reflect.DeepEqual(repeatedNext, next) || len(check.lastAnswers) != answerCount {
		t.Errorf("Decide returned %+v and then %+v, or has modified its argument", decision, repeated)
	}
	return decision, next
}

func TestDecide(t *testing.T) {
	fresher, firstSnapshot := LogTail{Term: 3, Index: 12}, LogTail{Term: 1, Index: BootstrapIndex}
	answer := func(voters ...protocol.ReplicaID) []protocol.ReplicaState {
		return newAnswers(ownRoute, localTail, voters...)
	}
	add := func(answers []protocol.ReplicaState, added ...protocol.ReplicaState) []protocol.ReplicaState {
		return slices.Concat(answers, added)
	}
	unawareRoute := newRoute(4, 1, 2, 3, 4, 5)
	unawareRoute.Members[4].IsLearner = true
	fourWithoutReplica, threeWithoutReplica, nextGeneration := newRoute(6, 2, 3, 4, 5), newRoute(6, 2, 3, 4), newRoute(protocol.NewPosition(1, 3), 6, 7, 8, 9)
	emptyLogs, monitorAnswer := newAnswers(ownRoute, firstSnapshot, 2, 3, 4, 5), protocol.ReplicaState{Route: ownRoute, KnownPosition: 9}
	resumeWithoutLeader := Decision{Action: ActionResume, SuppressedTerm: 2, MayFollowGroupRestore: true}
	for name, test := range map[string]struct {
		check                    Check
		phase                    Phase
		isNew, hasPendingCalls   bool
		earlierAnswers, answers  []protocol.ReplicaState
		expected                 Decision
		expectedTail             LogTail
		expectedAwaitedPeerCount int
	}{
		"trusted, majority":                  {check: Check{isTrusted: true}, answers: answer(2, 3), expected: Decision{Action: ActionResume, SuppressedTerm: 2}},
		"trusted, minority":                  {check: Check{isTrusted: true}, answers: answer(2), expected: Decision{Action: ActionPollAgain}},
		"trusted, call to a voter pending":   {check: Check{isTrusted: true}, hasPendingCalls: true, answers: answer(2, 3)},
		"trusted, call to a monitor pending": {check: Check{isTrusted: true}, hasPendingCalls: true, answers: answer(2, 3, 4, 5), expected: Decision{Action: ActionResume, SuppressedTerm: 2}},
		"call to a monitor pending":          {hasPendingCalls: true, answers: answer(2, 3, 4, 5)},
		"one silent voter":                   {answers: answer(2, 3, 4), expected: Decision{Action: ActionPollAgain}, expectedAwaitedPeerCount: 1},
		"every voter":                        {answers: answer(2, 3, 4, 5), expected: resumeWithoutLeader, expectedTail: localTail},
		"voter with a leader": {
			answers:  add(answer(2, 3, 4), protocol.ReplicaState{Replica: 5, Route: ownRoute, Leader: 2}),
			expected: Decision{Action: ActionResume, SuppressedTerm: 2, HasLeader: true}, expectedTail: localTail,
		},
		"voter with a leader that accepts rollback evidence": {
			answers:  add(answer(2, 3, 4), protocol.ReplicaState{Replica: 5, Route: ownRoute, Leader: 2, AcceptsRollbackEvidence: true}),
			expected: Decision{Action: ActionResume, SuppressedTerm: 2, HasLeader: true, MayFollowGroupRestore: true}, expectedTail: localTail,
		},
		"barrier replaces the silent voters": {
			answers:  []protocol.ReplicaState{{Replica: 2, Route: ownRoute, Leader: 2, Term: 3, BarrierIndex: 12}},
			expected: Decision{Action: ActionResume, SuppressedTerm: 3, HasLeader: true}, expectedTail: fresher, expectedAwaitedPeerCount: 3,
		},
		"fresher voter has fallen silent": {
			earlierAnswers: newAnswers(ownRoute, fresher, 5), answers: answer(2, 3, 4),
			expected: Decision{Action: ActionResume, SuppressedTerm: 3, MayFollowGroupRestore: true}, expectedTail: fresher, expectedAwaitedPeerCount: 1,
		},
		"fresher voter has not applied its promotion": {
			answers:  add(answer(2, 3, 4), newAnswers(unawareRoute, LogTail{Term: 2, Index: 11}, 5)...),
			expected: resumeWithoutLeader, expectedTail: localTail,
		},
		"disqualified voter": {
			answers:  add(answer(2, 3, 4), protocol.ReplicaState{Replica: 5, Route: ownRoute, IsRetired: true}),
			expected: Decision{Action: ActionPollAgain}, expectedAwaitedPeerCount: 1,
		},
		"voter that its own restart check has disqualified": {
			answers:  add(answer(2, 3, 4), protocol.ReplicaState{Replica: 5, Route: ownRoute, IsRetired: true, HasFailedCheck: true}),
			expected: resumeWithoutLeader, expectedTail: localTail,
		},
		"running replica lowers its required tail": {
			check: Check{requiredLogTail: fresher}, phase: PhaseRunning, answers: answer(2, 3, 4, 5), expected: Decision{Action: ActionKeepPhase}, expectedTail: localTail,
		},
		"running replica does not raise its required tail": {
			check: Check{requiredLogTail: localTail}, phase: PhaseRunning, answers: newAnswers(ownRoute, fresher, 2, 3, 4, 5),
			expected: Decision{Action: ActionKeepPhase}, expectedTail: localTail,
		},
		"disqualified replica": {phase: PhaseDisqualified, answers: answer(2, 3, 4, 5), expected: Decision{Action: ActionKeepPhase}},
		"new group":            {isNew: true, answers: emptyLogs, expected: Decision{Action: ActionResume, SuppressedTerm: 1}, expectedTail: firstSnapshot},
		"empty logs of a group that may have just begun": {isNew: true, answers: add(emptyLogs, monitorAnswer), expected: Decision{Action: ActionPollAgain}},
		"empty logs of a group that has run":             {isNew: true, earlierAnswers: add(emptyLogs, monitorAnswer), answers: emptyLogs, expected: Decision{Action: ActionDisqualify}},
		"half of four voters have applied the removal":   {phase: PhaseRunning, answers: newAnswers(fourWithoutReplica, localTail, 2, 3), expected: Decision{Action: ActionDelete}},
		"one of three voters has applied the removal": {
			check: Check{isTrusted: true}, phase: PhaseRunning, answers: newAnswers(threeWithoutReplica, localTail, 2), expected: Decision{Action: ActionKeepPhase},
		},
		"half of the next generation runs": {
			check: Check{isTrusted: true}, phase: PhaseRunning, answers: newAnswers(nextGeneration, localTail, 6, 7), expected: Decision{Action: ActionKeepPhase},
		},
		"most of the next generation runs": {answers: newAnswers(nextGeneration, localTail, 6, 7, 8), expected: Decision{Action: ActionSupersede}},
	} {
		t.Run(name, func(t *testing.T) {
			check, facts := test.check, Facts{Replica: 1, Phase: test.phase, Route: ownRoute.Position, Tail: localTail, HasWritten: !test.isNew}
			if test.earlierAnswers != nil {
				_, check = runPoll(t, check, facts, test.earlierAnswers)
			}
			facts.HasPendingCalls = test.hasPendingCalls
			decision, check := runPoll(t, check, facts, test.answers)
			if decision != test.expected || check.requiredLogTail != test.expectedTail || len(check.ListAwaitedPeers()) != test.expectedAwaitedPeerCount {
				t.Errorf("got %+v, the required tail %+v and the awaited peers %v, expected %+v, %+v and %d peers",
					decision, check.requiredLogTail, check.ListAwaitedPeers(), test.expected, test.expectedTail, test.expectedAwaitedPeerCount)
			}
		})
	}
}

func TestReplicaIsTrustedOnceItsDurableLogReachesTheRequiredTail(t *testing.T) {
	check := Check{requiredLogTail: localTail}
	for _, tail := range []LogTail{{Term: 1, Index: 20}, {Term: 2, Index: 9}, localTail} {
		check.RecordDurableTail(tail)
		if expected := tail == localTail; check.IsTrusted() != expected || check.MayLackEntries(tail) == expected {
			t.Errorf("at %+v, IsTrusted is %t and MayLackEntries is %t", tail, check.IsTrusted(), check.MayLackEntries(tail))
		}
	}
}
