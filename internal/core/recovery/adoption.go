package recovery

import (
	"bytes"
	"maps"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// adoptCandidates lets the merges go first, because each new version would restart them.
func (r *Run) adoptCandidates(done func()) {
	visitItems(r.selectGroups((*groupRun).needsListing), groupConcurrency, func(g *groupRun, done func()) {
		deadline := r.config.Reactor.GetNow() + commandTimeoutFactor*r.config.ReplyTimeout
		r.awaitMerges(g, nil, deadline, func() { r.offerCandidates(g, map[protocol.ObjectID]bool{}, done) })
	}, done)
}

// offerCandidates offers each object's versions one at a time, the newest first, so that an open group serves no older one meanwhile.
func (r *Run) offerCandidates(g *groupRun, isAdopted map[protocol.ObjectID]bool, done func()) {
	if len(g.candidates) == 0 || g.Err != nil {
		done()
		return
	}
	visitItems(g.createAdoptCommands(), commandConcurrency, func(command *protocol.Adopt, done func()) {
		callGroup(r, g, command, done, func(outcome *protocol.Outcome) {
			g.removeCandidates(command, outcome.Codes, isAdopted)
			done()
		})
	}, func() { r.offerCandidates(g, isAdopted, done) })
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
		command.Labels, command.Origins = append(command.Labels, first.label), append(command.Origins, first.origin)
	}
	return commands
}

// removeCandidates removes the copies that command offered, and counts each adopted object once.
func (g *groupRun) removeCandidates(command *protocol.Adopt, codes []protocol.Code, isAdopted map[protocol.ObjectID]bool) {
	if len(codes) != len(command.Labels) {
		g.Err = protocol.NewError(protocol.CodeInternal, "group %d gave %d result codes, expected %d", g.Group, len(codes), len(command.Labels))
		return
	}
	for index, label := range command.Labels {
		// In a generation that this run has started, CodeAlreadyApplied answers the repetition of a command whose reply was lost.
		isApplied := codes[index] == protocol.CodeOK || codes[index] == protocol.CodeAlreadyApplied && !g.IsResumed
		switch isCounted := !command.LacksBytes && !label.Object.IsParity(); {
		case isAdopted[label.Object]:
		case isApplied:
			isAdopted[label.Object] = true
			delete(g.supersededVersions, label.Object)
			if isCounted {
				g.AdoptedCount++
			}
		case isCounted && !g.IsResumed:
			g.supersededVersions[label.Object] = max(g.supersededVersions[label.Object], label.Version)
		}
		g.candidates[label.Object] = g.candidates[label.Object][1:]
		if len(g.candidates[label.Object]) == 0 {
			delete(g.candidates, label.Object)
		}
	}
}

// countMovedCopy counts a record as adopted if a handoff has given the group its version before the Adopt of this run.
func (g *groupRun) countMovedCopy(record *protocol.Record) {
	if version, isOffered := g.supersededVersions[record.Label.Object]; isOffered && version == record.Label.Version && record.Damage == protocol.CodeOK {
		delete(g.supersededVersions, record.Label.Object)
		g.AdoptedCount++
	}
}

// recordAskedPeers tells each group which peers this run has asked, and learns which ones no run has.
func (r *Run) recordAskedPeers(done func()) {
	visitItems(r.selectGroups((*groupRun).isUnfinished), groupConcurrency, func(g *groupRun, done func()) {
		asked := slices.DeleteFunc(slices.Clone(r.listedPeers), func(peer protocol.PeerID) bool { return g.postponedPeers[peer] })
		r.sendAskedPeers(g, asked, done)
	}, done)
}

func (r *Run) sendAskedPeers(g *groupRun, asked []protocol.PeerID, done func()) {
	count := min(len(asked), protocol.MaxAskedPeerCount)
	unasked := slices.Concat(g.UnreachablePeers, slices.Sorted(maps.Keys(g.postponedPeers)))
	command := &protocol.RecordProgress{Generation: g.Generation, AskedPeers: asked[:count], AwaitedPeers: unasked[:min(len(unasked), protocol.MaxAskedPeerCount)]}
	callGroup(r, g, command, done, func(progress *protocol.RecoveryProgress) {
		if count < len(asked) {
			r.sendAskedPeers(g, asked[count:], done)
			return
		}
		r.applyProgress(g, progress)
		if g.isLossAccepted || !r.options.AcceptsLoss {
			done()
			return
		}
		g.isLossAccepted = true
		callGroup(r, g, &protocol.RecordProgress{Generation: g.Generation, AcceptedLossCount: len(g.LostHolders)}, done, func(*protocol.RecoveryProgress) { done() })
	})
}

func (r *Run) applyProgress(g *groupRun, progress *protocol.RecoveryProgress) {
	g.IsOpen, g.IsFinished, g.ConfirmsAbsence, g.UnrecoveredCount = progress.IsOpen, progress.IsFinished, progress.ConfirmsAbsence, progress.UnrecoveredCount
	g.UnreachableWitnesses, g.UnreachablePeers = []protocol.PeerID{}, []protocol.PeerID{}
	for _, member := range progress.AwaitedWitnesses {
		g.UnreachableWitnesses = append(g.UnreachableWitnesses, member.Peer)
	}
	if !progress.IsFinished {
		unasked := slices.Concat(excludePeers(r.listUnretiredPeers(), progress.AskedPeers), listAwaitedPeers(r.config.Table, progress), g.UnreachableWitnesses)
		slices.Sort(unasked)
		g.UnreachablePeers = append(g.UnreachablePeers, slices.Compact(unasked)...)
		// Any source replica may lack the last stores, and a witness may have been recruited while it had copies.
		g.LostHolders = excludePeers(r.listRevokedPeers(), progress.AskedPeers)
	}
	g.isLossAccepted = len(g.LostHolders) <= progress.AcceptedLossCount
}

// listAwaitedPeers returns the peers whose copies or ledger a group awaits, unless they are retired.
func listAwaitedPeers(table *directory.Table, progress *protocol.RecoveryProgress) []protocol.PeerID {
	peers := slices.Clone(progress.AwaitedPeers)
	for _, member := range progress.AwaitedWitnesses {
		if !slices.Contains(peers, member.Peer) {
			peers = append(peers, member.Peer)
		}
	}
	return slices.DeleteFunc(peers, table.Peers.IsRetired)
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

// finishRecoveries makes the groups confirm absences again. One with unasked peers keeps recovering, so that it adopts their copies.
func (r *Run) finishRecoveries(done func()) {
	visitItems(r.selectGroups((*groupRun).isUnfinished), groupConcurrency, func(g *groupRun, done func()) {
		var command protocol.Command
		switch {
		case g.isComplete() && !g.hasUnreadHeader && g.isLossAccepted:
			command = &protocol.FinishRecovery{Generation: g.Generation, RetainsEvidence: true}
		case !g.isComplete() && r.options.AcceptsStale && r.options.AcceptsLoss:
			command = &protocol.RecordProgress{Generation: g.Generation, ConfirmsAbsence: true}
		default:
			done()
			return
		}
		callGroup(r, g, command, done, func(protocol.Message) {
			g.IsFinished, g.ConfirmsAbsence = g.isComplete(), true
			done()
		})
	}, done)
}
