package directory

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// batchDelay is how long a change waits for others before it is pushed.
	batchDelay = time.Second
	// urgentDelay replaces batchDelay for orders and for changes of a peer's state or address.
	urgentDelay = 50 * time.Millisecond
	// maxQueueLength bounds the changes that wait for a push. Beyond it anti-entropy is cheaper.
	maxQueueLength = 2048
)

// pusher relays each change of a table once to each link that has not sent it.
type pusher struct {
	reactor *reactor.Reactor
	table   *Table
	overlay *overlay
	timer   *reactor.Timer

	queue         []entryKey
	isQueued      map[entryKey]bool
	hasOverflowed bool
	known         map[knownEntry]bool // Entries that links have sent since the last flush.
}

type knownEntry struct {
	peer   protocol.PeerID
	digest digest
}

func newPusher(r *reactor.Reactor, t *Table, links *overlay) *pusher {
	p := &pusher{reactor: r, table: t, overlay: links}
	p.timer = r.NewTimer(p.flushQueue)
	p.resetQueue()
	t.entryObserver = p.enqueueChange
	return p
}

func (p *pusher) resetQueue() {
	p.queue, p.isQueued, p.hasOverflowed, p.known = nil, map[entryKey]bool{}, false, map[knownEntry]bool{}
}

func (p *pusher) enqueueChange(key entryKey, isUrgent bool) {
	switch {
	case p.isQueued[key]:
	case len(p.queue) == maxQueueLength:
		p.hasOverflowed = true
	default:
		p.queue, p.isQueued[key] = append(p.queue, key), true
	}
	if isUrgent {
		p.expediteFlush()
	} else if !p.timer.IsRunning() {
		p.timer.Reset(p.reactor.AddJitter(batchDelay))
	}
}

func (p *pusher) expediteFlush() { p.timer.RunWithin(urgentDelay) }

// mergeFrom merges entries, and remembers that source needs none of them.
func (p *pusher) mergeFrom(source protocol.PeerID, entries *protocol.DirectoryEntries) error {
	err := p.table.mergeEntries(entries)
	if len(p.queue) > 0 {
		visitDigests(entries, func(entryDigest digest) {
			if len(p.known) < 4*maxQueueLength {
				p.known[knownEntry{source, entryDigest}] = true
			}
		})
	}
	return err
}

func (p *pusher) flushQueue() {
	defer p.resetQueue()
	if p.hasOverflowed {
		p.overlay.synchronizeNeighbors()
		return
	}
	digests := make([]digest, len(p.queue))
	for index, key := range p.queue {
		digests[index] = p.table.getEntryDigest(key)
	}
	for _, peer := range p.overlay.listLinks() {
		var keys []entryKey
		for index, key := range p.queue {
			if !p.known[knownEntry{peer, digests[index]}] {
				keys = append(keys, key)
			}
		}
		for len(keys) > 0 {
			var entries *protocol.DirectoryEntries
			entries, keys = p.table.collectPage(keys)
			p.reactor.Notify(peer, entries)
		}
	}
}
