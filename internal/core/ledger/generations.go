package ledger

import (
	"math"
	"slices"

	"custody/internal/core/ledger/recoverystate"
	"custody/internal/core/ledger/transfers"
	"custody/internal/protocol"
)

// getRecoveryOrEmpty returns a new, empty state in generation 0. Such a state refuses or ignores each command of a recovery.
func (l *Ledger) getRecoveryOrEmpty() *recoverystate.State {
	if l.recovery != nil {
		return l.recovery
	}
	return recoverystate.New(recoverystate.Ledger{
		Records: l.records, Transfers: l.transfers, Stripes: l.stripes, Requests: &l.requests, Keys: &l.keys, Timeline: &l.timeline,
		GetApplied: l.GetApplied, GetGroupConfig: l.GetGroupConfig, GetFormat: l.GetFormat, ReleaseCopy: l.releaseCopy, HasCommittedCopy: l.HasCommittedCopy,
		RecordOutcome: func() { l.lastOutcome = l.applied },
	})
}

// BeginGeneration turns the state of a source replica, or an empty ledger at position 0, into the first state of the
// generation of route, which succeeds replaced. log is the rest of that replica's log. The group starts closed.
func (l *Ledger) BeginGeneration(route protocol.GroupConfig, replaced protocol.Generation, log UnconfirmedLog) {
	projected := projectLog(l, log)
	// An item that requires a version which has ended can never commit. While a recovery runs, a merge may still bring that version back.
	if !l.recovery.IsRunning() {
		l.transfers.CancelItems(math.MaxUint64, func(item *protocol.StoreItem) bool {
			return item.Precondition.Version != 0 && l.failsPrecondition(item)
		})
	}
	undecidedKeys := slices.Concat(projected.ledger.keys.ListRequestsAfter(l.applied), listPendingKeys(l.transfers), listPendingKeys(projected.ledger.transfers))
	// A delete that waits for a fill has no effect, like one whose precondition fails.
	deletes := slices.DeleteFunc(log.listDeletes(), func(command *protocol.Delete) bool { return l.stripes.ListBlockedWrites(command.Object) != nil })
	l.recovery = l.getRecoveryOrEmpty()
	l.recovery.BeginRecovery(replaced, protocol.LogSummary{Applied: l.applied, LastTerm: log.LastTerm, LastIndex: projected.ledger.applied.GetIndex()})
	for _, command := range deletes {
		l.applyUnconfirmedDelete(command, projected.ledger.collections.GetStates())
	}
	projected.reportVersions(l.recovery)
	for _, survivor := range projected.ledger.stripes.ListSurvivorStripes() {
		l.stripes.MergeStripe(&survivor)
	}
	l.stripes.MergeFormerHolders(projected.ledger.stripes.ListFormerHolders())
	l.recovery.CloseGroup()
	l.requests.EndGeneration(l.applied, projected.ledger.requests.ListRequestsAfter(l.applied), route.Position)
	l.keys.EndGeneration(l.applied, undecidedKeys, route.Position)

	l.applied, l.route, l.lastOutcome, l.disputes = route.Position, route, 0, nil
	l.monitors = protocol.MonitorSet{}
	l.uploads.BeginGeneration()
	l.transfers.ResetPositions(route.Position)
	lastCommand := l.timeline.GetLastCommand()
	l.timeline.Reset(route.Position)
	l.timeline.InheritSpans(projected.ledger.timeline.GetSpans(), func(protocol.Generation) bool { return true })
	l.timeline.SplitSpans(lastCommand)
}

// applyUnconfirmedDelete withholds the recorded version, and no later one. If the lost majority committed
// the command, that version must not be served. If not, the client does not know its outcome, so it may seem to apply late.
// A hold has refused the command only if the rest of the log, whose result is projected, leaves that collection alone.
func (l *Ledger) applyUnconfirmedDelete(command *protocol.Delete, projected protocol.CollectionSet) {
	target, collection := l.records.FindObject(command.Object), command.Object.GetCollection()
	code := l.checkPrecondition(command.Object, target, command.Precondition)
	mayBeReleased := code == protocol.CodeHeld && !l.collections.GetStates().FindByID(collection).HasState(projected.FindByID(collection))
	if target != nil && l.requests.FindReply(command.Token) == nil && (code == protocol.CodeOK || mayBeReleased) {
		l.recovery.WithholdVersions(command.Object, target.Label.Version+1)
	}
}

func listPendingKeys(table *transfers.Table) (keys []protocol.RequestID) {
	for _, pending := range table.ListTransfers() {
		for _, item := range pending.IteratePendingItems {
			if item.Key != (protocol.RequestID{}) {
				keys = append(keys, item.Key)
			}
		}
	}
	return keys
}

// CreateMergePages returns the commands that merge the ledger of a source replica into the next generation.
func (l *Ledger) CreateMergePages(witness protocol.Member, log UnconfirmedLog) []*protocol.MergeSurvivor {
	converted, generation := l.cloneLedger(), l.applied.GetGeneration()
	converted.BeginGeneration(protocol.GroupConfig{Position: protocol.NewPosition(generation+1, 0)}, generation, log)
	return converted.recovery.CreateMergePages(witness, l.format)
}

func (l *Ledger) cloneLedger() *Ledger {
	clone, err := DecodeSnapshot(l.EncodeSnapshot())
	if err != nil {
		panic("ledger invariant violated: " + err.Error())
	}
	clone.transfers.ResetPositions(l.transfers.GetLastStore())
	return clone
}
