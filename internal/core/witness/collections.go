package witness

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// collectionUpdater brings the collections of the directory into a ledger that has missed the administrator's command.
type collectionUpdater struct {
	leaderContext
	mergedRevision int // The directory's, when the ledger had all its states.
	isProposing    bool
}

// updateCollections also precedes each command, so that none overtakes a state that the leader knows.
func (u *collectionUpdater) updateCollections() {
	revision := u.table.Orders.GetCollectionRevision()
	if u.isProposing || revision == u.mergedRevision {
		return
	}
	merged := u.leader.GetLedger().GetCollections().GetStates()
	lacking := slices.DeleteFunc(slices.Clone(u.table.Orders.GetCollections()), func(state protocol.Collection) bool { return !merged.MergeStates(state) })
	if len(lacking) == 0 {
		u.mergedRevision = revision
		return
	}
	u.isProposing = true
	u.leader.ProposeCommand(u.getOwnCaller(), &protocol.SetCollections{States: lacking}, maxProposalCount, func(protocol.Message) { u.isProposing = false })
}

// listScope restricts a listing to the caller's scope. It refuses a prefix under the archive's key that a collection has, because that would seem empty.
func (r *reader) listScope(caller protocol.Caller, query protocol.ListRecords, reply replyFunc) {
	scope := caller.GetScope()
	switch isReserved := r.leader.GetLedger().GetCollections().GetStates().ReservesName(query.Prefix); {
	case isReserved && scope == protocol.ArchiveScope:
		reply(protocol.NewError(protocol.CodeDenied, "the bucket is a collection, and credential %s has no access to it", caller.ID))
	case isReserved && scope == "" && query.Scope != protocol.ArchiveScope: // The creation of a collection asks for that scope.
		reply(protocol.NewError(protocol.CodeNameReserved, "the bucket is a collection whose keys the client did not have yet: repeat the request, or else 'custody collection create'"))
	default:
		query.Scope = cmp.Or(scope, query.Scope)
		r.answerQuery(caller, &query, reply)
	}
}
