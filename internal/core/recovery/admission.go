package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"custody/internal/core/routing"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// electionWaitTimeout is how long a run waits for the leader of the voters that it has admitted.
const electionWaitTimeout = 6 * timing.ElectionTimeout

// listWaitingMajority returns the untrusted voters, if they form a majority with the living ones.
func (p *groupPoll) listWaitingMajority() (waiting []survivor) {
	count := 0
	for _, found := range p.survivors {
		if member, isMember := p.route.FindReplica(found.Replica); isMember && !member.IsLearner && !found.IsRetired {
			if count++; found.IsUntrusted {
				waiting = append(waiting, found)
			}
		}
	}
	if count <= p.route.CountVoters()/2 {
		return nil
	}
	return waiting
}

// checkAdmission returns an error unless the waiting voters may resume without those that they wait for.
// A voter that could return must not be skipped, because its log would contradict theirs in the same generation.
func (r *Run) checkAdmission(g *groupRun, waiting []survivor) error {
	var awaited []protocol.PeerID
	for _, found := range waiting {
		awaited = append(awaited, found.AwaitedPeers...)
	}
	slices.Sort(awaited)
	awaited = slices.Compact(awaited)
	switch {
	case r.options.IsDryRun:
		return nil
	case len(g.UnreachableWitnesses) > 0:
		return protocol.NewError(protocol.CodeUnreachable,
			"since a reboot, %d voters of group %d wait for the witnesses %v, which did not answer: wait for each, or if it is gone for good run 'custody revoke ID --force'",
			len(waiting), g.Group, g.UnreachableWitnesses)
	case len(awaited) == 0:
		return protocol.NewError(protocol.CodeNoMajority, "%d voters of group %d have just restarted, so wait for their election", len(waiting), g.Group)
	case !r.options.AcceptsLostWrites:
		return fmt.Errorf("%w: since a reboot, %d voters of group %d cannot rule out an old disk without the witnesses %v", ErrWritesMayBeLost, len(waiting), g.Group, awaited)
	}
	return nil
}

// admitVoters ends the wait of a majority instead of rebuilding its group.
func (r *Run) admitVoters(g *groupRun, waiting []survivor, done func()) {
	r.findUnreachableWitnesses(g)
	g.findLostWitnesses()
	g.Generation = g.poll.route.Position.GetGeneration()
	for _, found := range g.poll.survivors {
		g.Survivors = append(g.Survivors, found.peer)
	}
	for _, found := range waiting {
		g.WaitingWitnesses = append(g.WaitingWitnesses, found.peer)
	}
	if g.Err = r.checkAdmission(g, waiting); g.Err != nil || r.options.IsDryRun {
		g.acceptsCopies = false
		done()
		return
	}
	var refusal error
	visitItems(waiting, len(waiting), func(found survivor, done func()) {
		callPeer(r, found.peer, &protocol.AdmitReplica{Group: g.Group, Replica: found.Replica}, func(_ *protocol.Done, err error) {
			refusal = cmp.Or(refusal, err)
			done()
		})
	}, func() {
		timeout := max(r.config.ReplyTimeout, electionWaitTimeout)
		routing.Call(r.config.Router, g.Group, &protocol.GetGroupStatus{}, timeout, func(status *protocol.GroupStatus, err error) {
			if err != nil {
				g.Err = fmt.Errorf("admit the waiting voters of group %d, which is safe to repeat: %w", g.Group, cmp.Or(refusal, err))
			} else {
				g.Err = r.resumeGeneration(g, status)
			}
			done()
		})
	})
}
