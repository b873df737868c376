package routing

import (
	"maps"
	"math"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// A comparison asks comparedPeerCount peers at first, and needs the views of requiredViewCount connected ones.
	// Two of the first may therefore be absent or slow without delaying it.
	comparedPeerCount = 5
	requiredViewCount = 3
	// proxyCount contacts get a Locate without a route, so that one of them is probably alive and connected to the group.
	proxyCount = 3

	// comparisonInterval lets a slow comparison end before the previous view expires.
	comparisonInterval = timing.MaxViewAge / 2
	// minComparisonInterval limits the rate of the comparisons that failures cause.
	minComparisonInterval = time.Second
	// tableOffsetLifetime is how long comparisons reuse the same peers of the table, whose connections are then open.
	tableOffsetLifetime = 2 * time.Minute

	// MaxContactCount is the number of learned contacts that a client keeps, beside those of its profile. A seized cache shows no more addresses.
	MaxContactCount = 24
)

// Contact is an address at which a client may find a peer.
type Contact struct {
	ID      protocol.PeerID
	Address string
}

// ClientConfig holds what the Router of a client starts from.
type ClientConfig struct {
	ProfileContacts []Contact
	LearnedContacts []protocol.PeerRecord // An earlier argument of SaveContacts.
	// IsAdministrator makes each comparison also pull the whole directory.
	IsAdministrator bool
	// OverrideAddress makes dials to a peer use address instead of the table's. The empty string ends that.
	OverrideAddress func(peer protocol.PeerID, address string)
	// SaveContacts runs after each successful comparison, before the calls that wait for it continue. It must not modify the contacts.
	SaveContacts func(learned []protocol.PeerRecord)
	// GetReceivedByteCount, unless nil, counts the bytes of all connections, including those of unfinished handshakes.
	GetReceivedByteCount func() uint64
}

// viewer keeps a client's table current. The Router relies on these invariants:
//
//  1. No answer is accepted unless a comparison has succeeded within timing.MaxViewAge.
//  2. An isolated answer needs a comparison that began after its request, and that covered its group.
//  3. The known generation and route position of a group never decrease.
//
// Revoked peers that are cut off from the others can run a superseded generation of a group, and nothing in its answers
// shows that. Every peer that is not revoked knows the newer generation before that one answers. The viewer therefore
// compares the views of several peers, and the Router accepts no answer from below the highest generation in any of them.
//
// Witnesses that are restored from a backup can likewise run a configuration that their group has left. They answer as isolated
// at first, and such an answer must not be from below the newest route in any view.
type viewer struct {
	ClientConfig
	reactor *reactor.Reactor
	table   *directory.Table

	generations map[protocol.GroupID]protocol.Generation
	usedGroups  map[protocol.GroupID]*usedGroup
	retired     map[protocol.PeerID]bool
	recheck     retirementRecheck
	responsive  []Contact // The last peers that sent a view, connected ones first.
	dialCounts  map[protocol.PeerID]int
	gatherers   map[protocol.PeerID]bool // The connected peers whose last view had IsGatherer.
	// hasConnectedSettings means that the table's settings are those of a connected peer.
	hasConnectedSettings bool
	// tableOffset selects the candidates from the table. It changes at its expiry, and after a failed comparison.
	tableOffset          int
	tableOffsetExpiresAt reactor.Instant

	timer                       *reactor.Timer
	comparison                  *viewPoll // The running or last one.
	isComparing, isDue, hasView bool
	startedAt                   reactor.Stamp   // Of the running or last comparison.
	finishedAt                  reactor.Instant // Of the last comparison.
	// viewStartedAt and comparedAt are the start and the end of the last successful comparison.
	viewStartedAt reactor.Instant
	comparedAt    reactor.Stamp
	// connectedAt is the time of the last request for a confirmation that a peer answered as connected.
	connectedAt     reactor.Stamp
	confirmingCount int // Of all polls. Each confirmation costs a check, so comparedPeerCount bounds it.
	// waiters wait for a comparison that has not started, and runningWaiters for the running one.
	waiters, runningWaiters []func(error)

	isFetching   bool
	routeWaiters []routeWaiter
}

// usedGroup is a group whose route each comparison that starts after addedAt covers.
type usedGroup struct {
	addedAt       reactor.Instant
	routePosition protocol.Position // The highest in View.NewerRoutes.
	routeSource   Contact           // The peer whose view had routePosition.
}

type routeWaiter struct {
	group protocol.GroupID
	done  func()
}

// NewClient returns the Router of a client, which fills table with the routes and addresses that its calls need.
func NewClient(r *reactor.Reactor, table *directory.Table, config ClientConfig) *Router {
	router := New(r, table)
	router.viewer = &viewer{
		ClientConfig: config, reactor: r, table: table, connectedAt: reactor.Stamp{Monotonic: r.GetNow() - timing.MaxViewAge},
		generations: map[protocol.GroupID]protocol.Generation{}, retired: map[protocol.PeerID]bool{}, dialCounts: map[protocol.PeerID]int{},
		usedGroups: map[protocol.GroupID]*usedGroup{}, gatherers: map[protocol.PeerID]bool{},
	}
	router.viewer.timer = r.NewTimer(router.viewer.compareViews)
	return router
}

// RefreshNow runs done after a comparison of views that starts now, or right after the running one.
func (r *Router) RefreshNow(done func(error)) { r.viewer.compareNow(done) }

func (v *viewer) compareNow(done func(error)) {
	v.waiters = append(v.waiters, done)
	if !v.isComparing {
		v.compareViews()
	}
}

// RefreshSoon requests a comparison of views within the rate limit. done, unless nil, runs after it.
func (r *Router) RefreshSoon(done func(error)) { r.viewer.compareSoon(done) }

func (v *viewer) compareSoon(done func(error)) {
	v.isDue = true
	if done != nil {
		v.waiters = append(v.waiters, done)
	}
	if !v.isComparing {
		v.timer.RunWithin(v.finishedAt + v.getMinInterval() - v.reactor.GetNow())
	}
}

// getMinInterval returns the pause before a comparison that a failure requests. On a congested link those comparisons would cause further failures.
func (v *viewer) getMinInterval() time.Duration {
	if v.reactor.IsCongested() {
		return comparisonInterval / 2
	}
	return minComparisonInterval
}

// getRequiredStart returns the earliest start of a comparison that can confirm the answer to a request.
// Isolated witnesses may have been replaced a moment ago, so their answer needs one that started after the request, and covers their group.
// A client without a recent confirmation takes every witness for isolated, because a lease can outlast a pause that stopped its clocks.
func (v *viewer) getRequiredStart(group protocol.GroupID, isIsolated bool, requestedAt reactor.Instant) reactor.Instant {
	if groupCount := v.table.GetArchive().GroupCount; isIsolated && v.IsAdministrator && len(v.usedGroups) < groupCount {
		// One comparison then serves a whole sweep.
		for id := range groupCount {
			v.recordUse(protocol.GroupID(id))
		}
	}
	if isIsolated {
		requestedAt = max(requestedAt, v.recordUse(group).addedAt+time.Nanosecond)
	}
	if isIsolated || v.connectedAt.GetAge(v.reactor) >= timing.MaxViewAge {
		return requestedAt
	}
	return requestedAt - timing.MaxViewAge
}

// getComparisonStart returns startedAt, corrected for a long suspension during which the monotonic clock stopped.
func (v *viewer) getComparisonStart() reactor.Instant {
	if age := v.reactor.Clock.GetWallTime().Sub(v.startedAt.Wall); age > timing.MaxViewAge {
		return min(v.startedAt.Monotonic, v.reactor.GetNow()-age)
	}
	return v.startedAt.Monotonic
}

func (v *viewer) isViewFresh(requiredStart reactor.Instant) bool {
	return v.hasView && v.comparedAt.GetAge(v.reactor) < timing.MaxViewAge && v.viewStartedAt >= requiredStart
}

// hasMissedComparisons reports whether a suspension or an outage has followed the start of the last successful comparison.
// The peers that answered that one may since have been restored, and have ended the lease in which they answer as isolated.
// Only other peers would know the newer routes, so the next comparison asks every candidate.
func (v *viewer) hasMissedComparisons() bool {
	return v.hasView && v.comparedAt.Monotonic-v.viewStartedAt+v.comparedAt.GetAge(v.reactor) >= timing.MaxViewAge
}

func (v *viewer) hasWaiters() bool { return len(v.runningWaiters)+len(v.waiters) > 0 }

// awaitFreshView runs done at once if the last comparison is recent enough, and otherwise after one that is.
func (v *viewer) awaitFreshView(requiredStart reactor.Instant, done func(error)) {
	switch {
	case v.isViewFresh(requiredStart):
		done(nil)
	case v.isComparing && v.getComparisonStart() >= requiredStart:
		v.runningWaiters = append(v.runningWaiters, done)
	default:
		v.compareNow(done)
	}
}

func (v *viewer) compareViews() {
	v.timer.Stop()
	v.startedAt = reactor.NewStamp(v.reactor)
	v.isComparing, v.isDue, v.runningWaiters, v.waiters = true, false, v.waiters, nil
	poll := &viewPoll{viewer: v, request: &protocol.GetView{}, requiredCount: requiredViewCount, untried: v.listCandidates()}
	if v.hasMissedComparisons() {
		poll.requiredCount = math.MaxInt
	}
	for _, candidate := range poll.untried {
		poll.request.Peers = append(poll.request.Peers, candidate.ID)
	}
	rechecked := v.takeRecheckedPeers(protocol.MaxViewPeerCount - len(poll.request.Peers))
	poll.request.Peers = append(poll.request.Peers, rechecked...)
	for _, group := range slices.Sorted(maps.Keys(v.usedGroups)) {
		poll.request.KnownRoutes = append(poll.request.KnownRoutes, protocol.GroupPosition{Group: group, Position: v.getRoutePosition(group)})
	}
	poll.done = func(views []peerView, err error) {
		v.finishRecheck(rechecked, views)
		if err == nil && v.IsAdministrator {
			v.pullDirectory(views)
		} else {
			v.finishComparison(err)
		}
	}
	v.comparison = poll
	poll.startPoll(comparedPeerCount)
}

// pullDirectory synchronizes with one peer after another, connected ones first, until it succeeds.
func (v *viewer) pullDirectory(views []peerView) {
	index := max(0, slices.IndexFunc(views, func(view peerView) bool { return view.IsConnected }))
	directory.Synchronize(v.reactor, v.table, views[index].contact.ID, func(err error) {
		if err != nil && len(views) > 1 {
			v.pullDirectory(slices.Delete(views, index, index+1))
		} else {
			v.finishComparison(err)
		}
	})
}

func (v *viewer) finishComparison(err error) {
	waiters := v.runningWaiters
	v.isComparing, v.runningWaiters, v.finishedAt = false, nil, v.reactor.GetNow()
	if err == nil {
		v.hasView, v.viewStartedAt, v.comparedAt = true, v.getComparisonStart(), reactor.Stamp{Monotonic: v.finishedAt, Wall: v.reactor.Clock.GetWallTime()}
		v.SaveContacts(v.LearnedContacts)
		v.refreshRoutes()
	}
	v.timer.Reset(max(minComparisonInterval, v.startedAt.Monotonic+v.reactor.AddJitter(comparisonInterval)-v.finishedAt))
	if v.isDue {
		v.compareSoon(nil)
	} else if len(v.waiters) > 0 {
		v.timer.Reset(0)
	}
	for _, done := range waiters {
		done(err)
	}
}

// refreshRoutes fetches the routes that a view has shown to be outdated.
func (v *viewer) refreshRoutes() {
	if v.IsAdministrator {
		return
	}
	for _, group := range slices.Sorted(maps.Keys(v.usedGroups)) {
		isAwaited := func(waiter routeWaiter) bool { return waiter.group == group }
		if known := v.table.Routes.GetGroupConfig(group).Position; known != 0 && known < v.getRoutePosition(group) && !slices.ContainsFunc(v.routeWaiters, isAwaited) {
			v.routeWaiters = append(v.routeWaiters, routeWaiter{group, func() {}})
		}
	}
	v.fetchRoutes()
}

// recordUse makes later comparisons cover the route of group.
func (v *viewer) recordUse(group protocol.GroupID) *usedGroup {
	used := v.usedGroups[group]
	if used == nil {
		used = &usedGroup{addedAt: v.reactor.GetNow()}
		if int(group) < v.table.GetArchive().GroupCount {
			v.usedGroups[group] = used
		}
	}
	return used
}

// getRoutePosition returns the highest position of a route of group in the table or in any view.
func (v *viewer) getRoutePosition(group protocol.GroupID) protocol.Position {
	return max(v.table.Routes.GetGroupConfig(group).Position, v.recordUse(group).routePosition)
}

// lacksNewestRoute reports whether a view has shown a later route of group than the table has.
func (v *viewer) lacksNewestRoute(group protocol.GroupID) bool {
	used := v.usedGroups[group]
	return used != nil && used.routePosition > v.table.Routes.GetGroupConfig(group).Position
}

// requestRoute runs done after an attempt to obtain the newest route of a group, and the addresses of its members.
func (v *viewer) requestRoute(group protocol.GroupID, done func()) {
	if v.IsAdministrator {
		v.compareSoon(func(error) { done() })
		return
	}
	v.routeWaiters = append(v.routeWaiters, routeWaiter{group, done})
	v.fetchRoutes()
}

// fetchRoutes asks for the routes of the waiting calls together. One view suffices, because a route is only a hint.
func (v *viewer) fetchRoutes() {
	if v.isFetching || len(v.routeWaiters) == 0 {
		return
	}
	request, count := &protocol.GetView{}, 0
	for ; count < len(v.routeWaiters) && len(request.Groups) < protocol.MaxViewGroupCount; count++ {
		if group := v.routeWaiters[count].group; !slices.Contains(request.Groups, group) {
			request.Groups = append(request.Groups, group)
		}
	}
	waiters := v.routeWaiters[:count]
	v.isFetching, v.routeWaiters = true, v.routeWaiters[count:]
	candidates := v.listCandidates()
	// The usual candidates may all be restored peers, which never learn a newer route.
	if index := slices.IndexFunc(request.Groups, v.lacksNewestRoute); index >= 0 {
		if source := v.usedGroups[request.Groups[index]].routeSource; !v.reactor.IsSuspect(source.ID) {
			candidates = slices.Insert(candidates, 0, source)
		}
	}
	poll := &viewPoll{viewer: v, request: request, untried: candidates, done: func([]peerView, error) {
		for _, waiter := range waiters {
			waiter.done()
		}
		v.isFetching = false
		v.fetchRoutes()
	}}
	poll.startPoll(1)
}

func (v *viewer) mergeView(view peerView) {
	for _, peer := range view.Retired[:min(len(view.Retired), protocol.MaxViewPeerCount)] {
		v.retired[peer] = true
	}
	for _, known := range view.Generations {
		v.generations[known.Group] = max(v.generations[known.Group], known.Generation)
	}
	for _, newer := range view.NewerRoutes {
		if used := v.usedGroups[newer.Group]; used != nil && newer.Position >= used.routePosition {
			used.routePosition, used.routeSource = newer.Position, view.contact
		}
	}
	v.gatherers[view.contact.ID] = view.IsGatherer && view.IsConnected
	v.responsive = slices.DeleteFunc(v.responsive, func(c Contact) bool { return c.ID == view.contact.ID || v.isRetired(c.ID) })
	if v.isRetired(view.contact.ID) {
		return
	}
	// What a connected peer says displaces what the client had. What another says only fills the remaining slots.
	if view.IsConnected {
		v.responsive = slices.Insert(v.responsive, 0, view.contact)
		v.keepContacts(slices.Concat(view.Contacts, v.LearnedContacts))
	} else {
		v.responsive = append(slices.DeleteFunc(v.responsive, func(c Contact) bool { return v.reactor.IsSuspect(c.ID) }), view.contact)
		v.keepContacts(slices.Concat(v.LearnedContacts, view.Contacts))
	}
	v.responsive = v.responsive[:min(len(v.responsive), comparedPeerCount)]
	if v.IsAdministrator {
		return
	}
	// Revision 0 yields to any record that the peer has published.
	v.table.Peers.MergePeer(protocol.PeerRecord{ID: view.contact.ID, Address: view.contact.Address})
	v.table.Peers.MergeContacts(view.Witnesses)
	for _, route := range view.Routes {
		v.table.Routes.MergeGroupConfig(route)
	}
	v.mergeSettings(view.View)
	v.table.Orders.MergeCollections(view.Collections, view.KeyGrants)
}

// mergeSettings ignores a view that may predate the known settings. An upgrade is never undone, so a view
// without HasParityFormat is that of a peer that has missed it, or whose release lacks the settings of parity.
func (v *viewer) mergeSettings(view *protocol.View) {
	hasParityFormat := v.table.Orders.GetSettings().HasParityFormat
	isCurrent := view.IsConnected || !v.hasConnectedSettings
	if view.HasParityFormat && (isCurrent || !hasParityFormat) || isCurrent && !hasParityFormat {
		v.hasConnectedSettings = view.IsConnected
		v.table.Orders.SetSettings(directory.GetViewSettings(view))
	}
}
