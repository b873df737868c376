package restart

import (
	"slices"
	"testing"

	"custody/internal/protocol"
)

func TestMaxSilentCountLeavesTwoMembersOfEveryMajority(t *testing.T) {
	voters := []protocol.ReplicaID{1, 2, 3, 4, 5, 6, 7, 8}
	for index, expected := range []int{0, 0, 0, 0, 1, 1, 2, 2} {
		if actual := getMaxSilentCount(newRoute(1, voters[:index+1]...)); actual != expected {
			t.Errorf("%d voters may have %d silent ones, expected %d", index+1, actual, expected)
		}
	}
}

// newMonitorAnswers returns the answers of the peers that runPoll gives the IDs 0 to count-1.
func newMonitorAnswers(count int, saved LogTail) []protocol.ReplicaState {
	record := protocol.MonitorRecord{
		Commit:   protocol.CommitPoint{Command: protocol.HistoryPoint{Position: protocol.Position(saved.Index)}, Term: saved.Term},
		Monitors: protocol.MonitorSet{Position: 3, Peers: []protocol.PeerID{0, 1, 99}},
	}
	return slices.Repeat([]protocol.ReplicaState{{Route: ownRoute, MonitorRecord: record}}, count)
}

func TestDecideBesideASilentVoter(t *testing.T) {
	later := LogTail{Term: 2, Index: 11}
	for name, test := range map[string]struct {
		monitors              []protocol.ReplicaState
		changeAnswer          func(*protocol.ReplicaState) // Of one voter.
		isEarly, ignoresFence bool
		expected              Action
	}{
		"two monitors":                  {monitors: newMonitorAnswers(2, localTail), expected: ActionResume},
		"one monitor":                   {monitors: newMonitorAnswers(1, localTail), expected: ActionPollAgain},
		"later position":                {monitors: newMonitorAnswers(2, later), expected: ActionPollAgain},
		"later position that a log has": {monitors: newMonitorAnswers(2, later), changeAnswer: func(a *protocol.ReplicaState) { a.LastIndex++ }, expected: ActionResume},
		"later position of a candidate": {monitors: append(newMonitorAnswers(2, localTail), newMonitorAnswers(1, later)...), expected: ActionPollAgain},
		"before the timeout":            {monitors: newMonitorAnswers(2, localTail), isEarly: true, expected: ActionPollAgain},
		"voters that are not fenced":    {monitors: newMonitorAnswers(2, localTail), ignoresFence: true, expected: ActionPollAgain},
		"leader":                        {monitors: newMonitorAnswers(2, localTail), changeAnswer: func(a *protocol.ReplicaState) { a.Leader = 5 }, expected: ActionPollAgain},
		"second voter is stalled":       {monitors: newMonitorAnswers(2, localTail), changeAnswer: func(a *protocol.ReplicaState) { a.IsStalled = true }, expected: ActionPollAgain},
		"a voter names other monitors":  {monitors: newMonitorAnswers(2, localTail), changeAnswer: func(a *protocol.ReplicaState) { a.Monitors.Position = 4 }, expected: ActionPollAgain},
	} {
		t.Run(name, func(t *testing.T) {
			facts := Facts{Replica: 1, Route: ownRoute.Position, Tail: localTail, HasWritten: true, HasAwaitedVoters: !test.isEarly}
			voters := newAnswers(ownRoute, localTail, 2, 3, 4)
			if test.changeAnswer != nil {
				test.changeAnswer(&voters[0])
			}
			first, check := runPoll(t, Check{}, facts, slices.Concat(test.monitors, voters))
			for index := range voters {
				if !test.ignoresFence {
					voters[index].Term = max(voters[index].Term, check.GetFenceTerm())
				}
			}
			second, _ := runPoll(t, check, facts, slices.Concat(test.monitors, voters))
			if first.Action != ActionPollAgain || second.Action != test.expected {
				t.Errorf("the actions are %d and %d, expected %d and %d", first.Action, second.Action, ActionPollAgain, test.expected)
			}
		})
	}
}

func TestOnlyASecondPollProvesALostCommit(t *testing.T) {
	facts, monitor := Facts{Replica: 1, Route: ownRoute.Position, Tail: localTail, HasWritten: true}, newMonitorAnswers(1, LogTail{Term: 2, Index: 11})
	all := slices.Concat(monitor, newAnswers(ownRoute, localTail, 2, 3, 4, 5))
	first, check := runPoll(t, Check{}, facts, all)
	if second, _ := runPoll(t, check, facts, all); first.Action != ActionPollAgain || second.Action != ActionDisqualify {
		t.Errorf("beside all voters the actions are %d and %d, expected another poll and a disqualification", first.Action, second.Action)
	}
	majority := slices.Concat(monitor, newAnswers(ownRoute, localTail, 2, 3))
	_, check = runPoll(t, Check{isTrusted: true}, facts, majority)
	if second, next := runPoll(t, check, facts, majority); !check.IsTrusted() || next.IsTrusted() || second.Action != ActionPollAgain {
		t.Errorf("beside a trusted majority, the trust is %t and then %t, and the action %d", check.IsTrusted(), next.IsTrusted(), second.Action)
	}
}
