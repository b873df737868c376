package witness

import (
	"cmp"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// New transfers are refused earlier than the commands that finish them, so a backlog drains.
	maxProposalCount        = 1024
	maxPrepareProposalCount = 256
	// A log that fills the leader's uplink leaves a learner no rate with which to catch up.
	maxRepairProposalCount = 4
)

// leaderContext holds the dependencies that the components of a leadership share. It has no state of its own.
type leaderContext struct {
	reactor *reactor.Reactor
	table   *directory.Table
	leader  *Leader
	group   protocol.GroupID
}

// getPrepareLimit returns the number of uncommitted commands from which a new transfer is refused.
func (c leaderContext) getPrepareLimit() int {
	if c.leader.HasSlowLearner() {
		return maxRepairProposalCount
	}
	return maxPrepareProposalCount
}

// leadership dispatches the requests and events of one term as leader to its components.
type leadership struct {
	leaderContext
	unregister func()

	reader      *reader
	placer      *placer
	checker     *copyChecker
	events      *eventFeed
	supervisor  *supervisor
	notifier    *notifier
	repairer    *repairer
	raiser      *formatRaiser
	planner     *parityPlanner
	stager      *stager
	detector    *absenceDetector
	disperser   *disperser
	policy      *policyUpdater
	encoders    *encoderSupervisor
	monitors    *monitorUpdater
	collections *collectionUpdater
	uploads     *uploadCollector
}

func (s *Service) beginLeadership(term *multiraft.Leader) multiraft.LeaderObserver {
	leader := &Leader{Leader: term, reactor: s.reactor, proposals: map[proposalKey]*proposal{}}
	shared := leaderContext{reactor: s.reactor, table: s.table, leader: leader, group: leader.GetGroupConfig().Group}
	detector := newAbsenceDetector(shared)
	encoders := newEncoderSupervisor(shared, detector)
	checker, deriver := newCopyChecker(shared), newDeriver(shared, s.searchHistory, &s.derivationRate, encoders)
	l := &leadership{
		leaderContext: shared,
		unregister:    func() { delete(s.leaderships, shared.group) },
		reader:        newReader(shared),
		placer:        &placer{leaderContext: shared, history: s.searchHistory},
		checker:       checker,
		events:        &eventFeed{leaderContext: shared},
		supervisor:    &supervisor{leaderContext: shared},
		notifier:      newNotifier(shared, s.restarts),
		repairer:      newRepairer(shared, s.host, s.population, s.changes, func() { s.replacementCount++ }),
		raiser:        &formatRaiser{leaderContext: shared},
		planner:       newParityPlanner(shared, deriver, checker.verifier, s.holder),
		disperser:     &disperser{leaderContext: shared, unapplied: stripes.Moves{}},
		policy:        &policyUpdater{leaderContext: shared, deriver: deriver, startedAt: s.reactor.GetNow(), hasSeenEnabled: !shared.isParityOff()},
		detector:      detector,
		encoders:      encoders,
		collections:   &collectionUpdater{leaderContext: shared},
		monitors:      newMonitorUpdater(shared),
		uploads:       &uploadCollector{leaderContext: shared, idleSince: s.reactor.GetNow()},
	}
	l.stager = newStager(shared, l.planner, l.proposeCommit)
	s.leaderships[shared.group] = l
	if s.leadershipObserver != nil {
		s.leadershipObserver(leader)
	}
	return l
}

// HandleTick implements multiraft.LeaderObserver.
func (l *leadership) HandleTick() {
	l.checker.finishChecks()
	l.repairer.repairGroup()
	l.repairer.seekFasterLeader()
	l.raiser.raiseFormat()
	l.collections.updateCollections()
	l.monitors.updateMonitors()
	l.supervisor.superviseHolders()
	l.notifier.notifyHolders()
	l.encoders.handleTick()
	l.detector.handleTick()
	l.uploads.collectUploads()
	l.policy.updatePolicy()
	l.stager.reviewCommits()
	l.planner.handleTick()
	l.disperser.handleTick()
	l.events.expireEvents()
}

// HandleApplied implements multiraft.LeaderObserver.
func (l *leadership) HandleApplied(isConfigurationChange bool) {
	if isConfigurationChange {
		l.repairer.handleConfigurationChange()
	}
	l.checker.finishChecks()
	l.supervisor.scheduleWipeNotices()
	l.planner.handleApplied()
	l.stager.handleApplied()
}

// HandleStepDown implements multiraft.LeaderObserver.
func (l *leadership) HandleStepDown(err *protocol.Error) {
	l.unregister()
	l.repairer.releaseChangeSlot()
	l.checker.failChecks(err)
	l.stager.failCommits(err)
	l.monitors.failReplies(err)
	l.events.stopRecording()
}

// executeRequest runs an authorized request, whose caller waits for timeout.
func (l *leadership) executeRequest(caller protocol.Caller, body protocol.Message, timeout time.Duration, reply replyFunc) {
	l.detector.recordRequest(caller.ID)
	// A survivor takes no new replica before its merge, and a small archive may have no other candidate.
	_, isMerge := body.(*protocol.MergeSurvivor)
	if voterCount := l.leader.GetGroupConfig().CountVoters(); voterCount < protocol.MinVoterCount && (!isMerge || l.repairer.recruiting.failureCount == 0) {
		reply(protocol.NewError(protocol.CodeNoMajority, "group %d has %d voters, expected at least %d", l.group, voterCount, protocol.MinVoterCount))
		return
	}
	reply = l.monitors.delayReply(body, reply)
	switch request := body.(type) {
	case protocol.Command:
		l.executeCommand(caller, request, timeout, reply)
	case *protocol.CheckCopies:
		l.checker.checkCopies(caller.ID, request, reply)
	case *protocol.CheckUnlabelledBytes:
		l.checkUnlabelledBytes(caller.ID, request, reply)
	case *protocol.CheckTransfer:
		l.checkTransfer(caller.ID, request, reply)
	case *protocol.GetPlacementHints:
		reply(l.placer.getHints())
	case *protocol.ReleaseWitness:
		l.repairer.releaseRequest.checkRequest(l.leaderContext, caller.ID, request.Peer)
		reply(&protocol.Done{})
	case *protocol.GetGroupStatus:
		l.reader.answerConfirmed(reply, func() protocol.Message { return l.planner.completeStatus(l.reader.getGroupStatus(caller, request)) })
	case *protocol.AwaitProtection:
		l.reader.answerConfirmed(reply, func() protocol.Message { return l.planner.awaitProtection(request) })
	case *protocol.GetStagedStore:
		reply(l.stager.getStagedStore(caller, request))
	case *protocol.ReportSources:
		l.detector.reportHolders(caller, request.FailedHolders)
		l.planner.deriver.recordFailedHolders(caller.ID, request.FailedHolders)
		l.planner.reportWrongStripes(caller, request.WrongStripes)
		reply(&protocol.Done{})
	case *protocol.ListRecords:
		l.reader.listScope(caller, *request, reply)
	case *protocol.GetEvents:
		reply(l.events.getEvents(request.After))
	default:
		l.reader.answerQuery(caller, body, reply)
	}
}

func (l *leadership) executeCommand(caller protocol.Caller, command protocol.Command, timeout time.Duration, reply replyFunc) {
	groupCount := l.table.GetArchive().GroupCount
	isLocal := func(id protocol.ObjectID) bool { return id.GetGroup(groupCount) == l.group }
	if err := cmp.Or(ledger.Validate(caller, command, isLocal), l.leader.GetLedger().CheckCommand(command)); err != nil {
		reply(err)
		return
	}
	l.collections.updateCollections()
	limit, handleResult := maxProposalCount, reply
	switch request := command.(type) {
	case *protocol.PrepareHandoff:
		if err := l.checkReceiverFormat(caller.ID, request); err != nil {
			reply(err)
			return
		}
		if refusal := l.disperser.checkHandoff(caller.ID, request); refusal != nil {
			l.detector.recordRefusal(caller.ID, request, refusal)
			reply(refusal)
			return
		}
		handleResult = l.disperser.trackHandoff(request, reply)
		limit = maxPrepareProposalCount // An evacuation precedes a learner, of which most groups have one in a storm.
		if !request.IsRescue && !l.table.Peers.IsEvacuating(caller.ID) {
			limit = min(l.getPrepareLimit(), l.leader.GetLedger().GetTransfers().GetFreeTransferCount())
		}
		l.placer.recordBatch(request.Receiver, request.Copies[0].Object, len(request.Copies))
		command = l.checker.verifier.admitAbortedCopies(*l.leader.GetLedger().GetRecovery().ResolveRescueAliases(request))
	case *protocol.ReportDamage:
		l.checker.reportDamage(caller, request, reply)
		return
	case *protocol.ReleaseParity:
		l.detector.releaseParity(caller, request, reply)
		return
	case *protocol.PrepareStore:
		l.placer.prepareStore(caller, request, timeout, reply)
		return
	case *protocol.Delete:
		if outcome := l.leader.GetLedger().FindKeyedDelete(request); outcome != nil {
			reply(outcome)
			return
		}
		command = l.leader.GetLedger().GetRecovery().ExtendDelete(*request)
	case *protocol.Commit:
		l.detector.recordCommit(request.Transfer)
		l.stager.handleCommit(caller, request, reply)
		return
	}
	l.leader.ProposeCommand(caller, command, limit, handleResult)
}

func (l *leadership) proposeCommit(caller protocol.Caller, command *protocol.Commit, reply replyFunc) {
	handleResult := func(result protocol.Message) { reply(l.checker.addCommitPoint(result)) }
	if !l.reader.deferCommit(caller, command, handleResult) {
		l.leader.ProposeCommand(caller, l.leader.GetLedger().GetTransfers().ShortenCommit(command), maxProposalCount, handleResult)
	}
}
