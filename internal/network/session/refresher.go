package session

import (
	"slices"
	"time"

	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/network/eventloop"
	"custody/internal/protocol"
)

const (
	refreshInterval = 30 * time.Second
	// minRefreshInterval limits the rate of the refreshes that failures cause.
	minRefreshInterval = time.Second
)

// refresher decides when the directory is pulled. Its methods run inside the event loop.
type refresher struct {
	host      *eventloop.Host
	table     *directory.Table
	contacts  []profile.Contact
	onSuccess func()

	timer        *reactor.Timer
	isPulling    bool
	isDue        bool          // Another pull is requested while one is running.
	waiters      []func(error) // They wait for a pull that has not started.
	finishedAt   reactor.Instant
	hasSucceeded bool // A pull of this session has completed, so the table is not only a cache of unknown age.
}

func newRefresher(host *eventloop.Host, table *directory.Table, contacts []profile.Contact, onSuccess func()) *refresher {
	r := &refresher{host: host, table: table, contacts: contacts, onSuccess: onSuccess}
	r.timer = host.Reactor.NewTimer(r.startPull)
	return r
}

// refreshNow runs done after a pull that starts now, or right after the running one.
func (r *refresher) refreshNow(done func(error)) {
	r.waiters = append(r.waiters, done)
	if !r.isPulling {
		r.startPull()
	}
}

// refreshSoon requests a pull within the rate limit.
func (r *refresher) refreshSoon() {
	r.isDue = true
	if !r.isPulling {
		r.timer.RunWithin(r.finishedAt + minRefreshInterval - r.host.Reactor.GetNow())
	}
}

// ensurePeerIsKnown runs done at once if the table has the peer, and otherwise after a pull, whatever its result.
func (r *refresher) ensurePeerIsKnown(peer protocol.PeerID, done func()) {
	if _, isKnown := r.table.GetPeer(peer); isKnown {
		done()
		return
	}
	r.waiters = append(r.waiters, func(error) { done() })
	r.refreshSoon()
}

func (r *refresher) startPull() {
	waiters := r.waiters
	r.timer.Stop()
	r.isPulling, r.isDue, r.waiters = true, false, nil
	pullDirectory(r.host, r.table, r.listCandidates(), func(err error) {
		r.isPulling, r.finishedAt = false, r.host.Reactor.GetNow()
		r.timer.Reset(r.host.Reactor.AddJitter(refreshInterval))
		if err == nil {
			r.hasSucceeded = true
			r.onSuccess()
		}
		if r.isDue {
			r.refreshSoon()
		} else if len(r.waiters) > 0 {
			r.timer.Reset(0)
		}
		for _, done := range waiters {
			done(err)
		}
	})
}

// listCandidates alternates between random peers of the table and random contacts, with suspect peers last.
// Each pull draws again, because a revoked or cut-off peer keeps answering from a stale directory.
//
// All clients share the same few contacts, and in a split most pulls need several candidates. After the first
// success, the contacts therefore follow as many peers of the table as a pull asks at once.
func (r *refresher) listCandidates() []profile.Contact {
	random := r.host.Reactor.Random
	var preferred, suspect []profile.Contact
	isListed := map[profile.Contact]bool{}
	add := func(candidate profile.Contact) {
		switch {
		case isListed[candidate] || r.table.IsRevoked(candidate.ID):
		case r.host.Reactor.IsSuspect(candidate.ID):
			suspect = append(suspect, candidate)
		default:
			preferred = append(preferred, candidate)
		}
		isListed[candidate] = true
	}
	addRecord := func(record protocol.PeerRecord) {
		if record.State != protocol.PeerLeft {
			add(profile.Contact{ID: record.ID, Address: record.Address})
		}
	}
	peerOrder, contactOrder := random.Perm(r.table.GetPeerCount()), random.Perm(len(r.contacts))
	for ; r.hasSucceeded && len(peerOrder) > 0 && len(preferred) < maxPingCount; peerOrder = peerOrder[1:] {
		addRecord(r.table.GetPeerAt(peerOrder[0]))
	}
	for index := 0; index < max(len(peerOrder), len(contactOrder)) && len(preferred) < maxCandidateCount; index++ {
		if index < len(peerOrder) {
			addRecord(r.table.GetPeerAt(peerOrder[index]))
		}
		if index < len(contactOrder) {
			add(r.contacts[contactOrder[index]])
		}
	}
	candidates := slices.Concat(preferred, suspect)
	return candidates[:min(len(candidates), maxCandidateCount)]
}
