package witness

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// New transfers are refused earlier than the commands that finish them, so a backlog drains.
	maxProposalCount        = 1024
	maxPrepareProposalCount = 256
)

// leadership is the volatile state of a replica during one term as leader.
// Nothing in it affects safety; a new leader starts without it.
type leadership struct {
	*replica
	reactor *reactor.Reactor
	term    uint64

	proposals    map[uint64]replyFunc
	lastProposal uint64
	reads        readQueue
	readQuorum   readQuorum
	checks       []waitingCheck
	storeDelays  map[protocol.ObjectID]*storeDelay
	collector    collector
	searchCount  int // Stores that wait for a receiver.
	events       *eventBuffer

	contacts           map[protocol.ReplicaID]*contact
	lastChangeIndex    uint64 // No later entry is a configuration change.
	repair             repairState
	supervision        supervisionState
	notifications      notificationState
	reportedWatermarks []protocol.Watermark
}

func newLeadership(r *replica, term uint64) *leadership {
	l := &leadership{
		replica: r, reactor: r.service.reactor, term: term, lastChangeIndex: r.getTail().index,
		proposals: map[uint64]replyFunc{}, lastProposal: r.service.reactor.Random.Uint64() >> 1,
		storeDelays: map[protocol.ObjectID]*storeDelay{}, contacts: map[protocol.ReplicaID]*contact{},
	}
	l.readQuorum.fallbackTimer = l.reactor.NewTimer(l.sendWithheldHeartbeats)
	l.notifications = newNotificationState(l.reactor, r.service.table.GetSettings().Epoch)
	l.reactor.RunAfter(notificationRetryDelay, l.inheritNotifications)
	l.repair.nextBalanceTime = l.reactor.GetNow() + l.reactor.AddJitter(balanceInterval)
	return l
}

// isCurrent reports whether the term as leader still lasts. A callback must check it first.
func (l *leadership) isCurrent() bool { return l.leadership == l }

func (l *leadership) tickLeadership() {
	l.finishChecks()
	l.reportWatermarks()
	l.repairGroup()
	l.superviseHolders()
	l.expireEvents()
}

// failRequests ends the waiting requests. Their callers repeat them at the next leader.
func (l *leadership) failRequests() {
	err := protocol.NewError(protocol.CodeNoMajority, "witness %s is no longer the leader", l.reactor.Self)
	for _, id := range slices.Sorted(maps.Keys(l.proposals)) {
		l.proposals[id](err)
	}
	for _, check := range l.checks {
		check.reply(err)
	}
	l.reads.failReads(err)
	l.ledger.ObserveCommits(nil)
}

func (l *leadership) executeCommand(caller protocol.Caller, command protocol.Command, reply replyFunc) {
	groupCount := l.service.table.GetArchive().GroupCount
	isLocal := func(id protocol.ObjectID) bool { return id.GetGroup(groupCount) == l.group }
	if err := cmp.Or(ledger.Validate(caller, command, isLocal), l.ledger.CheckGeneration(command), l.checkReleases(command)); err != nil {
		reply(err)
		return
	}
	limit := maxProposalCount
	switch request := command.(type) {
	case *protocol.PrepareHandoff:
		limit = maxPrepareProposalCount
		l.recordBatch(request.Receiver, len(request.Copies))
	case *protocol.PrepareStore:
		l.prepareStore(caller, request, reply)
		return
	case *protocol.Commit:
		if l.deferCommit(caller, request, reply) {
			return
		}
		command = l.ledger.ShortenCommit(request)
	}
	l.proposeCommand(caller, command, limit, reply)
}

// checkReleases refuses a command that a member without support for closed groups would crash on or apply differently.
// Such a member has a replica if its release founded the generation. Its watermarks name no boot.
func (l *leadership) checkReleases(command protocol.Command) *protocol.Error {
	_, isProgress := command.(*protocol.RecordProgress)
	if adopt, isAdopt := command.(*protocol.Adopt); !isProgress && (!isAdopt || !adopt.LacksBytes) {
		return nil
	}
	for _, mark := range l.getWatermarks() {
		if mark.Boot == 0 && mark.Sequence != rolledBackSequence {
			return protocol.NewError(protocol.CodeIneligible,
				"witness %s of group %d last answered with an earlier release, so repeat the command once it is upgraded and has rejoined",
				l.findPeer(mark.Replica), l.group)
		}
	}
	return nil
}

// proposeCommand appends a command to the log, unless limit proposals are waiting, and replies once it is applied.
func (l *leadership) proposeCommand(caller protocol.Caller, command protocol.Command, limit int, reply replyFunc) {
	if !l.isCurrent() {
		reply(protocol.NewError(protocol.CodeNoMajority, "witness %s is no longer the leader", l.reactor.Self))
		return
	}
	if len(l.proposals) >= limit {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d has %d uncommitted commands", l.group, len(l.proposals)))
		return
	}
	l.lastProposal++
	encoded := protocol.Encode(&protocol.LogEntry{
		Proposal: l.lastProposal, Caller: caller, Time: l.reactor.Clock.GetWallTime(), Command: protocol.Operation{Message: command},
	})
	if len(encoded) > protocol.MaxCommandSize {
		reply(protocol.NewError(protocol.CodeInvalid, "command has %d bytes, expected at most %d", len(encoded), protocol.MaxCommandSize))
		return
	}
	if err := l.node.Propose(encoded); err != nil {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d: %v", l.group, err))
		return
	}
	l.proposals[l.lastProposal] = reply
	l.service.markDirty(l.replica)
}

// proposeOwnCommand proposes a command on the leader's own behalf. The leader repeats it later if it is lost.
func (l *leadership) proposeOwnCommand(command protocol.Command) {
	l.proposeCommand(protocol.Caller{ID: l.reactor.Self, Role: protocol.RolePeer}, command, maxProposalCount, func(protocol.Message) {})
}

func (l *leadership) recordEntries(appended []*raftpb.Entry) {
	for _, entry := range appended {
		if entry.GetType() == raftpb.EntryConfChange {
			l.lastChangeIndex = entry.GetIndex()
		}
	}
}

func (l *leadership) handleApplied(applied appliedEntry) {
	if reply := l.proposals[applied.proposal]; reply != nil {
		delete(l.proposals, applied.proposal)
		reply(applied.reply)
	}
	if applied.change != nil {
		l.readQuorum.followers = nil
		l.handleConfigurationChange()
	}
	l.finishChecks()
	l.scheduleWipeNotices()
}
