package holder

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// A group that answered within connectedPeriod can be reached over an open connection.
	connectedPeriod = 30 * time.Second
	// After a mass evacuation or a power failure every holder asks all of its groups at once, and each handshake
	// costs a leader about a millisecond. A holder therefore dials at most maxDialSlotCount groups at a time.
	maxDialSlotCount = 4
	// dialSlotTimeout frees the slot of a request that is unanswered, so that unresponsive groups do not block the rest.
	dialSlotTimeout = 500 * time.Millisecond
	// awaitDelay keeps a group that refuses at once from being asked in a tight loop.
	awaitDelay = 300 * time.Millisecond
	// A heal unblocks the groups of all peers at once. A group's rotation resumes at random within these
	// shares of the outage and of the epoch, so that reads and elections recover first.
	resumeOutageShare = 0.2
	resumeEpochShare  = 0.02
	// That period is up to maxResumeFactor times as long, if half of the grace period then remains for each document.
	maxResumeFactor = 3
)

// groupMonitor tracks which groups answer, and paces the requests that need a handshake.
// A blocked group with copies here always has one waiting request of awaitGroup, and gets no check and no new handoff.
type groupMonitor struct {
	*localPeer
	getEpoch  func() time.Duration
	onResume  func(*group)
	dialQueue *reactor.CallQueue
}

// contactState is what the recent requests to one group have shown.
type contactState struct {
	answeredAt          reactor.Instant
	isBlocked           bool // The last request found no majority.
	blockedAt, resumeAt reactor.Instant
	isAwaited           bool
}

func newGroupMonitor(peer *localPeer, policy *batchPolicy, onResume func(*group)) *groupMonitor {
	return &groupMonitor{localPeer: peer, getEpoch: policy.getEpoch, onResume: onResume, dialQueue: peer.reactor.NewCallQueue(maxDialSlotCount, dialSlotTimeout)}
}

// enqueueCall runs send, which must call done when its request ends. A request that probably needs a TLS handshake
// waits for a slot. A group has at most two waiting requests: a check, and one for placement hints.
func (m *groupMonitor) enqueueCall(g *group, send func(done func())) {
	hasAnsweredRecently := g.contact.answeredAt != 0 && m.reactor.GetNow()-g.contact.answeredAt < connectedPeriod
	switch {
	case g.contact.isBlocked:
		m.dialQueue.EnqueueCall(reactor.PriorityLow, send)
	case hasAnsweredRecently || m.isConnectedForEvacuation(g.id):
		send(func() {})
	default:
		m.dialQueue.EnqueueCall(reactor.PriorityHigh, send)
	}
}

// isConnectedForEvacuation reports whether the peer evacuates, and most witnesses of a group have a connection and are not suspect.
func (m *groupMonitor) isConnectedForEvacuation(id protocol.GroupID) bool {
	if !m.isEvacuating() {
		return false
	}
	members, connectedCount := m.table.Routes.GetGroupConfig(id).Members, 0
	for _, member := range members {
		if m.reactor.IsConnected(member.Peer) && !m.reactor.IsSuspect(member.Peer) {
			connectedCount++
		}
	}
	return connectedCount > len(members)/2
}

// recordResult takes the result of a request to g.
func (m *groupMonitor) recordResult(g *group, err error) {
	contact, now := &g.contact, m.reactor.GetNow()
	wasBlocked := contact.isBlocked
	contact.isBlocked = err != nil
	if err != nil {
		if !wasBlocked {
			contact.blockedAt = now
		}
		g.hints.discardReply()
		m.awaitGroup(g)
		return
	}
	contact.answeredAt = now
	if wasBlocked {
		maxDelay := min(float64(now-contact.blockedAt)*resumeOutageShare, float64(m.getEpoch())*resumeEpochShare)
		slack := maxResumeFactor * maxDelay
		for _, b := range g.batches {
			if !b.isParity() {
				slack = min(slack, float64(b.hold.acquiredAt+m.getEpoch()+protocol.GracePeriod/2-now))
			}
		}
		contact.resumeAt = now + time.Duration(m.reactor.Random.Float64()*max(maxDelay, slack))
		m.onResume(g)
	}
}

func (m *groupMonitor) awaitGroup(g *group) {
	if g.contact.isAwaited || len(g.batches) == 0 {
		return
	}
	g.contact.isAwaited = true
	m.reactor.RunAfter(m.reactor.AddJitter(m.reactor.ScaleTimeout(awaitDelay)), func() {
		m.enqueueCall(g, func(done func()) {
			m.router.AwaitGroup(g.id, func(err error) {
				g.contact.isAwaited = false
				done()
				m.recordResult(g, err)
			})
		})
	})
}
