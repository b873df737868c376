package restart

import (
	"maps"
	"slices"

	"custody/internal/protocol"
)

// BootstrapIndex is the Raft index of a generation's first snapshot. It is above
// zero so that a new replica always starts from a snapshot, which has the configuration.
const BootstrapIndex = 1

// Phase is whether a replica takes part in Raft.
type Phase uint8

// The phases.
const (
	PhaseChecking     Phase = iota // It has not resumed since its restart.
	PhaseRunning                   // It polls because it has no leader, is not listed, or is behind its required tail.
	PhaseDisqualified              // It polls only to learn of its removal.
)

// Facts is the state of the polling replica.
type Facts struct {
	Replica    protocol.ReplicaID
	Phase      Phase
	Route      protocol.Position // Of its applied configuration.
	Tail       LogTail
	HasWritten bool // Its disk has more than the first snapshot.
	// HasPendingCalls means that some call of the poll has neither an answer nor an error yet.
	HasPendingCalls bool
	// HasAwaitedVoters means that the voters have had enough time to answer since the restart.
	HasAwaitedVoters bool
}

// Action is what a replica does after an answer to its poll.
type Action uint8

// The actions. Each but ActionAwaitAnswers ends the poll.
const (
	ActionAwaitAnswers Action = iota
	ActionKeepPhase           // A running or disqualified replica stays so.
	ActionPollAgain           // The replica may not resume yet.
	ActionResume
	ActionDisqualify // Every voter lacks an entry that another peer has seen commit.
	ActionDelete     // The group has removed the replica, and no longer needs its vote.
	ActionSupersede  // A later generation runs without the replica. Its ledger stays for a merge.
)

// Decision is the result of Decide. Only ActionResume sets the other fields.
type Decision struct {
	Action Action
	// SuppressedTerm is the term in which the replica must cast no new vote.
	SuppressedTerm uint64
	// HasLeader means that a voter has reported a leader, so the replica need not campaign.
	HasLeader bool
	// MayFollowGroupRestore means that every voter may have been restored: the replica is untrusted, and its group
	// has run before and has no leader, or another voter has recently resumed in that state.
	MayFollowGroupRestore bool
}

// Decide returns what a replica does after poll, and the state that replaces check. It modifies none of its arguments.
func Decide(check Check, poll *Poll, facts Facts) (Decision, Check) {
	current := tallyAnswers(poll.newest, poll.answers, facts.Replica)
	if action, isRemoved := decideRemoval(poll.newest, current, facts); isRemoved {
		return Decision{Action: action}, check
	}
	// All voters may have been restored together, so an untrusted replica also waits for the monitors.
	if facts.HasPendingCalls && (len(current.silentPeers) > 0 || facts.Phase == PhaseChecking && !check.isTrusted) {
		return Decision{Action: ActionAwaitAnswers}, check
	}
	action := ActionPollAgain
	switch {
	case facts.Phase == PhaseDisqualified:
	case lacksSavedCommit(poll, getFresher(poll.savedCommit, check.savedCommit), facts) && !current.hasLeader:
		action, check = decideLostCommit(check, poll, current, facts)
	case !check.isTrusted:
		action, check = decideUntrusted(check, poll, current, facts)
	case current.hasMajority:
		action = ActionResume
	}
	if facts.Phase != PhaseChecking && action != ActionDisqualify {
		action = ActionKeepPhase
	}
	if action != ActionResume {
		return Decision{Action: action}, check
	}
	hasGroupRun := facts.HasWritten || current.freshest.Index > BootstrapIndex
	return Decision{
		Action: ActionResume, SuppressedTerm: max(poll.highestTerm, check.highestTerm), HasLeader: current.hasLeader,
		MayFollowGroupRestore: !check.isTrusted && (hasGroupRun && !current.hasLeader || current.acceptsRollbackEvidence),
	}, check
}

// decideRemoval reports whether newest omits the replica, and enough of its voters have applied it to do without the replica.
// Within a generation half of them suffice: every majority then has one, from which the others adopt the commit.
func decideRemoval(newest protocol.GroupConfig, current tally, facts Facts) (action Action, isRemoved bool) {
	if _, isMember := newest.FindReplica(facts.Replica); isMember || newest.Position < facts.Route {
		return action, false
	}
	voterCount := newest.CountVoters()
	appliedCount := max(current.appliedCount, current.reportedAppliedCount)
	hasMajority, hasHalf := 2*appliedCount > voterCount, 2*appliedCount >= voterCount
	if newest.Position.GetGeneration() != facts.Route.GetGeneration() {
		return ActionSupersede, hasMajority
	}
	return ActionDelete, hasMajority || hasHalf && voterCount > protocol.MinVoterCount
}

// lacksSavedCommit reports whether no answering replica has the committed position that a monitor has saved.
func lacksSavedCommit(poll *Poll, saved LogTail, facts Facts) bool {
	for _, answer := range poll.answers {
		if !getReportedTail(answer).IsBehind(saved) {
			return false
		}
	}
	return facts.Tail.IsBehind(saved)
}

// decideLostCommit waits for a silent voter, which may have the entry. Without one, every disk that had the entry was restored.
// The entry may have committed during this poll, so only the answers to a later one prove that.
func decideLostCommit(check Check, poll *Poll, current tally, facts Facts) (Action, Check) {
	if lacksSavedCommit(poll, check.savedCommit, facts) {
		if !check.isTrusted && len(current.silentPeers) == 0 {
			return ActionDisqualify, check
		}
		// A trusted majority that lacks the entry includes a copy that stayed on the former machine of a moved peer.
		trusted := selectAnswers(poll.answers, func(answer *protocol.ReplicaState) bool { return !answer.IsUntrusted })
		check.isTrusted = check.isTrusted && !tallyAnswers(poll.newest, trusted, facts.Replica).hasMajority
	}
	check.savedCommit, check.awaitedPeers = getFresher(check.savedCommit, poll.savedCommit), current.silentPeers
	return ActionPollAgain, check
}

// decideUntrusted returns ActionResume if the answers bound the entries that the replica may have lost.
// A voter that has fallen silent counts with its last answer, because it may have the only other copy of an entry.
func decideUntrusted(check Check, poll *Poll, current tally, facts Facts) (Action, Check) {
	check.lastAnswers, check.highestTerm = mergeAnswers(check.lastAnswers, poll.answers), max(check.highestTerm, poll.highestTerm)
	retained := tallyAnswers(poll.newest, check.lastAnswers, facts.Replica)
	check.awaitedPeers = slices.Concat(retained.silentPeers, listUnavailableSources(poll.newest, check.lastAnswers, current, facts.Tail))
	isEveryLogEmpty := !facts.HasWritten && retained.freshest.Index <= BootstrapIndex && poll.newest.Position == facts.Route
	required, isBounded := LogTail{}, false
	// A leader admits the replica by a barrier, which needs no monitor.
	if len(check.awaitedPeers) > 0 && !current.hasLeader {
		required, isBounded, check = boundBesideSilentVoters(check, poll, facts)
	}
	switch {
	case poll.barrier != LogTail{}:
		required = poll.barrier
	case isBounded:
	case len(retained.silentPeers) > 0:
		return ActionPollAgain, check
	case isEveryLogEmpty && check.hasGroupRun && len(current.silentPeers) == 0:
		return ActionDisqualify, check
	case isEveryLogEmpty && (check.hasGroupRun || poll.hasGroupRun):
		// The group may have begun during this poll, so only the answers to a later one prove a loss.
		check.hasGroupRun = true
		return ActionPollAgain, check
	default:
		required = retained.freshest
	}
	// Each bound is valid, so a running replica keeps the lowest. An uncommitted entry that was replaced would otherwise block it for good.
	if facts.Phase == PhaseChecking || required.IsBehind(check.requiredLogTail) {
		check.requiredLogTail = required
	}
	return ActionResume, check
}

// listUnavailableSources returns the voters that have reported a fresher log than tail, and cannot send it now.
func listUnavailableSources(route protocol.GroupConfig, lastAnswers answerSet, current tally, tail LogTail) (peers []protocol.PeerID) {
	for _, member := range route.Members {
		last := lastAnswers[member.Replica]
		if last != nil && !member.IsLearner && (last.IsStalled || slices.Contains(current.silentPeers, member.Peer)) && tail.IsBehind(getReportedTail(last)) {
			peers = append(peers, member.Peer)
		}
	}
	return peers
}

// tally sums up the answers of the other voters of a route.
type tally struct {
	silentPeers  []protocol.PeerID // Of the voters without an answer.
	hasMajority  bool              // Counting the replica itself.
	appliedCount int               // Of the voters that have applied the route.
	// reportedAppliedCount is the highest appliedCount that one of those voters has found in a poll of its own.
	reportedAppliedCount int
	freshest             LogTail
	// The following fields are set if any answer has them.
	hasLeader, acceptsRollbackEvidence bool
}

func tallyAnswers(route protocol.GroupConfig, answers answerSet, self protocol.ReplicaID) (sum tally) {
	for _, member := range route.Members {
		switch answer := answers[member.Replica]; {
		case member.IsLearner || member.Replica == self:
		case answer == nil:
			sum.silentPeers = append(sum.silentPeers, member.Peer)
		default:
			if answer.Route.Position >= route.Position {
				sum.appliedCount++
			}
			if answer.Route.Position == route.Position {
				sum.reportedAppliedCount = max(sum.reportedAppliedCount, answer.AppliedCount)
			}
			if !isUnawareOfPromotion(answer) {
				sum.freshest = getFresher(sum.freshest, getReportedTail(answer))
			}
			sum.hasLeader = sum.hasLeader || answer.Leader != 0
			sum.acceptsRollbackEvidence = sum.acceptsRollbackEvidence || answer.AcceptsRollbackEvidence
		}
	}
	sum.hasMajority = route.CountVoters()-len(sum.silentPeers) > route.CountVoters()/2
	return sum
}

// isUnawareOfPromotion reports whether a voter has not applied its own promotion.
// Such a voter cannot campaign, so waiting for a log as fresh as its own could block every election.
func isUnawareOfPromotion(answer *protocol.ReplicaState) bool {
	ownView, _ := answer.Route.FindReplica(answer.Replica)
	return ownView.IsLearner
}

func getReportedTail(answer *protocol.ReplicaState) LogTail {
	return LogTail{answer.LastTerm, answer.LastIndex}
}

// mergeAnswers returns a new set, in which the answers of later replace those of earlier.
func mergeAnswers(earlier, later answerSet) answerSet {
	merged := answerSet{}
	maps.Copy(merged, earlier)
	maps.Copy(merged, later)
	return merged
}
