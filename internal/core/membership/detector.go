package membership

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	probeInterval = 10 * time.Second
	// reconnectDelay follows a broken connection to the successor. It lets a peer restart without a report.
	reconnectDelay = 2 * time.Second
	// While every ping of a round fails, the next follows at once with windowGrowth times as many, up to maxWindowSize.
	windowGrowth  = 4
	maxWindowSize = 32
	// maxSuccessorCount bounds the reports of one peer, and so those of a few that are cut off together.
	maxSuccessorCount = 128
	helperCount       = 2
	// refutationTimeout delays the effect of a report. When a split heals, each side has reports about all of the other.
	refutationTimeout = 8 * time.Second
)

// detector watches the next peer on the ring of IDs. If neither it nor its helpers get an answer, it adds AbsentSince
// to that peer's record, and moves on to the one after. A peer that finds such a report about itself raises its revision.
type detector struct {
	peerContext
	timer      *reactor.Timer
	windowSize int
	successor  protocol.PeerID // It answered in the last round. Zero during a round.

	reports     []pendingReport // Oldest first.
	reportTimer *reactor.Timer
}

type pendingReport struct {
	peer     protocol.PeerID
	revision uint64
	dueAt    reactor.Instant
}

func startDetector(shared peerContext) {
	d := &detector{peerContext: shared, windowSize: 1}
	d.timer, d.reportTimer = d.reactor.RunAfter(d.reactor.AddJitter(probeInterval), d.runRound), d.reactor.NewTimer(d.confirmReports)
	d.table.DelayAbsences()
	d.table.Observe(d.enqueueReport)
	reactor.Handle(d.reactor, d.handleProbe)
	d.reactor.ObserveDisconnects(func(peer protocol.PeerID) {
		if peer == d.successor {
			d.timer.RunWithin(reconnectDelay)
		}
	})
}

func (d *detector) listSuccessors() (successors []protocol.PeerID) {
	visitedCount := 0
	for id := range d.table.IterateRing(d.reactor.Self + 1) {
		if visitedCount++; id == d.reactor.Self || len(successors) == d.windowSize || visitedCount > maxSuccessorCount {
			break
		}
		if !d.table.IsReportedAbsent(id) {
			successors = append(successors, id)
		}
	}
	return successors
}

func (d *detector) runRound() {
	if d.isRevoked() {
		return
	}
	d.successor = 0
	successors := d.listSuccessors()
	collectResults(successors, d.pingPeer, func(areAlive []bool) {
		if index := slices.Index(areAlive, true); index >= 0 {
			d.successor, successors = successors[index], successors[:index]
		}
		helpers := d.chooseHelpers()
		if d.successor != 0 || len(successors) == 0 || len(helpers) == 0 {
			d.windowSize = 1
		} else {
			d.windowSize = min(d.windowSize*windowGrowth, d.reactor.ScaleConcurrency(maxWindowSize))
		}
		verifyPeer := func(peer protocol.PeerID, done func(bool)) { d.verifyAbsence(peer, helpers, done) }
		collectResults(successors, verifyPeer, func(areReported []bool) {
			if d.windowSize > 1 && slices.Contains(areReported, true) {
				d.timer.Reset(0)
			} else {
				d.timer.Reset(d.reactor.AddJitter(probeInterval))
			}
		})
	})
}

// chooseHelpers returns gossip neighbors, to which there is a connection. A peer that is cut off has none, and so reports nobody.
func (d *detector) chooseHelpers() []protocol.PeerID {
	helpers := slices.DeleteFunc(d.gossip.ListNeighbors(), d.reactor.IsSuspect)
	return helpers[max(0, len(helpers)-helperCount):]
}

// verifyAbsence reports a peer if some helper that knows the same record gets no answer either, and no helper gets one.
func (d *detector) verifyAbsence(peer protocol.PeerID, helpers []protocol.PeerID, done func(isReported bool)) {
	record, _ := d.table.GetPeer(peer)
	askHelper := func(helper protocol.PeerID, done func(*protocol.ProbeResult)) {
		reactor.Call(d.reactor, helper, &protocol.ProbePeer{Peer: peer}, d.reactor.ScalePeerTimeout(helper, 3*pingTimeout/2),
			func(result *protocol.ProbeResult, _ error) { done(result) })
	}
	collectResults(helpers, askHelper, func(results []*protocol.ProbeResult) {
		isAlive := !d.reactor.IsSuspect(peer) && !d.table.IsRevoked(peer)
		for _, result := range results {
			isAlive = isAlive || result != nil && result.IsAlive
			if result != nil && result.Revision == record.Revision {
				// One slow clock must not make an absence look long.
				record.AbsentSince = max(record.AbsentSince, result.Time, d.reactor.Clock.GetWallTime())
			}
		}
		done(!isAlive && record.AbsentSince != 0 && d.table.MergePeer(record))
	})
}

func (d *detector) handleProbe(request reactor.Request, probe *protocol.ProbePeer) {
	record, _ := d.table.GetPeer(probe.Peer)
	d.pingPeer(probe.Peer, func(isAlive bool) {
		request.Reply(&protocol.ProbeResult{IsAlive: isAlive, Revision: record.Revision, Time: d.reactor.Clock.GetWallTime()})
	})
}

func (d *detector) enqueueReport(change directory.Change) {
	if change.Kind != directory.ChangePeer || !d.table.IsReportedAbsent(change.Peer) || d.table.IsAbsent(change.Peer) {
		return
	}
	record, _ := d.table.GetPeer(change.Peer)
	if len(d.reports) == directory.MaxPeerCount {
		d.table.ConfirmAbsence(record.ID, record.Revision)
		return
	}
	d.reports = append(d.reports, pendingReport{record.ID, record.Revision, d.reactor.GetNow() + refutationTimeout})
	d.reportTimer.RunWithin(refutationTimeout)
}

func (d *detector) confirmReports() {
	for ; len(d.reports) > 0; d.reports = d.reports[1:] {
		report := d.reports[0]
		if delay := report.dueAt - d.reactor.GetNow(); delay > 0 {
			d.reportTimer.Reset(delay)
			return
		}
		d.table.ConfirmAbsence(report.peer, report.revision)
	}
	d.reports = nil
}
