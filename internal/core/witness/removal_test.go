package witness

import (
	"strings"
	"testing"

	"custody/internal/protocol"
)

// parseVoters turns each word into a voter whose replica ID is its position, counted from 1. The first voter is the leader.
func parseVoters(t *testing.T, description string) (voters voterSet) {
	kinds := map[string]voterFacts{
		"healthy":     {isResponsive: true},
		"slow":        {isResponsive: true, hasSlowUplink: true},
		"moved":       {isResponsive: true, reason: removalReasonMoved},
		"unfit":       {isResponsive: true, reason: removalReasonUnfit},
		"stopping":    {isResponsive: true, reason: removalReasonStopping},
		"leaving":     {isResponsive: true, reason: removalReasonEvacuating},
		"danger":      {isResponsive: true, reason: removalReasonEvacuating, isInDanger: true},
		"silent":      {},
		"unreachable": {reason: removalReasonUnreachable},
		"gone":        {reason: removalReasonGone},
		"revoked":     {reason: removalReasonRevoked},
	}
	for index, word := range strings.Fields(description) {
		voter, isKnown := kinds[word]
		if !isKnown {
			t.Fatalf("unknown kind of voter %q", word)
		}
		voter.Replica, voter.isLeader = protocol.ReplicaID(index+1), index == 0
		voters = append(voters, voter)
	}
	return voters
}

func TestChooseRemovedVoter(t *testing.T) {
	ordinary, withLearner := removalFacts{targetCount: 5}, removalFacts{targetCount: 5, hasLearner: true, lacksSuccessor: true}
	noSuccessor, afterWait := removalFacts{targetCount: 5, lacksSuccessor: true}, removalFacts{targetCount: 5, hasLearner: true, hasDangerWaited: true}
	for _, testCase := range []struct {
		name     string
		facts    removalFacts
		voters   string
		expected protocol.ReplicaID // Zero if no voter may leave.
	}{
		{"a voter waits for its successor", ordinary, "healthy leaving unreachable healthy healthy", 0},
		{"a learner comes first", withLearner, "healthy leaving healthy healthy healthy", 0},
		{"a surplus takes the highest reason", ordinary, "healthy moved unfit leaving unreachable healthy", 5},
		{"a surplus without a reason takes a silent voter", ordinary, "healthy healthy slow silent healthy healthy", 4},
		{"then a slow voter", ordinary, "healthy healthy slow healthy healthy healthy", 3},
		{"then a follower", ordinary, "healthy healthy healthy healthy healthy healthy", 2},
		{"the leader leaves for a reason", ordinary, "leaving healthy healthy healthy healthy healthy", 1},
		{"one silent voter of six leaves a spare", ordinary, "healthy leaving silent healthy healthy healthy", 2},
		{"two silent voters of six leave none", ordinary, "healthy leaving silent silent healthy healthy", 3},
		{"a surplus keeps its majority", removalFacts{targetCount: 3}, "healthy leaving silent silent", 3},

		{"an evacuating voter is released", noSuccessor, "healthy healthy leaving healthy healthy", 3},
		{"a silent voter goes before it", noSuccessor, "healthy leaving silent healthy healthy", 3},
		{"an unreachable voter goes before it", noSuccessor, "healthy leaving unreachable unreachable healthy", 3},
		{"it waits beside two silent voters", noSuccessor, "healthy leaving silent silent healthy", 0},
		{"seven voters spare it beside a silent one", removalFacts{targetCount: 7, lacksSuccessor: true}, "healthy leaving silent healthy healthy healthy healthy", 2},
		{"the last removal is its own", noSuccessor, "healthy unreachable leaving healthy", 3},
		{"also beside a silent voter", noSuccessor, "healthy silent leaving healthy", 3},
		{"the smallest group releases nobody", noSuccessor, "healthy leaving healthy", 0},
		{"a revoked voter is released", noSuccessor, "healthy gone revoked healthy healthy", 3},
		{"a group never shrinks for a stop", noSuccessor, "healthy stopping stopping healthy healthy", 0},
		{"a successor releases a stopping voter", ordinary, "healthy unfit stopping healthy healthy healthy", 3},
		{"other voters keep their seats", noSuccessor, "healthy unfit unreachable gone healthy", 0},

		{"danger does not wait for a learner", afterWait, "healthy healthy danger healthy healthy", 3},
		{"unless the rest would survive no failure", afterWait, "healthy silent danger healthy healthy", 0},
		{"or only one of them stays", afterWait, "healthy danger danger leaving leaving", 0},
		{"or it is the leader", afterWait, "danger healthy healthy healthy healthy", 0},
		{"or the group is the smallest", afterWait, "healthy danger healthy", 0},
		{"danger first waits", ordinary, "healthy healthy danger healthy healthy", 0},
	} {
		facts := testCase.facts
		facts.voters = parseVoters(t, testCase.voters)
		if removed, isDue := chooseRemovedVoter(facts); removed.Replica != testCase.expected || isDue != (testCase.expected != 0) {
			t.Errorf("%s: chose voter %d of %q (due: %t), expected %d", testCase.name, removed.Replica, testCase.voters, isDue, testCase.expected)
		}
	}
}
