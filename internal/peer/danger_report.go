package peer

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// An alerted peer that is empty waits for alertPollTimeout for an administrator to ask. Its traffic is then only gossip.
	alertPollTimeout = 5 * time.Minute
	// reportDuration lets a reply or a directory record spread, also over connections that a new process has yet to open.
	reportDuration = 10 * time.Second
)

// dangerReport keeps a pause from hiding the end of a danger: a paused peer answers no poll, and corrects no record. Only events use it.
type dangerReport struct {
	isAlertEvacuated bool // The peer is alerted and empty.
	endsAt           reactor.Instant
}

// areLimitsLifted reports whether the peer must run despite its limits and its pause. It must be called inside an event.
func (p *Peer) areLimitsLifted() bool {
	r, now, isAlerted := &p.dangerReport, p.host.Reactor.GetNow(), p.table.Peers.IsAlerted(p.GetID())
	switch isEvacuated := isAlerted && p.isEmpty(); {
	case isEvacuated && !r.isAlertEvacuated:
		r.isAlertEvacuated, r.endsAt = true, now+alertPollTimeout
	case !isEvacuated && r.isAlertEvacuated:
		r.isAlertEvacuated, r.endsAt = false, min(r.endsAt, now+reportDuration)
	}
	return p.node.Gossip.GetSelf().State != protocol.PeerActive || isAlerted && !r.isAlertEvacuated || now < r.endsAt
}

// recordStatusReport takes a status that an administrator gets.
func (p *Peer) recordStatusReport(status *protocol.PeerStatus) {
	if status.IsEmpty && p.areLimitsLifted() && p.dangerReport.isAlertEvacuated {
		p.dangerReport.endsAt = min(p.dangerReport.endsAt, p.host.Reactor.GetNow()+reportDuration)
	}
}

// recordReturnToService takes the announcement of the state "active" after another one.
func (p *Peer) recordReturnToService() {
	p.dangerReport.endsAt = max(p.dangerReport.endsAt, p.host.Reactor.GetNow()+reportDuration)
}
