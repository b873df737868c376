package routing

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// viewTimeout is long, because the hedges make a poll quick, and a late view still counts.
	viewTimeout = 30 * time.Second
	// confirmationTimeout covers the check that a confirmation waits for, whose calls may take 10 s.
	confirmationTimeout = 15 * time.Second
	// pollHedgeDelay is the wait before a poll doubles the number of peers that it is asking.
	pollHedgeDelay = 250 * time.Millisecond
	// pollGracePeriod is how long an exhaustive poll waits for the views that it requires. It covers a distant peer's handshake.
	// Slow replies extend it up to maxPollGracePeriod, which leaves an operation time before its own timeout.
	pollGracePeriod    = 1500 * time.Millisecond
	maxPollGracePeriod = 5 * time.Second
	// pollRepeatInterval is the wait before a poll asks the silent peers again, because a partition may have dropped its requests.
	pollRepeatInterval = 3 * time.Second
	// On a congested link a poll hedges only after congestedHedgeFactor typical reply times, because most late views are then still on their way.
	congestedHedgeFactor = 3
	// routesPerHedgeDelay elements of GetView.KnownRoutes, of 6 bytes each, pass an uplink of 100 kbit/s in one pollHedgeDelay.
	routesPerHedgeDelay = 512
	// maxAskedCount bounds the peers that one poll asks at once.
	maxAskedCount = 64
	// maxDenialCount is the number of denials after which a poll without a view tries no further peer.
	maxDenialCount = 3
)

// peerView is one peer's reply to GetView.
type peerView struct {
	contact Contact
	*protocol.View
}

// viewPoll asks more and more candidates for their views. It ends when enough of them have confirmed their leases,
// when every candidate has answered or failed, or pollGracePeriod after it became exhaustive and asked its last candidate.
//
// A confirmation is a second call, so that it never delays the generations in an informed peer's view.
type viewPoll struct {
	viewer  *viewer
	request *protocol.GetView
	// requiredCount is the number of connected peers whose views suffice. If it is zero, any one view suffices.
	requiredCount int
	// done gets the views of the peers that no view shows as retired, in the order of arrival. It is nil afterwards.
	done func([]peerView, error)

	// isExhaustive means that the poll has a view, cannot wait for confirmations, and therefore asks every candidate.
	isExhaustive    bool
	confirmingCount int

	connected                           []protocol.PeerID // Those that have confirmed their leases.
	unconfirmed                         []Contact         // Those that have sent a view, and were not yet asked for a confirmation.
	untried                             []Contact
	asking                              []Contact
	views                               []peerView
	heldResponses                       []*heldResponse
	hedgeTimer, repeatTimer, graceTimer *reactor.Timer

	failureCount, denialCount int
	lastError, lastDenial     error
}

// startPoll asks askedCount candidates at once.
func (p *viewPoll) startPoll(askedCount int) {
	r := p.viewer.reactor
	p.graceTimer = r.NewTimer(p.finishPoll)
	isReceiving := p.viewer.newProgressCheck()
	p.hedgeTimer = r.NewTimer(func() {
		if isReceiving() {
			p.hedgeTimer.Reset(pollHedgeDelay)
			return
		}
		if p.isExhaustive || len(p.connected)+p.confirmingCount < max(p.requiredCount, 1) {
			p.askCandidates(len(p.asking))
		}
		if p.viewer.hasWaiters() || p.confirmingCount == 0 {
			p.askAllCandidates()
		}
		p.hedgeTimer.Reset(p.getHedgeDelay())
	})
	p.repeatTimer = r.NewTimer(func() {
		p.repeatTimer.Reset(p.getRepeatDelay())
		for _, candidate := range p.asking {
			p.sendRequest(candidate)
		}
	})
	p.askCandidates(askedCount)
	p.hedgeTimer.Reset(p.getHedgeDelay())
	p.repeatTimer.Reset(p.getRepeatDelay())
}

// getHedgeDelay keeps a poll from answering the congestion of its own link with further requests.
// It only delays those requests: the poll still asks every candidate that it would ask on a fast link.
func (p *viewPoll) getHedgeDelay() time.Duration {
	r := p.viewer.reactor
	switch {
	case r.IsCongested():
		return min(congestedHedgeFactor*r.GetLatency()+p.getUploadDuration(), maxPollGracePeriod)
	case p.viewer.hasWaiters():
		return pollHedgeDelay
	}
	return pollHedgeDelay + p.getUploadDuration()
}

func (p *viewPoll) getRepeatDelay() time.Duration {
	return max(pollRepeatInterval, p.getHedgeDelay()) + 2*p.getUploadDuration()
}

// getUploadDuration returns how long the unanswered requests occupy the slowest supported uplink.
func (p *viewPoll) getUploadDuration() time.Duration {
	return time.Duration(len(p.asking)*len(p.request.KnownRoutes)/routesPerHedgeDelay) * pollHedgeDelay
}

// askCandidates asks up to count more. The addresses of one peer are tried one after another.
func (p *viewPoll) askCandidates(count int) {
	for range min(count, maxAskedCount-len(p.asking)) {
		index := slices.IndexFunc(p.untried, func(c Contact) bool {
			if len(p.views) > 0 && p.viewer.isOutdated(c) {
				return false
			}
			return !p.viewer.isRetired(c.ID) && !slices.ContainsFunc(p.asking, func(asked Contact) bool { return asked.ID == c.ID }) &&
				!slices.ContainsFunc(p.views, func(view peerView) bool { return view.contact.ID == c.ID })
		})
		if index < 0 || p.denialCount >= maxDenialCount && len(p.views) == 0 {
			break
		}
		candidate := p.untried[index]
		p.untried, p.asking = slices.Delete(p.untried, index, index+1), append(p.asking, candidate)
		p.viewer.beginDial(candidate)
		p.sendRequest(candidate)
		if p.isExhaustive {
			p.graceTimer.Reset(p.getGracePeriod())
		}
	}
	if count > 0 && len(p.asking) == 0 {
		p.graceTimer.Reset(0)
	}
}

func (p *viewPoll) getGracePeriod() time.Duration {
	return min(p.viewer.reactor.ScaleTimeout(pollGracePeriod), maxPollGracePeriod)
}

func (p *viewPoll) askAllCandidates() {
	if !p.isExhaustive && len(p.views) > 0 {
		p.isExhaustive = true
		p.graceTimer.RunWithin(p.getGracePeriod())
		p.askCandidates(2 * len(p.views))
	}
}

func (p *viewPoll) sendRequest(candidate Contact) {
	request := *p.request
	// The contacts are most of a small view, and each comparison renews them, so a fetch of routes needs none.
	request.OmitsContacts = len(p.views) >= comparedPeerCount || len(request.Groups) > 0
	reactor.Call(p.viewer.reactor, candidate.ID, &request, viewTimeout, func(view *protocol.View, err error) {
		if p.done != nil && slices.Contains(p.asking, candidate) {
			p.handleReply(peerView{candidate, view}, err)
		} else if err == nil {
			p.viewer.mergeView(peerView{candidate, view})
		}
	})
}

func (p *viewPoll) handleReply(view peerView, err error) {
	p.viewer.endDial(view.contact.ID)
	p.asking = slices.DeleteFunc(p.asking, func(asked Contact) bool { return asked == view.contact })
	if err != nil {
		p.failureCount, p.lastError = p.failureCount+1, err
		if protocol.GetCode(err) == protocol.CodeDenied {
			p.denialCount, p.lastDenial = p.denialCount+1, err
		}
		p.askCandidates(1)
		return
	}
	p.viewer.mergeView(view)
	p.views = slices.DeleteFunc(append(p.views, view), func(v peerView) bool { return p.viewer.isRetired(v.contact.ID) })
	p.releaseHints()
	// In a split, a check by each peer without a lease would mostly fail, and leave it probing its sample.
	if view.IsConnected || len(p.views) <= 2*comparedPeerCount {
		p.unconfirmed = append(p.unconfirmed, view.contact)
	}
	p.advancePoll()
	if p.done != nil && (p.isExhaustive || len(p.untried) == 0 || len(p.views) == 0) {
		p.askCandidates(2)
	}
}

func (p *viewPoll) advancePoll() {
	p.connected = slices.DeleteFunc(p.connected, p.viewer.isRetired)
	if len(p.connected) >= p.requiredCount && len(p.views) > 0 {
		p.finishPoll()
		return
	}
	for len(p.unconfirmed) > 0 && p.requiredCount > 0 && len(p.connected)+p.viewer.confirmingCount < comparedPeerCount {
		p.requestConfirmation(p.unconfirmed[0])
		p.unconfirmed = p.unconfirmed[1:]
	}
	if len(p.connected)+p.confirmingCount+len(p.asking) < p.requiredCount {
		p.askAllCandidates()
	}
}

// requestConfirmation also uses a reply that arrives after the poll has ended, so that a slow sample does not isolate the client.
func (p *viewPoll) requestConfirmation(contact Contact) {
	v := p.viewer
	askedAt := reactor.NewStamp(v.reactor)
	p.confirmingCount++
	v.confirmingCount++
	reactor.CallInBackground(v.reactor, contact.ID, &protocol.GetView{ConfirmsLease: true, OmitsContacts: p.isExhaustive}, confirmationTimeout, func(view *protocol.View, err error) {
		p.confirmingCount--
		v.confirmingCount--
		if err == nil {
			v.mergeView(peerView{contact, view})
		}
		if err == nil && view.IsConnected && !v.isRetired(contact.ID) {
			p.connected = append(p.connected, contact.ID)
			v.connectedAt = reactor.Stamp{Monotonic: max(v.connectedAt.Monotonic, askedAt.Monotonic), Wall: max(v.connectedAt.Wall, askedAt.Wall)}
		}
		if p.done != nil {
			p.advancePoll()
		}
	})
}

func (p *viewPoll) finishPoll() {
	done := p.done
	p.done = nil
	p.hedgeTimer.Stop()
	p.repeatTimer.Stop()
	p.graceTimer.Stop()
	for _, candidate := range p.asking {
		p.viewer.endDial(candidate.ID)
	}
	if len(p.views) > 0 {
		done(p.views, nil)
	} else {
		done(nil, cmp.Or(p.lastDenial, p.describeFailure()))
	}
}

func (p *viewPoll) describeFailure() error {
	if p.lastError == nil {
		return protocol.NewError(protocol.CodeUnreachable, "no usable peer is known: add a contact to the profile")
	}
	return protocol.NewError(protocol.CodeUnreachable,
		"no peer answered at %d addresses (%v): check that the archive is running, and the contacts of the profile",
		p.failureCount, p.lastError)
}
