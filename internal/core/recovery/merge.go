package recovery

import (
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/multiraft"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// mergePageTimeout allows a page of 64 KiB to reach the leader, and its followers, over slow uplinks.
const mergePageTimeout = 20 * time.Second

// mergeBackoff grows until one of several witnesses that interrupt each other's merges has the time to finish.
var mergeBackoff = reactor.Backoff{Min: time.Second, Max: 10 * time.Minute}

// watchReplicas merges each replica of an earlier generation than the directory's, once the newer one runs.
func (s *Service) watchReplicas() {
	watched := map[protocol.GroupID]protocol.ReplicaID{}
	watchGroup := func(group protocol.GroupID) {
		replica := s.config.Witness.GetReplica(group)
		if replica == nil || watched[group] == replica.GetID() || s.checkGeneration(group, replica.GetStateMachine().GetApplied().GetGeneration()) == nil {
			return
		}
		watched[group] = replica.GetID()
		var timer *reactor.Timer
		timer = s.config.Reactor.RunAfter(timing.TickInterval, func() {
			switch {
			case replica.IsDeleted():
			case replica.IsSuperseded():
				s.mergeReplica(replica)
			default:
				timer.Reset(timing.TickInterval)
			}
		})
	}
	for _, group := range s.config.Table.GetArchive().ListGroupIDs() {
		watchGroup(group)
	}
	s.config.Table.Observe(func(change directory.Change) {
		if change.Kind == directory.ChangeRoute {
			watchGroup(change.Group)
		}
	})
}

// mergeReplica offers the ledger of a superseded replica to the new generation, which may await it, and then deletes the replica.
func (s *Service) mergeReplica(replica *multiraft.Replica) {
	events, group := s.config.Reactor, replica.GetStateMachine().GetGroupConfig().Group
	pages, restartCount := s.config.Witness.CreateMergePages(replica), 0
	var sendPage func(index int)
	sendPage = func(index int) {
		if replica.IsDeleted() {
			return
		}
		routing.Call(s.config.Router, group, pages[index], mergePageTimeout, func(_ *protocol.Done, err error) {
			switch code := protocol.GetCode(err); {
			case code == protocol.CodeNotFound || err == nil && index == len(pages)-1:
				replica.DeleteSuperseded()
			case err == nil:
				sendPage(index + 1)
			case code == protocol.CodeSuperseded:
				events.RunAfter(events.AddJitter(mergeBackoff.GetDelay(restartCount)), func() { sendPage(0) })
				restartCount++
			default:
				events.RunAfter(mergeBackoff.Min, func() { sendPage(index) })
			}
		})
	}
	sendPage(0)
}

func hasEarlierLedger(state *protocol.ReplicaState, generation protocol.Generation) bool {
	return state.Replica != 0 && state.Route.Position.GetGeneration() < generation
}

// awaitMerges waits until deadline for the awaited and unmerged witnesses that answer, and releases those that can contribute nothing.
// A peer that may still have its ledger then does not count as asked.
func (r *Run) awaitMerges(g *groupRun, released []protocol.Member, deadline reactor.Instant, done func()) {
	callGroup(r, g, &protocol.RecordProgress{Generation: g.Generation, ReleasedWitnesses: released}, done, func(progress *protocol.RecoveryProgress) {
		events, awaited, hasLedger := r.config.Reactor, progress.AwaitedWitnesses, map[protocol.PeerID]bool{}
		polled := slices.Concat(awaited, g.unmergedWitnesses)
		r.pollMembers(g, polled, func(member protocol.Member, state *protocol.ReplicaState) {
			hasLedger[member.Peer] = hasEarlierLedger(state, g.Generation)
		}, func() {
			isMerging := func(member protocol.Member) bool { return hasLedger[member.Peer] && events.GetNow() < deadline }
			hasNoLedger := func(member protocol.Member) bool {
				isPresent, hasAnswered := hasLedger[member.Peer]
				return hasAnswered && !isPresent || r.config.Table.Peers.IsRetired(member.Peer)
			}
			releasable := slices.DeleteFunc(slices.Clone(awaited), func(member protocol.Member) bool {
				return isMerging(member) || !hasNoLedger(member) && !r.options.AcceptsStale
			})
			g.unmergedWitnesses = slices.DeleteFunc(g.unmergedWitnesses, hasNoLedger)
			switch {
			case len(releasable) > 0:
				r.awaitMerges(g, releasable, deadline, done)
			case slices.ContainsFunc(polled, isMerging):
				events.RunAfter(timing.TickInterval, func() { r.awaitMerges(g, nil, deadline, done) })
			default:
				for _, member := range g.unmergedWitnesses {
					g.postponedPeers[member.Peer] = true
				}
				done()
			}
		})
	})
}
