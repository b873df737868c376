package recovery

import (
	"slices"

	"custody/internal/protocol"
)

// listWaitingMajority returns the untrusted voters, if they form a majority with the living ones.
func (p *groupPoll) listWaitingMajority() (waiting []sourceReplica) {
	count := 0
	for _, found := range p.sources {
		if member, isMember := p.route.FindReplica(found.Replica); isMember && !member.IsLearner && !found.IsRetired {
			count++
			if found.IsUntrusted {
				waiting = append(waiting, found)
			}
		}
	}
	if !p.isMajority(count) {
		return nil
	}
	return waiting
}

// checkWaitingVoters returns an error if a waiting majority could still resume by itself.
// Otherwise its group is rebuilt. Resuming the generation without the awaited voters would skip the holders' copies,
// and a log that was rolled back would then make the only copy of a document obsolete.
func (r *Run) checkWaitingVoters(g *groupRun) error {
	var awaited []protocol.PeerID
	for _, found := range g.poll.listWaitingMajority() {
		g.WaitingWitnesses, awaited = append(g.WaitingWitnesses, found.peer), append(awaited, found.AwaitedPeers...)
	}
	slices.Sort(awaited)
	mayReturn := slices.DeleteFunc(slices.Compact(slices.Clone(awaited)), func(peer protocol.PeerID) bool {
		hasLog := slices.ContainsFunc(g.poll.sources, func(found sourceReplica) bool { return found.peer == peer && !found.IsRetired })
		return r.config.Table.Peers.IsRetired(peer) || !hasLog && !r.unresponsivePeers[peer]
	})
	switch {
	case len(g.WaitingWitnesses) == 0 || r.options.IsDryRun:
		return nil
	case len(awaited) == 0:
		return protocol.NewError(protocol.CodeNoMajority, "%d voters of group %d have just restarted, so wait for their election", len(g.WaitingWitnesses), g.Group)
	case len(mayReturn) > 0:
		return protocol.NewError(protocol.CodeUnreachable,
			"since a reboot, %d voters of group %d wait for the witnesses %v, which they cannot reach or whose disks take no writes: "+
				"bring each back, or if it is gone for good run 'custody revoke ID --force'",
			len(g.WaitingWitnesses), g.Group, mayReturn)
	}
	return nil
}

// isUntrusted reports whether member has answered with a log that it cannot verify.
func (p *groupPoll) isUntrusted(member protocol.Member) bool {
	return slices.ContainsFunc(p.sources, func(found sourceReplica) bool {
		return found.Replica == member.Replica && found.IsUntrusted && !found.IsRetired
	})
}
