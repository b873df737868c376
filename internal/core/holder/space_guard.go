package holder

import (
	"maps"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// startNotificationDelay is how long after its answer a group has to name the copies that it lists here. It allows for one retry of the leader.
	startNotificationDelay = 10 * time.Second
	// Every peer asks every group after a common power failure, so a peer sends one query in each startQueryInterval.
	// If the check is urgent, it sends maxStartQueryCount at a time.
	startQueryInterval = 500 * time.Millisecond
	maxStartQueryCount = 32
	// The check is urgent once the retained space exceeds this fraction of the free space, which another peer's evacuation may need.
	minAvailableToRetainedRatio = 10
)

// spaceGuard alone permits the release of the bytes that had no label when the peer started. A label may have been misread as free,
// so while Store.MayLackLabels holds, that needs a majority of each group that may have such a label to confirm that it lists no copy which the peer lacks.
type spaceGuard struct {
	*localPeer
	inventory *Inventory
	store     Store

	trustsFreeSlots bool                      // It is false until a sweepInterval after the first groupSurvey.
	surveyCount     int                       // Each groupSurvey counts until startNotificationDelay after its last answer.
	notifiedGroups  map[protocol.GroupID]bool // Those that have listed their copies meanwhile.
	absentGroups    map[protocol.GroupID]bool // Those that have had an absent copy since their last groupSurvey began.
}

// groupSurvey has the groups that the peer must hear from.
type groupSurvey struct {
	heldGroups          []protocol.GroupID // One group of which the disk had a copy, or none.
	pending, unresolved []protocol.GroupID // To be asked in this pass, and in the next.
	passCount           int
	trustsGroupIndex    bool // It is false for groups that have listed a copy which the peer lacks.
}

func newSpaceGuard(peer *localPeer, inventory *Inventory, store Store) *spaceGuard {
	return &spaceGuard{
		localPeer: peer, inventory: inventory, store: store, notifiedGroups: map[protocol.GroupID]bool{}, absentGroups: map[protocol.GroupID]bool{},
	}
}

func (g *spaceGuard) startCheck(stored []StoredBatch) {
	g.surveyCount++
	g.updateRetention()
	survey := &groupSurvey{trustsGroupIndex: true}
	if len(stored) > 0 {
		survey.heldGroups = []protocol.GroupID{stored[0].Group}
	}
	if g.store.MayLackLabels() {
		groups := g.table.GetArchive().ListGroupIDs()
		firstIndex := uint64(g.reactor.Self) % uint64(len(groups)) // Peers that start together ask different leaders.
		survey.pending = slices.Concat(groups[firstIndex:], groups[:firstIndex])
	} else if g.store.HasUnlabelledBytes() {
		survey.pending = survey.heldGroups // Gaps between copies are normal, so one answer shows that the peer is connected.
	}
	g.continueSurvey(survey)
}

func (g *spaceGuard) hasUnverifiedFreeSlots() bool { return !g.trustsFreeSlots || g.surveyCount > 0 }

// recordNotification takes a group that has listed all its copies on this peer.
func (g *spaceGuard) recordNotification(id protocol.GroupID) {
	if g.surveyCount > 0 {
		g.notifiedGroups[id] = true
	}
}

func (g *spaceGuard) recordAbsentCopy(id protocol.GroupID) {
	g.store.RetainUnlabelledSpace(true)
	g.absentGroups[id] = true
}

// continueSurvey takes the silence of the groups as evidence only once each group has answered, and has listed its copies if it has any.
func (g *spaceGuard) continueSurvey(survey *groupSurvey) {
	if len(survey.unresolved) > 0 && !g.store.MayLackLabels() { // A later read may have found every label.
		survey.pending, survey.unresolved = survey.heldGroups, nil
	}
	switch {
	case len(survey.pending) > 0:
		g.queryPendingGroups(survey)
	case len(survey.unresolved) > 0:
		delay := reactor.Backoff{Min: recheckInterval, Max: startNotificationDelay}.GetDelay(survey.passCount)
		survey.pending, survey.unresolved, survey.passCount = survey.unresolved, nil, survey.passCount+1
		g.reactor.RunAfter(delay, func() { g.queryPendingGroups(survey) })
	default:
		g.reactor.RunAfter(startNotificationDelay, func() {
			g.surveyCount--
			g.updateRetention()
		})
		// By then even the notifications that had to be repeated have arrived.
		g.reactor.RunAfter(sweepInterval, func() {
			g.trustsFreeSlots = true
			g.updateRetention()
		})
	}
}

// queryPendingGroups asks the next groups of survey for the copies that they record on this peer.
func (g *spaceGuard) queryPendingGroups(survey *groupSurvey) {
	queryCount, delay := 1, startQueryInterval
	if g.isEvacuating() || g.store.HasUnverifiedSlots() || g.store.GetRetainedBytes() > g.store.GetAvailableBytes()/minAvailableToRetainedRatio {
		queryCount, delay = maxStartQueryCount, 0
	}
	queried := survey.pending[:min(len(survey.pending), queryCount)]
	survey.pending = survey.pending[len(queried):]
	if len(survey.pending) == 0 {
		delay = 0
	}
	pendingCount := len(queried)
	for _, id := range queried {
		g.queryGroup(id, survey.trustsGroupIndex, func(isResolved bool, err error) {
			if !isResolved {
				survey.unresolved = append(survey.unresolved, id)
			}
			if err != nil {
				delay = startNotificationDelay
			}
			pendingCount--
			if pendingCount == 0 && delay > 0 {
				g.reactor.RunAfter(g.reactor.AddJitter(delay), func() { g.continueSurvey(survey) })
			} else if pendingCount == 0 {
				g.continueSurvey(survey)
			}
		})
	}
}

// queryGroup passes true to done if the group needs none of the unlabelled bytes, or has named the copies that they may hold.
func (g *spaceGuard) queryGroup(id protocol.GroupID, trustsGroupIndex bool, done func(isResolved bool, err error)) {
	mayLackLabels := g.store.MayLackLabels()
	query := &protocol.CheckUnlabelledBytes{RequestsNotification: mayLackLabels && !g.notifiedGroups[id], ChecksSpares: g.store.HasZeroedLabels()}
	if !mayLackLabels && !query.ChecksSpares {
		// The labels are complete, so any answer of the leader shows that the peer is connected.
		callGroup(g.localPeer, id, &protocol.CheckCopies{}, queryTimeout, func(_ *protocol.CopyStatuses, err error) { done(err == nil, err) })
		return
	}
	callGroup(g.localPeer, id, query, queryTimeout, func(reply *protocol.UnlabelledBytesStatus, err error) {
		// The disk had no label of such a group, so the peer does not wait while that group is stopped or recovering.
		isExcluded := trustsGroupIndex && mayLackLabels && !g.store.MayLackGroupLabels(id)
		switch {
		case isExcluded && (err != nil || reply.MayHoldUnservedCopy && !g.isRevoked()):
			done(true, nil)
		case err != nil:
			done(false, err)
		case reply.MayHoldUnservedCopy || reply.RecordCount > g.inventory.countGroupCopies(id):
			// An unserved copy may become the recorded one, and one part of a notification may be lost.
			delete(g.notifiedGroups, id)
			done(false, nil)
		case g.isRevoked() && mayLackLabels && !reply.ListsNoCopy && (!reply.OmitsCaller || g.store.HasUnverifiedSlots()):
			// No group notifies a revoked peer, so it keeps the bytes until no record names it. An unverified slot may also be an unrecorded copy.
			done(false, nil)
		default:
			done(!reply.IsNotificationDue, nil)
		}
	})
}

// updateRetention must follow each read of the labels.
func (g *spaceGuard) updateRetention() {
	hasAbsentCopies := g.inventory.hasCopy((*heldCopy).isLost)
	if !hasAbsentCopies {
		g.recheckAbsentGroups()
	}
	isRetained := g.surveyCount > 0 || hasAbsentCopies
	g.store.RetainUnlabelledSpace(isRetained)
	if !isRetained && (g.trustsFreeSlots || len(g.inventory.batches) == 0) {
		g.store.ReleaseUnlabelledSpace()
	}
}

// recheckAbsentGroups surveys the groups whose absent copies the holder has dropped.
// The holder also drops those that a recovery still needs, whose labels may become readable.
func (g *spaceGuard) recheckAbsentGroups() {
	groups := slices.Sorted(maps.Keys(g.absentGroups))
	clear(g.absentGroups)
	if len(groups) > 0 && g.store.MayLackLabels() {
		for _, id := range groups {
			delete(g.notifiedGroups, id) // A recovery may have recorded the dropped copy again.
		}
		g.surveyCount++
		g.queryPendingGroups(&groupSurvey{pending: groups})
	}
}
