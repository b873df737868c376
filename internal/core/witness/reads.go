package witness

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/ledger"
	"custody/internal/core/ledger/stripes"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxStoreDelay is enough for one read on slow links, and ends the delay of a reader that has vanished.
	maxStoreDelay = 2 * time.Second
	// maxStoreDelayCount bounds the objects whose writers the readers can hold up at once.
	maxStoreDelayCount = 64
)

// reader answers the queries of the ledger.
type reader struct {
	leaderContext
	storeDelays map[protocol.ObjectID]*storeDelay
}

func newReader(shared leaderContext) *reader {
	return &reader{leaderContext: shared, storeDelays: map[protocol.ObjectID]*storeDelay{}}
}

func (r *reader) answerQuery(caller protocol.Caller, query protocol.Message, reply replyFunc) {
	switch request := query.(type) {
	case *protocol.Locate:
		if request.DelayStores {
			r.delayStores(request.Object)
		} else if request.ReleaseStores {
			r.releaseStores(request.Object)
		}
		location, _ := locateObject(r.leader.GetLedger(), request.Object)
		reply(&location)
	case *protocol.ConfirmRead:
		r.answerConfirmed(reply, func() protocol.Message {
			if request.KeptVersion != 0 {
				return selectReply(r.leader.GetLedger().LocateQuarantinedVersion(request.Object, request.KeptVersion))
			}
			location, err := locateObject(r.leader.GetLedger(), request.Object)
			// A commit that preceded the delay may have replaced the caller, and then the reader needs one more attempt.
			if err != nil || location.Holder == caller.ID {
				r.releaseStores(request.Object)
			}
			return selectReply(&location, err)
		})
	case *protocol.GetRecord:
		r.answerConfirmed(reply, func() protocol.Message {
			if err := ledger.CheckDocumentID(request.Object); err != nil && caller.Role != protocol.RoleAdministrator { // An audit checks parity too.
				return err
			}
			record, err := r.leader.GetLedger().GetProtectedRecord(request.Object)
			r.discountAbsentShards(&record)
			return selectReply(&record, err)
		})
	case *protocol.GetStripes:
		r.answerConfirmed(reply, func() protocol.Message { return r.getStripes(request.Object) })
	case *protocol.GetDerivation:
		r.answerConfirmed(reply, func() protocol.Message { return r.getDerivation(caller.ID, request.Transfer) })
	case *protocol.ConfirmColumns:
		r.answerConfirmed(reply, func() protocol.Message { return r.confirmColumns(caller.ID, request) })
	case *protocol.ListChunks:
		r.answerConfirmed(reply, func() protocol.Message {
			return selectReply(r.leader.GetLedger().GetUploads().ListChunks(caller, request))
		})
	case *protocol.ListRecords:
		r.answerConfirmed(reply, func() protocol.Message {
			if count := len(request.Subdirectories); count > protocol.MaxSubdirectoryCount {
				return protocol.NewError(protocol.CodeInvalid, "the query names %d subdirectories, expected at most %d", count, protocol.MaxSubdirectoryCount)
			}
			if request.ListsUnreadable {
				return r.listUnreadableRecords(request)
			}
			query := *request
			query.ExcludedHolders = r.listExcludedHolders(caller, request.ExcludedHolders)
			page := r.leader.GetLedger().ListRecords(&query)
			for index := range page.Records {
				r.discountAbsentShards(&page.Records[index])
			}
			return page
		})
	default:
		reply(protocol.NewError(protocol.CodeInvalid, "%s is not a group request", protocol.GetMessageName(query)))
	}
}

// answerConfirmed replies with the result of evaluate once the ledger reflects every entry committed before this call.
func (r *reader) answerConfirmed(reply replyFunc, evaluate func() protocol.Message) {
	r.leader.ConfirmRead(func(err *protocol.Error) {
		if err != nil {
			reply(err)
		} else {
			reply(evaluate())
		}
	})
}

// listExcludedHolders completes protocol.GetGroupStatus.ExcludedHolders. The marks follow the directory only after a ping, which a busy leader postpones.
func (r *reader) listExcludedHolders(caller protocol.Caller, requested []protocol.PeerID) []protocol.PeerID {
	stored := r.leader.GetLedger().GetRecords()
	if caller.Role != protocol.RoleAdministrator || stored.GetParityByteCount() == 0 {
		return requested
	}
	isPresent := func(holder protocol.PeerID) bool { return !r.isAway(holder) }
	return append(slices.DeleteFunc(slices.Sorted(maps.Keys(stored.CollectHolders())), isPresent), requested...)
}

func (r *reader) listUnreadableRecords(query *protocol.ListRecords) *protocol.RecordPage {
	return r.leader.GetLedger().ListUnreadableRecords(query, func(holder protocol.PeerID) stripes.Availability {
		switch {
		case r.table.Peers.IsRetired(holder):
			return stripes.Lost
		case r.table.Peers.IsAbsent(holder):
			return stripes.Missing
		default:
			return stripes.Available
		}
	})
}

func (r *reader) getGroupStatus(caller protocol.Caller, query *protocol.GetGroupStatus) *protocol.GroupStatus {
	status := r.leader.GetLedger().GetStatus(query, r.reactor.Clock.GetWallTime(), r.table.Orders.GetSettings().Epoch+protocol.GracePeriod)
	status.Term, status.Chunks = r.leader.GetTerm(), r.leader.GetLedger().GetUploads().GetStatus()
	excluded := stripes.NewExclusion(r.listExcludedHolders(caller, query.ExcludedHolders))
	r.leader.GetLedger().GetStripes().CompleteStatus(status, query.IncludeHolders, excluded)
	r.countAwaitingDocuments(status.Holders, excluded)
	if query.IncludeHolders {
		r.leader.GetLedger().GetUploads().AddUnlistedChunks(&status.Chunks, excluded)
	}
	for index, load := range status.Holders {
		if caller.Role == protocol.RoleAdministrator && r.table.Peers.IsAbsent(load.Holder) {
			record, _ := r.table.Peers.GetPeer(load.Holder)
			status.Holders[index].Domain = record.Domain
		}
	}
	for _, member := range r.leader.GetGroupConfig().Members {
		if !member.IsLearner && r.leader.IsResponsive(member) {
			status.ReachableVoterCount++
		}
	}
	return status
}

// storeDelay holds back the store commits of one object, so that a reader can catch up with its holder.
type storeDelay struct {
	timer   *reactor.Timer
	commits []func()
}

func (r *reader) delayStores(id protocol.ObjectID) {
	if r.storeDelays[id] == nil && len(r.storeDelays) < maxStoreDelayCount {
		r.storeDelays[id] = &storeDelay{timer: r.reactor.RunAfter(maxStoreDelay, func() { r.releaseStores(id) })}
	}
}

func (r *reader) releaseStores(id protocol.ObjectID) {
	if delay := r.storeDelays[id]; delay != nil {
		delete(r.storeDelays, id)
		delay.timer.Stop()
		for _, proposeCommit := range delay.commits {
			proposeCommit()
		}
	}
}

// deferCommit reports whether it queued a commit behind a store delay.
func (r *reader) deferCommit(caller protocol.Caller, commit *protocol.Commit, reply replyFunc) bool {
	if len(r.storeDelays) == 0 {
		return false
	}
	for _, verified := range commit.Objects {
		delay := r.storeDelays[verified.Object]
		if delay != nil && len(delay.commits) < maxProposalCount && r.leader.GetLedger().GetTransfers().IsPendingStore(commit.Transfer, verified.Object) {
			delay.commits = append(delay.commits, func() { r.leader.ProposeCommand(caller, commit, maxProposalCount, reply) })
			return true
		}
	}
	return false
}
