package peer

import (
	"slices"
	"time"

	"custody/internal/core/membership"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// stateConfirmationCount peers must acknowledge a state, so that it survives the failure of one of them.
	stateConfirmationCount = 2
	// randomRecipientCount is the number of peers that a round asks if the gossip neighbors do not suffice.
	randomRecipientCount = 3
	announcementTimeout  = 5 * time.Second
	// confirmationWaitPeriod bounds the delay of a control report after a change of state.
	confirmationWaitPeriod = time.Second
)

var announcementBackoff = reactor.Backoff{Min: 500 * time.Millisecond, Max: 15 * time.Second}

// stateAnnouncer repeats a state other than active until other peers have acknowledged it. Gossip
// has no acknowledgement, and a volunteer may switch off as soon as a command returns. Its methods must run inside an event.
type stateAnnouncer struct {
	peer    *Peer
	current *stateAnnouncement
}

type stateAnnouncement struct {
	state      protocol.PeerState
	startedAt  reactor.Instant
	confirmers []protocol.PeerID
	waiters    []*reactor.Timer
}

// startAnnouncement replaces the previous announcement by one of the peer's present state.
func (a *stateAnnouncer) startAnnouncement() {
	a.current = &stateAnnouncement{state: a.peer.node.Gossip.GetSelf().State, startedAt: a.peer.host.Reactor.GetNow()}
	a.runRound(a.current, 0)
}

// isConfirmed is true for a revoked peer, whose state no longer matters to others.
func (a *stateAnnouncer) isConfirmed() bool {
	return a.current.state == protocol.PeerActive || len(a.current.confirmers) >= stateConfirmationCount || a.peer.node.IsRevoked()
}

// runAfterConfirmation runs done once the state is confirmed, or is older than confirmationWaitPeriod.
func (a *stateAnnouncer) runAfterConfirmation(done func()) {
	r := a.peer.host.Reactor
	if remaining := a.current.startedAt + confirmationWaitPeriod - r.GetNow(); remaining > 0 && !a.isConfirmed() {
		a.current.waiters = append(a.current.waiters, r.RunAfter(remaining, done))
	} else {
		done()
	}
}

func (a *stateAnnouncer) runRound(announcement *stateAnnouncement, roundCount int) {
	if announcement != a.current {
		return
	}
	if a.isConfirmed() {
		a.finishAnnouncement()
		return
	}
	r, recipients := a.peer.host.Reactor, a.chooseRecipients(roundCount > 0)
	pendingCount := len(recipients) + 1
	finishCall := func() {
		if pendingCount--; pendingCount == 0 && len(announcement.confirmers) < stateConfirmationCount {
			r.RunAfter(r.AddJitter(announcementBackoff.GetDelay(roundCount)), func() { a.runRound(announcement, roundCount+1) })
		}
	}
	request := &protocol.AnnounceRecord{Record: a.peer.node.Gossip.GetSelf()}
	for _, id := range recipients {
		reactor.CallInBackground(r, id, request, r.ScaleTimeout(announcementTimeout), func(_ *protocol.Done, err error) {
			if err == nil {
				announcement.confirmers = append(announcement.confirmers, id)
				if announcement == a.current && len(announcement.confirmers) == stateConfirmationCount {
					a.finishAnnouncement()
				}
			}
			finishCall()
		})
	}
	finishCall()
}

// chooseRecipients prefers the gossip neighbors, to which the peer has connections.
func (a *stateAnnouncer) chooseRecipients(hasFailed bool) []protocol.PeerID {
	p := a.peer
	isExcluded := func(id protocol.PeerID) bool {
		return id == p.GetID() || p.table.Peers.IsRetired(id) || slices.Contains(a.current.confirmers, id)
	}
	recipients := slices.DeleteFunc(p.node.Gossip.ListNeighbors(), isExcluded)
	if !hasFailed && len(recipients) >= stateConfirmationCount {
		return recipients
	}
	limit := len(recipients) + randomRecipientCount
	for id := range membership.DrawPeers(p.host.Reactor.Random, p.table) {
		if len(recipients) < limit && !isExcluded(id) && !p.table.Peers.IsAbsent(id) && !slices.Contains(recipients, id) {
			recipients = append(recipients, id)
		}
	}
	return recipients
}

func (a *stateAnnouncer) finishAnnouncement() {
	for _, waiter := range a.current.waiters {
		if waiter.IsRunning() {
			waiter.Reset(0)
		}
	}
	if a.current.state == protocol.PeerLeft {
		a.peer.finishDeparture()
	}
}
