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
	// hedgeDelay is the wait before a pull doubles the number of peers that it is asking.
	hedgeDelay = 250 * time.Millisecond
	// maxPingCount bounds the peers that one pull asks at once.
	maxPingCount = 32
	// maxCandidateCount bounds the addresses that one pull tries.
	maxCandidateCount = 256
	// maxDenialCount is the number of denials after which a pull tries no further peer.
	maxDenialCount = 3
)

// pull is one hedged attempt to obtain the directory.
//
// It first pings the candidates, and synchronizes with one at a time in the order of their
// replies, so that hedging does not download a large directory several times over a slow link.
type pull struct {
	host  *eventloop.Host
	table *directory.Table
	done  func(error) // Nil once the pull has finished.
	timer *reactor.Timer

	untried         []profile.Contact
	pinging         []protocol.PeerID
	responsive      []protocol.PeerID
	isSynchronizing bool

	failureCount int
	denialCount  int
	lastError    error
	lastDenial   error
}

// pullDirectory runs done exactly once.
func pullDirectory(host *eventloop.Host, table *directory.Table, candidates []profile.Contact, done func(error)) {
	p := &pull{host: host, table: table, done: done, untried: candidates}
	p.timer = host.Reactor.RunAfter(hedgeDelay, func() {
		if !p.isSynchronizing {
			for range min(max(len(p.pinging), 1), maxPingCount-len(p.pinging)) {
				p.pingNext()
			}
		}
		p.timer.Reset(hedgeDelay)
	})
	p.advancePull()
}

// advancePull takes the next step after the start, a reply or a failure.
func (p *pull) advancePull() {
	switch {
	case p.isSynchronizing:
	case len(p.responsive) > 0:
		p.synchronizeNext()
	case !p.pingNext() && len(p.pinging) == 0:
		p.finishPull(p.describeFailure())
	}
}

// pingNext reports whether there was a candidate. The addresses of one peer are tried one after another.
func (p *pull) pingNext() bool {
	index := slices.IndexFunc(p.untried, func(c profile.Contact) bool { return !slices.Contains(p.pinging, c.ID) })
	if index < 0 || p.denialCount >= maxDenialCount {
		return false
	}
	candidate := p.untried[index]
	p.untried, p.pinging = slices.Delete(p.untried, index, index+1), append(p.pinging, candidate.ID)
	p.host.OverrideAddress(candidate.ID, candidate.Address)
	reactor.Call(p.host.Reactor, candidate.ID, &protocol.Ping{}, defaultCallTimeout, func(_ *protocol.Done, err error) {
		if p.done == nil {
			return
		}
		p.host.OverrideAddress(candidate.ID, "")
		p.pinging = slices.DeleteFunc(p.pinging, func(peer protocol.PeerID) bool { return peer == candidate.ID })
		if err == nil {
			p.responsive = append(p.responsive, candidate.ID)
		} else {
			p.recordFailure(err)
		}
		p.advancePull()
	})
	return true
}

func (p *pull) synchronizeNext() {
	peer := p.responsive[0]
	p.responsive, p.isSynchronizing = p.responsive[1:], true
	directory.Synchronize(p.host.Reactor, p.table, peer, func(err error) {
		p.isSynchronizing = false
		if err == nil {
			p.finishPull(nil)
			return
		}
		p.recordFailure(err)
		p.advancePull()
	})
}

func (p *pull) recordFailure(err error) {
	p.failureCount, p.lastError = p.failureCount+1, err
	if protocol.GetCode(err) == protocol.CodeDenied {
		p.denialCount, p.lastDenial = p.denialCount+1, err
	}
}

func (p *pull) describeFailure() error {
	switch {
	case p.lastDenial != nil:
		return p.lastDenial
	case p.lastError == nil:
		return protocol.NewError(protocol.CodeUnreachable, "no usable peer is known: add a contact to the profile")
	default:
		return protocol.NewError(protocol.CodeUnreachable,
			"no peer answered at %d addresses (%v): check that the archive is running, and the contacts of the profile",
			p.failureCount, p.lastError)
	}
}

func (p *pull) finishPull(err error) {
	done := p.done
	p.done = nil
	p.timer.Stop()
	for _, peer := range p.pinging {
		p.host.OverrideAddress(peer, "")
	}
	done(err)
}
