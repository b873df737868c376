package recovery

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/witness"
	"custody/internal/protocol"
)

const (
	// A leader pings at most maxProbedPeerCount awaited peers at a time, in turn.
	maxProbedPeerCount = 16
	// leaderReplyTimeout is Config.ReplyTimeout for a leader's runs. A peer that misses it is asked again in a later run.
	leaderReplyTimeout = 5 * time.Second
)

// probeBackoff grows while runs make no progress, as with a peer whose labels are damaged.
var probeBackoff = reactor.Backoff{Min: 5 * time.Second, Max: time.Minute}

// resumer continues a recovery on the group's leader when an awaited peer returns. It makes none of the administrator's choices.
type resumer struct {
	config     ServiceConfig
	leader     *witness.Leader
	timer      *reactor.Timer
	probeCount int
	// stalledRunCount runs have begun since the number of asked peers became askedCount.
	askedCount, stalledRunCount int
}

func (s *Service) startResumer(leader *witness.Leader) {
	if leader.GetLedger().GetRecovery().IsRunning() {
		r := &resumer{config: s.config, leader: leader}
		r.timer = s.config.Reactor.RunAfter(probeBackoff.Min, r.probePeers)
	}
}

func (r *resumer) scheduleProbe() { r.timer.Reset(probeBackoff.GetDelay(r.stalledRunCount)) }

func (r *resumer) probePeers() {
	progress := r.leader.GetLedger().GetRecovery().GetProgress()
	if !r.leader.IsCurrent() || progress.IsFinished || progress.IsComplete {
		return
	}
	// The administrator's run finds all peers first.
	if len(progress.AskedPeers) == 0 || r.leader.GetLedger().GetRecovery().NeedsUpgrade() {
		r.scheduleProbe()
		return
	}
	awaited := listAwaitedPeers(r.config.Table, progress)
	unresponsive, probed := map[protocol.PeerID]bool{}, make([]protocol.PeerID, min(len(awaited), maxProbedPeerCount))
	for _, peer := range awaited {
		unresponsive[peer] = true
	}
	for index := range probed {
		probed[index] = awaited[r.probeCount%len(awaited)]
		r.probeCount++
	}
	visitItems(probed, len(probed), func(peer protocol.PeerID, done func()) {
		reactor.Call(r.config.Reactor, peer, &protocol.Ping{}, leaderReplyTimeout, func(_ *protocol.Done, err error) {
			if err == nil {
				delete(unresponsive, peer)
			}
			done()
		})
	}, func() {
		if r.leader.IsCurrent() && (len(unresponsive) < len(awaited) || len(awaited) == 0) {
			r.startRun(progress.AskedPeers, unresponsive)
		} else {
			r.scheduleProbe()
		}
	})
}

func (r *resumer) startRun(askedPeers []protocol.PeerID, unresponsivePeers map[protocol.PeerID]bool) {
	r.stalledRunCount++
	if len(askedPeers) != r.askedCount {
		r.askedCount, r.stalledRunCount = len(askedPeers), 0
	}
	route := r.leader.GetGroupConfig()
	run := NewRun(Config{Reactor: r.config.Reactor, Table: r.config.Table, ReplyTimeout: leaderReplyTimeout}, []protocol.GroupID{route.Group}, Options{})
	run.localWitness, run.skippedPeers, run.unresponsivePeers = r.config.Witness, askedPeers, unresponsivePeers
	run.groups[0].route, run.groups[0].Generation, run.nextStep = route, route.Position.GetGeneration(), StepList
	run.discoverPeers(func() { r.continueRun(run) })
}

func (r *resumer) continueRun(run *Run) {
	if run.GetNextStep() == StepReport {
		r.scheduleProbe()
	} else {
		run.RunStep(func() { r.continueRun(run) })
	}
}
