package restart

import (
	"slices"

	"custody/internal/protocol"
)

// An untrusted replica may resume beside silent voters if three conditions hold:
//
//   - The answering voters include two members of every majority. One restored disk therefore hides no committed entry.
//   - They have moved to a fence term. A silent leader may still count an acknowledgement that the replica has lost,
//     and could otherwise commit its entry after the poll, on a voter that lacked the entry when it answered.
//   - A quorum of the monitors has saved no position beyond the answers. Several restored disks therefore hide
//     no acknowledged store or delete.

// fenceTermGap puts the fence far above every reported term. A silent candidate may hold a vote
// that the replica has lost, for a term that no answering voter has heard of.
const fenceTermGap = 1 << 10

// getMaxSilentCount is 1 for five or six voters, and 2 for seven or eight. An even configuration
// gets no more than the odd one below it, because a change that no answering voter has applied may have committed.
func getMaxSilentCount(route protocol.GroupConfig) int { return max(0, route.CountVoters()-3) / 2 }

// boundBesideSilentVoters returns a required tail if the conditions hold. If only the fence is missing, it sets the term for the next polls.
func boundBesideSilentVoters(check Check, poll *Poll, facts Facts) (required LogTail, isBounded bool, next Check) {
	// The log of a voter that cannot lead must not become the required tail, so that voter counts as silent.
	answers := selectAnswers(poll.answers, func(answer *protocol.ReplicaState) bool { return !answer.IsStalled && !isUnawareOfPromotion(answer) })
	answering, maxSilentCount := tallyAnswers(poll.newest, answers, facts.Replica), getMaxSilentCount(poll.newest)
	if !facts.HasAwaitedVoters || len(answering.silentPeers) > maxSilentCount || !hasMonitorQuorum(check.monitors, poll) {
		return required, false, check
	}
	if check.fenceTerm == 0 {
		check.fenceTerm = check.highestTerm + fenceTermGap
	}
	fenced := tallyAnswers(poll.newest, selectAnswers(answers, func(answer *protocol.ReplicaState) bool { return answer.Term >= check.fenceTerm }), facts.Replica)
	return getFresher(answering.freshest, poll.savedCommit), len(fenced.silentPeers) <= maxSilentCount, check
}

// hasMonitorQuorum counts only the monitors that have a record, because one on an empty disk has forgotten what it saved.
func hasMonitorQuorum(monitors protocol.MonitorSet, poll *Poll) bool {
	answeringCount := 0
	for _, monitor := range monitors.Peers {
		if slices.Contains(poll.peersWithRecord, monitor) {
			answeringCount++
		}
	}
	return answeringCount >= protocol.MonitorQuorum
}

func selectAnswers(answers answerSet, isSelected func(*protocol.ReplicaState) bool) answerSet {
	selected := answerSet{}
	for id, answer := range answers {
		if isSelected(answer) {
			selected[id] = answer
		}
	}
	return selected
}
