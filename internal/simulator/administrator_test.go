package simulator

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/directory"
	"custody/internal/protocol"
	"custody/internal/reactor"
)

const administratorTimeout = 5 * time.Second

// recoveryRun is one run of recover-group on group 0, with the steps of package admin.
// Destroyed hosts count as revoked.
type recoveryRun struct {
	*client
	generation  protocol.Generation
	silentPeers map[protocol.PeerID]bool
	// candidates are the listed copies of earlier generations, the newest first.
	candidates []candidate
}

type candidate struct {
	holder protocol.PeerID
	label  protocol.Label
}

type polledReplica struct {
	peer protocol.PeerID
	*protocol.ReplicaState
}

// startRecoveryRun starts an administrator that has pulled the directory from contact.
func (c *cluster) startRecoveryRun(contact *host) (run *recoveryRun, isStarted bool) {
	run = &recoveryRun{client: c.startClient(protocol.RoleAdministrator), silentPeers: map[protocol.PeerID]bool{}}
	run.table.MergePeer(contact.record)
	run.visitPeers([]protocol.PeerID{contact.record.ID}, run.pullDirectory)
	if len(run.silentPeers) > 0 {
		return nil, false
	}
	run.discoverPeers()
	return run, true
}

func (r *recoveryRun) discoverPeers() {
	var askedPeers []protocol.PeerID
	for {
		peers := slices.DeleteFunc(r.listPeers(), func(peer protocol.PeerID) bool { return slices.Contains(askedPeers, peer) })
		if len(peers) == 0 {
			return
		}
		askedPeers = append(askedPeers, peers...)
		r.visitPeers(peers, r.pullDirectory)
	}
}

func (r *recoveryRun) pullDirectory(peer protocol.PeerID, done func(error)) {
	directory.Synchronize(r.process.Reactor, r.table, peer, done)
}

func (r *recoveryRun) listPeers() (peers []protocol.PeerID) {
	for index := range r.table.GetPeerCount() {
		if id := r.table.GetPeerAt(index).ID; !r.cluster.hostsByID[id].isDestroyed {
			peers = append(peers, id)
		}
	}
	r.cluster.Random.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	return peers
}

// visitPeers calls the peers that are not silent concurrently, and returns when every call has ended.
func (r *recoveryRun) visitPeers(peers []protocol.PeerID, call func(peer protocol.PeerID, done func(error))) {
	activeCount := 0
	for _, peer := range peers {
		if r.silentPeers[peer] {
			continue
		}
		activeCount++
		r.process.Run(func() {
			call(peer, func(err error) {
				if activeCount--; err != nil {
					r.silentPeers[peer] = true
				}
			})
		})
	}
	r.cluster.assertTrue(r.cluster.RunUntil(5*time.Minute, func() bool { return activeCount == 0 }), "%d calls of the administrator never ended", activeCount)
}

// pollReplicas returns the answers of all peers, the freshest replica first.
func (r *recoveryRun) pollReplicas() (answers []polledReplica) {
	r.visitPeers(r.listPeers(), func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, &protocol.PollReplica{}, administratorTimeout, func(state *protocol.ReplicaState, err error) {
			if err == nil {
				answers = append(answers, polledReplica{peer, state})
				r.table.MergeRoute(state.Route)
			}
			done(err)
		})
	})
	slices.SortStableFunc(answers, func(left, right polledReplica) int {
		return cmp.Or(cmp.Compare(min(right.Replica, 1), min(left.Replica, 1)),
			cmp.Compare(right.Route.Position.GetGeneration(), left.Route.Position.GetGeneration()),
			cmp.Compare(right.LastTerm, left.LastTerm), cmp.Compare(right.LastIndex, left.LastIndex))
	})
	return answers
}

// requestStatus returns nil if the group does not answer.
func (r *recoveryRun) requestStatus() (status *protocol.GroupStatus) {
	r.visitPeers([]protocol.PeerID{r.process.Caller.ID}, func(_ protocol.PeerID, done func(error)) {
		callGroup(r.client, r.cluster.objects[0], &protocol.GetGroupStatus{}, r.cluster.GetNow()+administratorTimeout, func(reply *protocol.GroupStatus, _ error) {
			status = reply
			done(nil)
		})
	})
	r.generation = r.table.GetRoute(0).Position.GetGeneration()
	return status
}

func (r *recoveryRun) foundGeneration(founder protocol.PeerID) bool {
	r.generation++
	r.visitPeers([]protocol.PeerID{founder}, func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, &protocol.RecoverGroup{Generation: r.generation}, administratorTimeout, func(route *protocol.Route, err error) {
			if err == nil {
				r.table.MergeRoute(*route)
			}
			done(err)
		})
	})
	return !r.silentPeers[founder]
}

func (r *recoveryRun) gatherCandidates() {
	query := &protocol.ListCopies{IsSingleGroup: true, Fence: r.table.GetRoute(0)}
	r.visitPeers(r.listPeers(), func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, query, administratorTimeout, func(page *protocol.CopyPage, err error) {
			for index := 0; err == nil && index < len(page.Copies); index++ {
				if listed := page.Copies[index]; listed.HasBytes && protocol.Position(listed.Label.Transfer).GetGeneration() < r.generation {
					r.candidates = append(r.candidates, candidate{peer, listed.Label})
				}
			}
			done(err)
		})
	})
	slices.SortStableFunc(r.candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.label.Version, left.label.Version), cmp.Compare(right.label.Transfer, left.label.Transfer))
	})
}

// adoptNextCandidate offers the newest remaining copy.
func (r *recoveryRun) adoptNextCandidate() bool {
	offered := r.candidates[0]
	r.candidates = r.candidates[1:]
	command := &protocol.Adopt{Holder: offered.holder, Labels: []protocol.Label{offered.label}, Generation: r.generation}
	outcome, err := requestGroup[*protocol.Outcome](r.cluster, r.client, command)
	if err == nil && outcome.Codes[0] == protocol.CodeOK {
		r.candidates = slices.DeleteFunc(r.candidates, func(other candidate) bool { return other.label.Object == offered.label.Object })
	}
	return err == nil
}

// completeRecovery offers the remaining candidates, and finishes the recovery if every peer has answered.
// It calls isInterrupted before each command.
func (r *recoveryRun) completeRecovery(isInterrupted func() bool) bool {
	for len(r.candidates) > 0 {
		if isInterrupted() || !r.adoptNextCandidate() {
			return false
		}
	}
	if len(r.silentPeers) > 0 || isInterrupted() {
		return false
	}
	_, err := requestGroup[*protocol.Done](r.cluster, r.client, &protocol.FinishRecovery{Generation: r.generation})
	return err == nil
}
