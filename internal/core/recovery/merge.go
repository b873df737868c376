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

const mergePageTimeout = 20 * time.Second

// mergeBackoff grows until one of several witnesses that interrupt each other's merges has the time to finish.
var mergeBackoff = reactor.Backoff{Min: time.Second, Max: 10 * time.Minute}

// watchReplicas merges each replica of an earlier generation than the directory's, once the newer one runs.
func (s *Service) watchReplicas() {
	watched := map[protocol.GroupID]protocol.ReplicaID{}
	watchGroup := func(group protocol.GroupID) {
		replica := s.config.Witness.GetReplica(group)
		if replica == nil || watched[group] == replica.GetID() || s.checkGeneration(group, replica.GetLedger().GetApplied().GetGeneration()) == nil {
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
	events, group := s.config.Reactor, replica.GetLedger().GetRoute().Group
	pages, restartCount := replica.CreateMergePages(), 0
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

// updateAwaitedWitnesses learns which witnesses a group awaits, after releasing those that can contribute nothing.
// It must precede the adoptions, because those that a group refuses while it awaits a witness must be repeated.
func (r *Run) updateAwaitedWitnesses(g *groupRun, released []protocol.Member, done func()) {
	callGroup(r, g, &protocol.RecordProgress{Generation: g.Generation, ReleasedWitnesses: released}, done, func(progress *protocol.RecoveryProgress) {
		var releasable []protocol.Member
		g.UnreachableWitnesses = []protocol.PeerID{}
		for _, member := range progress.AwaitedWitnesses {
			hasReplica := slices.ContainsFunc(g.poll.survivors, func(found survivor) bool { return found.Replica == member.Replica })
			if r.options.AcceptsStale || r.config.Table.IsRetired(member.Peer) || r.polledPeers[member.Peer] && !hasReplica {
				releasable = append(releasable, member)
			}
			g.UnreachableWitnesses = append(g.UnreachableWitnesses, member.Peer)
		}
		if len(releasable) > 0 && len(released) == 0 {
			r.updateAwaitedWitnesses(g, releasable, done)
		} else {
			done()
		}
	})
}
