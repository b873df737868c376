package witness

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// A store compares the load of one more candidate for every objectsPerChoice objects that its
	// receiver will get, up to maxChoiceCount. Each costs a message and perhaps a handshake.
	objectsPerChoice = 32
	maxChoiceCount   = 4
	// A candidate refuses its assignment if its load has grown by more than maxLoadGrowth objects since
	// its report, as when concurrent searches all find the same lowest load. The last search has no such limit.
	maxLoadGrowth  = 64
	maxSearchCount = 4
	// A store of largeStoreSize bytes goes to a peer whose uplink is over half used only if it is the least loaded of many.
	largeStoreSize = 2 << 20
	// The searches of a store end at searchTimeShare of its timeout, and an assignment takes at
	// most assignmentTimeShare. The rest is left for the entry and the reply.
	searchTimeShare     = 0.7
	assignmentTimeShare = 0.2
	// acceptanceLifetime is short, because a store to a collector that a split has cut off waits for the timeout of its Commit.
	acceptanceLifetime = 250 * time.Millisecond
	// Below minSharedStoreSize, a second entry for a repeated PrepareStore costs little, and confirms the leader.
	minSharedStoreSize = 16 << 10
)

// placer chooses the first holders of stores, and gives holders their placement hints.
type placer struct {
	leaderContext
	history     *placement.History
	collectors  []*collector
	searchCount int // Stores that wait for a receiver.
}

// searchBudget is what all the searches for the receiver of one store may spend together.
type searchBudget struct {
	deadline          reactor.Instant
	assignmentTimeout time.Duration
	retryCount        int
}

// prepareStore proposes a store once a candidate has accepted an offer. That shows that the receiver can reach
// this leader with its Commit, which a client that reaches both sides of a split could not tell.
func (p *placer) prepareStore(caller protocol.Caller, request *protocol.PrepareStore, timeout time.Duration, reply replyFunc) {
	if p.answerRepetition(caller, request, reply) {
		return
	}
	if p.searchCount == maxPrepareProposalCount {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d is finding receivers for %d stores", p.group, p.searchCount))
		return
	}
	if p.leader.GetLedger().GetFreeStoreCount(request.Token) <= 0 {
		reply(protocol.NewError(protocol.CodeOverloaded, "group %d keeps its remaining pending transfers for handoffs", p.group))
		return
	}
	p.searchCount++
	budget := searchBudget{
		deadline:          p.reactor.GetNow() + time.Duration(searchTimeShare*float64(timeout)),
		assignmentTimeout: time.Duration(assignmentTimeShare * float64(timeout)),
		retryCount:        maxSearchCount - 1,
	}
	p.findReceiver(request, budget, func(receiver protocol.PeerID) {
		p.searchCount--
		if p.answerRepetition(caller, request, reply) {
			return
		}
		if receiver == 0 {
			reply(protocol.NewError(protocol.CodeNoReceiver, "no peer is eligible to hold objects of group %d", p.group))
			return
		}
		placed := *request
		placed.Receiver, placed.Token = receiver, p.leader.GetLedger().RenewToken(request.Token)
		placed.RequiresProtection = p.requiresProtection()
		placed.Items = p.leader.GetLedger().GetRecovery().RefuseUndecidedItems(request.Items)
		placed.Items = p.leader.GetLedger().GetCollections().RedactOutdatedItems(placed.Items)
		p.leader.ProposeCommand(caller, &placed, min(p.getPrepareLimit(), p.leader.GetLedger().GetFreeStoreCount(placed.Token)), reply)
	})
}

// answerRepetition reports whether a large attempt already has an entry, whose reply it then shares. Another
// search would choose another receiver, and so append the whole batch again to a log that is already slow.
func (p *placer) answerRepetition(caller protocol.Caller, request *protocol.PrepareStore, reply replyFunc) bool {
	if request.Msgsize() < minSharedStoreSize || !p.leader.IsCurrent() {
		return false
	}
	if proposed := p.leader.FindUnappliedStore(caller, request); proposed != nil {
		p.leader.ProposeCommand(caller, proposed, maxPrepareProposalCount, reply)
		return true
	}
	// That entry has committed, so even a deposed leader sends only what could be its delayed reply.
	pending := p.leader.GetLedger().GetTransfers().FindStore(request.Token.Request)
	isPrepared := pending != nil && pending.Sender == caller.ID && pending.Attempt == request.Attempt
	if isPrepared {
		reply(pending.GetPrepared())
	}
	return isPrepared
}

// findReceiver passes the first holder for a store to done, or zero if no peer is eligible.
func (p *placer) findReceiver(request *protocol.PrepareStore, budget searchBudget, done func(protocol.PeerID)) {
	search := p.planSearch(request)
	search.TimeLimit, search.History = budget.deadline-p.reactor.GetNow(), p.history
	if len(search.Candidates) == 0 {
		done(0)
		return
	}
	// A client sends one placement class in each store. The receiver splits the store of an older client at its first handoffs.
	first := request.Items[0].Object
	var collector protocol.PeerID
	classCollector := p.getCollector(p.table.Orders.GetSettings().GetBatchClass(first))
	if search.Candidates[0].IsCollector {
		collector = search.Collector
		// Concurrent stores must not all claim the same space.
		p.recordBatch(collector, first, len(request.Items))
		if p.reactor.GetNow() < classCollector.trustedUntil {
			done(collector)
			return
		}
	}
	selectReceiver := func(receiver protocol.PeerID) {
		if receiver != collector && p.leader.IsCurrent() {
			p.recordBatch(receiver, first, len(request.Items))
		}
		if receiver == classCollector.peer {
			classCollector.trustedUntil = p.reactor.GetNow() + acceptanceLifetime
		}
		done(receiver)
	}
	placement.FindReceiver(search, func(receiver placement.Receiver) {
		if receiver.ID == 0 {
			// The entry also resolves the earlier attempts of the request, and the stream tells the client why a peer refuses.
			done(search.Candidates[0].ID)
			return
		}
		if search.ChoiceCount == 1 {
			selectReceiver(receiver.ID)
			return
		}
		assignment := search.Offer
		assignment.IsAssigned, assignment.ShareLimit = true, protocol.ShareLimit{}
		if budget.retryCount > 0 {
			assignment.LoadLimit = receiver.Load.ObjectCount + maxLoadGrowth + assignment.ObjectCount
		}
		reactor.Call(p.reactor, receiver.ID, &assignment, budget.assignmentTimeout, func(_ protocol.Message, err error) {
			isRefused := err != nil && protocol.GetCode(err) != protocol.CodeUnreachable
			if isRefused && budget.retryCount > 0 && p.reactor.GetNow() < budget.deadline && p.leader.IsCurrent() {
				budget.retryCount--
				p.findReceiver(request, budget, done)
			} else {
				selectReceiver(receiver.ID)
			}
		})
	})
}

func (p *placer) planSearch(request *protocol.PrepareStore) (search placement.Search) {
	search.Offer = protocol.Offer{Group: p.group, Purpose: protocol.PurposeStore, ObjectCount: len(request.Items)}
	var holders []protocol.PeerID
	for index := range request.Items {
		item := &request.Items[index]
		search.Offer.ByteCount += item.Size
		if record, err := p.leader.GetLedger().GetRecord(item.Object); err == nil && !slices.Contains(holders, record.GetHolder()) {
			holders = append(holders, record.GetHolder())
		}
	}
	hints, isLarge := p.getHints(), search.Offer.ByteCount >= largeStoreSize
	search.Pool = placement.Pool{
		Reactor: p.reactor, Table: p.table, Route: p.leader.GetGroupConfig(),
		Describe: func(record protocol.PeerRecord) (placement.Candidate, bool) {
			isHolder := slices.Contains(holders, record.ID)
			return placement.Candidate{
				FailureRank: 1 + slices.Index(request.Avoid, record.ID), IsPreviousHolder: isHolder, IsOnlyHolder: isHolder && len(holders) == 1,
				NeedsRelay: isLarge && len(request.Items) > 1 && record.Reachability.IsOutboundOnly,
			}, true
		},
	}
	settings := p.table.Orders.GetSettings()
	class := settings.GetBatchClass(request.Items[0].Object)
	search.PreferClasses(class.Slots)
	search.Scale = placement.Scale{Epoch: settings.Epoch, FairByteCount: hints.FairByteCount, TransferSize: settings.GetLoad(class, search.Offer.ByteCount)}
	search.Offer.Collection = class.Collection
	search.Offer.ShareLimit.UploadDuration = search.Scale.GetUploadBudget()
	if isLarge {
		search.Offer.ShareLimit.UploadDuration /= 2
	} else if collector := hints.TakeCollector(class, len(request.Items)); !slices.Contains(holders, collector) {
		search.Collector = collector
	}
	search.Candidates = search.DrawCandidates()
	// Load decides only among the candidates that are preferred alike.
	search.ChoiceCount = min(1+max(len(request.Items), hints.BatchLimit)/objectsPerChoice, maxChoiceCount, placement.CountEqualCandidates(search.Candidates))
	search.Offer.IsAssigned = isLarge && search.ChoiceCount == 1
	return search
}

// checkTransfer refuses a stream that the group has not prepared, or whose transfer has ended.
func (l *leadership) checkTransfer(receiver protocol.PeerID, query *protocol.CheckTransfer, reply replyFunc) {
	evaluate := func() protocol.Message {
		checked := &protocol.CheckedTransfer{History: l.leader.GetLedger().GetTimeline().GetTimelineID(protocol.Position(query.Transfer))}
		checked.CodeIndexes = l.checker.listCodeIndexes(query)
		return selectReply(checked, cmp.Or(l.supervisor.recordTransferReport(query.Transfer), l.leader.GetLedger().CheckStream(receiver, query)))
	}
	if protocol.Position(query.Transfer) > l.leader.GetLedger().GetApplied() {
		l.reader.answerConfirmed(reply, evaluate) // A new or deposed leader may lack a prepared transfer.
	} else {
		reply(evaluate())
	}
}
