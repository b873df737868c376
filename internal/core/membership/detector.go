package membership

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// The interval of a peer's rounds grows with the archive, so that all peers together start at most 10 a second.
	// Gossip then spreads the first reports of a mass failure before many more are made.
	minProbeInterval     = 10 * time.Second
	probeIntervalPerPeer = 100 * time.Millisecond
	// reconnectDelay follows a broken connection to the successor. It lets a peer restart without a report.
	reconnectDelay = 2 * time.Second
	// While every ping of a round fails, it goes on with windowGrowth times as many, up to maxWindowSize.
	windowGrowth  = 4
	maxWindowSize = 32
	// maxSuccessorCount bounds the reports of one peer, and so those of a few that are cut off together.
	maxSuccessorCount = 128
	// helperCount other peers ping too, so that one broken link causes no report.
	helperCount = 2
	// reportDeferral is the time for which a peer that is found unresponsive in a mass failure is not reported.
	// A split that heals within it costs no gossip.
	reportDeferral = 48 * time.Hour
)

// detector watches the next peer on the ring of IDs. If neither it nor its helpers get an answer, it adds AbsentSince
// to that peer's record, and moves on to the one after. A peer that finds such a report about itself raises its revision.
type detector struct {
	peerContext
	timer     *reactor.Timer
	successor protocol.PeerID // It answered in the last round. Zero during a round.

	reports *reportLog
	// deferrals has the time from which each unresponsive peer before successor may be reported.
	deferrals map[protocol.PeerID]reactor.Instant
}

func startDetector(shared peerContext) {
	d := &detector{peerContext: shared, reports: startReportLog(shared)}
	d.timer = d.reactor.RunAfter(d.reactor.AddJitter(minProbeInterval)+d.getPhase(), d.runRound)
	reactor.Handle(d.reactor, d.handleProbe)
	d.reactor.ObserveDisconnects(func(peer protocol.PeerID) {
		if peer == d.successor {
			d.timer.RunWithin(reconnectDelay + d.getPhase())
		}
	})
}

func (d *detector) getProbeInterval() time.Duration {
	return max(minProbeInterval, time.Duration(d.table.Peers.GetEligibleCount())*probeIntervalPerPeer)
}

// getPhase spreads the rounds of the peers that start together, or lose their connections together, over the probe interval.
func (d *detector) getPhase() time.Duration {
	return time.Duration(uint64(d.reactor.Self) % uint64(d.getProbeInterval()-minProbeInterval+1))
}

func (d *detector) listSuccessors() (successors []protocol.PeerID) {
	for id := range d.table.Peers.IterateRing(d.reactor.Self + 1) {
		if id == d.reactor.Self || len(successors) == maxSuccessorCount {
			break
		}
		successors = append(successors, id)
	}
	return slices.DeleteFunc(successors, d.table.Peers.IsReportedAbsent)
}

func (d *detector) runRound() {
	d.successor = 0
	d.findSuccessor(d.listSuccessors(), 0, len(d.deferrals)+1)
}

// findSuccessor pings windowSize candidates after the first failedCount, and then further ones until one answers.
func (d *detector) findSuccessor(candidates []protocol.PeerID, failedCount, windowSize int) {
	if len(d.chooseHelpers()) == 0 || d.isRevoked() {
		d.timer.Reset(d.reactor.AddJitter(minProbeInterval))
		return
	}
	windowSize = min(windowSize, d.reactor.ScaleConcurrency(maxWindowSize), len(candidates)-failedCount)
	collectResults(candidates[failedCount:][:windowSize], d.pingPeer, func(areAlive []bool) {
		switch index := slices.Index(areAlive, true); {
		case index >= 0:
			d.successor = candidates[failedCount+index]
			d.reportPeers(candidates[:failedCount+index])
		case failedCount+windowSize == len(candidates):
			d.reportPeers(candidates)
		default:
			d.findSuccessor(candidates, failedCount+windowSize, windowSize*windowGrowth)
		}
	})
}

// reportPeers ends a round. It defers the reports if the budget was exhausted at any time since the previous round.
func (d *detector) reportPeers(unresponsive []protocol.PeerID) {
	now, isMassFailure, previous := d.reactor.GetNow(), d.reports.takeExhaustion(), d.deferrals
	d.deferrals = map[protocol.PeerID]reactor.Instant{}
	var due []protocol.PeerID
	for _, peer := range unresponsive {
		switch {
		case previous[peer] > now:
			d.deferrals[peer] = previous[peer]
		case isMassFailure || d.isPartOfStorm(peer):
			d.deferrals[peer] = now + d.reactor.AddJitter(reportDeferral)
		default:
			due = append(due, peer)
		}
	}
	collectResults(due, d.verifyAbsence, func([]bool) { d.timer.Reset(d.reactor.AddJitter(d.getProbeInterval())) })
}

// isPartOfStorm reports whether a peer is alerted together with many others. It is expected to switch off, and gets no work anyway.
func (d *detector) isPartOfStorm(peer protocol.PeerID) bool {
	isAlerted := func(record protocol.PeerRecord) bool { return d.table.Peers.IsAlerted(record.ID) }
	return d.table.Peers.IsAlerted(peer) && d.table.Peers.EstimateCount(isAlerted) >= maxReportedGapCount
}

// chooseHelpers returns gossip neighbors, to which there is a connection. A peer that is cut off has none, and so reports nobody.
func (d *detector) chooseHelpers() []protocol.PeerID {
	helpers := slices.DeleteFunc(d.gossip.ListNeighbors(), d.reactor.IsSuspect)
	return helpers[max(0, len(helpers)-helperCount):]
}

// verifyAbsence reports a peer if some helper that knows the same record gets no answer either, and no helper gets one.
func (d *detector) verifyAbsence(peer protocol.PeerID, done func(isReported bool)) {
	record, _ := d.table.Peers.GetPeer(peer)
	askHelper := func(helper protocol.PeerID, done func(*protocol.ProbeResult)) {
		reactor.Call(d.reactor, helper, &protocol.ProbePeer{Peer: peer}, d.reactor.ScalePeerTimeout(helper, 3*pingTimeout/2),
			func(result *protocol.ProbeResult, _ error) { done(result) })
	}
	collectResults(d.chooseHelpers(), askHelper, func(results []*protocol.ProbeResult) {
		isAlive := !d.reactor.IsSuspect(peer) && !d.table.Orders.IsRevoked(peer)
		for _, result := range results {
			isAlive = isAlive || result != nil && result.IsAlive
			if result != nil && result.Revision == record.Revision {
				// One slow clock must not make an absence look long.
				record.AbsentSince = max(record.AbsentSince, result.Time, d.reactor.Clock.GetWallTime())
			}
		}
		done(!isAlive && record.AbsentSince != 0 && d.table.Peers.MergePeer(record))
	})
}

func (d *detector) handleProbe(request reactor.Request, probe *protocol.ProbePeer) {
	record, _ := d.table.Peers.GetPeer(probe.Peer)
	d.pingPeer(probe.Peer, func(isAlive bool) {
		request.Reply(&protocol.ProbeResult{IsAlive: isAlive, Revision: record.Revision, Time: d.reactor.Clock.GetWallTime()})
	})
}
