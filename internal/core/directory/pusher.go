package directory

import (
	"slices"
	"time"

	"custody/internal/base/tokenbucket"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// batchDelay is how long a change waits for others before it is pushed.
	batchDelay = time.Second
	// urgentDelay replaces batchDelay for orders, and for urgent records while at most maxUrgentTokenCount tokens are in use.
	urgentDelay         = 50 * time.Millisecond
	maxUrgentTokenCount = 16
	// A peer gets a pushed entry from about five links. A push above maxEagerSize is therefore first offered as digests.
	maxEagerSize = 1 << 10
	// After offerTimeout a link gets every offered entry, so a lost reply costs only bytes.
	offerTimeout = 3 * time.Second
	// For backlogPeriod after a change has exceeded its budget, expedited exchanges deliver every entry anyway. A flush then goes
	// to only backlogLinkCount random links, and needs no offer, because a peer gets at most that many copies on average.
	backlogPeriod    = 2 * backlogInterval
	backlogLinkCount = 2
	// recentPeriod is the longest time for which a peer declines offers of a changed entry.
	recentPeriod = 2 * time.Minute
	// maxKnownCount bounds pusher.known and pusher.recent.
	maxKnownCount = 4096
)

// Each entry that a peer pushes to its links takes one token. The refill rates exceed the changes of 20,000 peers with a churn of 5% an hour.
// Routes have few tokens, because an exchange transfers each of them once, and a push about three times.
var (
	recordBudget = tokenbucket.Bucket{Capacity: 512, RefillInterval: 250 * time.Millisecond}
	routeBudget  = tokenbucket.Bucket{Capacity: 16, RefillInterval: 4 * time.Second}
	// A flush costs a message for each link, however few entries it has, so a wave of changes travels in fewer and larger ones.
	// Each takes one token for every multiple of the slowdown.
	flushBudget = tokenbucket.Bucket{Capacity: 16, RefillInterval: 2500 * time.Millisecond}
)

// pushClass tells how a change is spread. Exchanges deliver whatever is not pushed.
type pushClass uint8

const (
	pushNever      pushClass = iota
	pushBatched              // Within the budget of its kind.
	pushUrgent               // Like pushBatched, but after urgentDelay.
	pushRefutation           // Like pushUrgent, but to every link even during a backlog, because it must arrive before the report takes effect.
	pushAlways               // After urgentDelay, and outside the budgets.
)

// pusher relays the changes of a table, within a budget, to the links that have not sent them.
type pusher struct {
	reactor *reactor.Reactor
	table   *Table
	overlay *overlay
	timer   *reactor.Timer

	recordBudget, routeBudget, flushBudget tokenbucket.Bucket

	queue         []entryKey
	isQueued      map[entryKey]bool
	known         map[knownEntry]bool // Entries that links have sent since the last flush.
	needsAllLinks bool                // The queue has an entry that a backlog must not delay.

	backlogEndsAt reactor.Instant

	recent      map[digest]bool
	recentTimer *reactor.Timer
}

type knownEntry struct {
	peer   protocol.PeerID
	digest digest
}

func newPusher(r *reactor.Reactor, t *Table, links *overlay) *pusher {
	p := &pusher{reactor: r, table: t, overlay: links, recordBudget: recordBudget, routeBudget: routeBudget, flushBudget: flushBudget}
	p.timer = r.NewTimer(p.flushQueue)
	p.recentTimer = r.NewTimer(func() { p.recent = nil })
	p.resetQueue()
	t.feed.entryObserver = p.enqueueChange
	return p
}

func (p *pusher) resetQueue() {
	p.queue, p.isQueued, p.known, p.needsAllLinks = nil, map[entryKey]bool{}, map[knownEntry]bool{}, false
}

func (p *pusher) enqueueChange(key entryKey, class pushClass) {
	if class == pushNever {
		return
	}
	if p.recent == nil || len(p.recent) == maxKnownCount {
		p.recent = map[digest]bool{}
		p.recentTimer.Reset(recentPeriod)
	}
	p.recent[p.table.getEntryDigest(key)] = true
	now, budget := p.reactor.GetNow(), &p.recordBudget
	if key.kind == ChangeRoute {
		budget = &p.routeBudget
	}
	switch {
	case p.isQueued[key]:
	case class == pushAlways || budget.TakeToken(now):
		p.queue, p.isQueued[key] = append(p.queue, key), true
	default:
		if key.kind == ChangeRoute {
			// During a backlog, each new token would cost one message per link for a single route that exchanges also deliver.
			budget.RestartRefill(now)
		}
		p.backlogEndsAt = now + p.reactor.ScaleInterval(backlogPeriod)
		p.overlay.expediteExchange()
		return
	}
	isUrgent := class >= pushUrgent && budget.CountUsedTokens(now) <= maxUrgentTokenCount
	p.needsAllLinks = p.needsAllLinks || isUrgent || class >= pushRefutation
	switch minDelay := p.flushBudget.GetDelay(now); {
	case class == pushAlways:
		p.timer.RunWithin(urgentDelay)
	case isUrgent:
		p.timer.RunWithin(max(urgentDelay, minDelay))
	case !p.timer.IsRunning():
		p.timer.Reset(max(p.reactor.AddJitter(p.reactor.ScaleInterval(batchDelay)), minDelay))
	}
}

// mergeFrom merges entries, and remembers that source needs none of them.
func (p *pusher) mergeFrom(source protocol.PeerID, entries *protocol.DirectoryEntries) error {
	err := p.table.mergeEntries(entries)
	if len(p.queue) > 0 {
		visitDigests(entries, func(entryDigest digest) {
			if len(p.known) < maxKnownCount {
				p.known[knownEntry{source, entryDigest}] = true
			}
		})
	}
	return err
}

func (p *pusher) flushQueue() {
	defer p.resetQueue()
	if now := p.reactor.GetNow(); p.flushBudget.GetDelay(now) == 0 { // The flushes of orders leave no growing debt.
		p.flushBudget.ChargeTokens(now, int(p.reactor.ScaleInterval(time.Second)/time.Second))
	}
	digests := make([]digest, len(p.queue))
	for index, key := range p.queue {
		digests[index] = p.table.getEntryDigest(key)
	}
	links := p.overlay.listLinks()
	hasBacklog := !p.needsAllLinks && p.reactor.GetNow() < p.backlogEndsAt
	if hasBacklog {
		p.reactor.Random.Shuffle(len(links), func(left, right int) { links[left], links[right] = links[right], links[left] })
		links = links[:min(len(links), backlogLinkCount)]
		p.overlay.expediteExchange()
	}
	for _, peer := range links {
		var keys []entryKey
		var offered []digest
		for index, key := range p.queue {
			if !p.known[knownEntry{peer, digests[index]}] {
				keys, offered = append(keys, key), append(offered, digests[index])
			}
		}
		if !hasBacklog && p.exceedsEagerSize(keys) {
			p.offerEntries(peer, keys, offered)
		} else {
			p.pushEntries(peer, keys)
		}
	}
}

func (p *pusher) exceedsEagerSize(keys []entryKey) bool {
	size := 0
	return slices.ContainsFunc(keys, func(key entryKey) bool {
		size += p.table.appendEntry(&protocol.DirectoryEntries{}, key)
		return size > maxEagerSize
	})
}

// offerEntries pushes the entries that peer does not decline in time.
func (p *pusher) offerEntries(peer protocol.PeerID, keys []entryKey, digests []digest) {
	offer := &protocol.DirectoryEntries{OfferedDigests: digests}
	reactor.CallInBackground(p.reactor, peer, offer, p.reactor.ScaleTimeout(offerTimeout), func(needed *protocol.DirectoryDigests, err error) {
		var pushed []entryKey
		for index, key := range keys {
			if err != nil || slices.Contains(needed.Buckets, digests[index]) {
				pushed = append(pushed, key)
			}
		}
		if slices.Contains(p.overlay.listLinks(), peer) {
			p.pushEntries(peer, pushed)
		}
	})
}

func (p *pusher) answerOffer(digests []digest) *protocol.DirectoryDigests {
	return &protocol.DirectoryDigests{Buckets: slices.DeleteFunc(digests, func(offered digest) bool { return p.recent[offered] })}
}

func (p *pusher) pushEntries(peer protocol.PeerID, keys []entryKey) {
	for len(keys) > 0 {
		var entries *protocol.DirectoryEntries
		entries, keys = p.table.collectPage(keys)
		p.reactor.Notify(peer, entries)
	}
}
