package recovery

import (
	"bytes"
	"maps"
	"slices"

	"custody/internal/core/timing"
	"custody/internal/protocol"
)

func (r *Run) adoptCandidates(done func()) {
	visitItems(r.selectGroups((*groupRun).isUnfinished), groupConcurrency, func(g *groupRun, done func()) {
		r.updateAwaitedWitnesses(g, nil, func() { r.offerCandidates(g, done) })
	}, done)
}

// offerCandidates offers each object's copies one at a time, the newest first.
// The ledger refuses a copy that it knows to be obsolete, such as that of an aborted transfer.
func (r *Run) offerCandidates(g *groupRun, done func()) {
	if len(g.candidates) == 0 || g.Err != nil {
		done()
		return
	}
	visitItems(g.createAdoptCommands(), commandConcurrency, func(command *protocol.Adopt, done func()) {
		callGroup(r, g, command, done, func(outcome *protocol.Outcome) {
			g.removeCandidates(command, outcome.Codes)
			done()
		})
	}, func() { r.offerCandidates(g, done) })
}

// createAdoptCommands offers the first candidate of each object.
func (g *groupRun) createAdoptCommands() (commands []*protocol.Adopt) {
	lastCommands := map[candidateSource]*protocol.Adopt{}
	for _, object := range slices.SortedFunc(maps.Keys(g.candidates), func(left, right protocol.ObjectID) int { return bytes.Compare(left[:], right[:]) }) {
		first := g.candidates[object][0]
		command := lastCommands[first.candidateSource]
		if command == nil || len(command.Labels) == protocol.MaxBatchCount {
			command = &protocol.Adopt{Holder: first.holder, Generation: g.Generation, LacksBytes: first.lacksBytes}
			commands, lastCommands[first.candidateSource] = append(commands, command), command
		}
		command.Labels = append(command.Labels, first.label)
	}
	return commands
}

// removeCandidates removes the copies that command offered, and the other copies of those that were adopted.
func (g *groupRun) removeCandidates(command *protocol.Adopt, codes []protocol.Code) {
	if len(codes) != len(command.Labels) {
		g.Err = protocol.NewError(protocol.CodeInternal, "group %d gave %d result codes, expected %d", g.Group, len(codes), len(command.Labels))
		return
	}
	for index, label := range command.Labels {
		isAdopted := codes[index] == protocol.CodeOK
		if isAdopted && !command.LacksBytes {
			g.AdoptedCount++
		}
		if g.candidates[label.Object] = g.candidates[label.Object][1:]; isAdopted || len(g.candidates[label.Object]) == 0 {
			delete(g.candidates, label.Object)
		}
	}
}

// recordAskedPeers tells each group which peers this run has asked, and learns which ones no run has.
func (r *Run) recordAskedPeers(done func()) {
	visitItems(r.selectGroups((*groupRun).isUnfinished), groupConcurrency, func(g *groupRun, done func()) {
		asked := slices.DeleteFunc(slices.Clone(r.listedPeers), func(peer protocol.PeerID) bool { return g.postponedPeers[peer] || len(g.UnreachableWitnesses) > 0 })
		r.sendAskedPeers(g, asked, done)
	}, done)
}

func (r *Run) sendAskedPeers(g *groupRun, asked []protocol.PeerID, done func()) {
	count := min(len(asked), protocol.MaxAskedPeerCount)
	callGroup(r, g, &protocol.RecordProgress{Generation: g.Generation, AskedPeers: asked[:count]}, done, func(progress *protocol.RecoveryProgress) {
		if count < len(asked) {
			r.sendAskedPeers(g, asked[count:], done)
			return
		}
		g.IsOpen, g.IsFinished, g.UnrecoveredCount = progress.IsOpen, progress.IsFinished, progress.UnrecoveredCount
		switch {
		case progress.IsFinished:
			g.UnreachablePeers = []protocol.PeerID{}
		case len(g.UnreachableWitnesses) > 0:
			g.UnreachablePeers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.UnreachablePeers, g.UnreachableWitnesses))))
		default:
			g.UnreachablePeers = excludePeers(r.listUnretiredPeers(), progress.AskedPeers)
		}
		if !progress.IsFinished {
			// Any survivor may lack the last stores, and a witness may have been recruited while it had copies.
			g.LostHolders = excludePeers(r.listRevokedPeers(), progress.AskedPeers)
		}
		done()
	})
}

// isComplete reports whether all runs together have asked every peer.
func (g *groupRun) isComplete() bool { return len(g.UnreachablePeers) == 0 }

func (r *Run) openGroups(done func()) {
	groups := r.selectGroups(func(g *groupRun) bool { return !g.IsFinished && (g.isComplete() || r.options.AcceptsStale) })
	// Revoked peers that were not fenced may still run the former generation. Clients trust it until its leases and their comparisons expire.
	if slices.ContainsFunc(groups, func(g *groupRun) bool { return !g.IsOpen && len(g.LostHolders) > 0 }) {
		r.config.Reactor.RunAfter(timing.LeaseExpiryDelay, func() { r.sendOpenCommands(groups, done) })
	} else {
		r.sendOpenCommands(groups, done)
	}
}

func (r *Run) sendOpenCommands(groups []*groupRun, done func()) {
	visitItems(groups, groupConcurrency, func(g *groupRun, done func()) {
		command := &protocol.RecordProgress{Generation: g.Generation, OpensGroup: true, IsComplete: g.isComplete()}
		callGroup(r, g, command, done, func(progress *protocol.RecoveryProgress) {
			g.IsOpen = progress.IsOpen
			done()
		})
	}, done)
}

// finishRecoveries makes the groups confirm absences again.
func (r *Run) finishRecoveries(done func()) {
	groups := r.selectGroups(func(g *groupRun) bool {
		return !g.IsFinished && g.isComplete() && !g.hasUnreadHeader && (len(g.LostHolders) == 0 || r.options.AcceptsLoss)
	})
	visitItems(groups, groupConcurrency, func(g *groupRun, done func()) {
		callGroup(r, g, &protocol.FinishRecovery{Generation: g.Generation, RetainsEvidence: true}, done, func(*protocol.Done) {
			g.IsFinished = true
			done()
		})
	}, done)
}
