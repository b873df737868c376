package simulator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

const administratorTimeout = 5 * time.Second

// recoveryRun is one run of recover-group on group 0, with the steps of package admin.
// Destroyed hosts count as revoked.
type recoveryRun struct {
	*client
	acceptsStale      bool
	unresponsivePeers map[protocol.PeerID]bool
	plan              *recovery.GenerationPlan
	route             protocol.Route
	listedPeers       []protocol.PeerID
	// candidates are the listed copies of earlier generations, the newest first.
	candidates []candidate
}

type candidate struct {
	holder protocol.PeerID
	label  protocol.Label
}

func (r *recoveryRun) getGeneration() protocol.Generation { return r.route.Position.GetGeneration() }

// startRecoveryRun starts an administrator that has pulled the directory from contact.
func (c *cluster) startRecoveryRun(contact *host) (run *recoveryRun, isStarted bool) {
	run = &recoveryRun{client: c.startClient(protocol.RoleAdministrator), unresponsivePeers: map[protocol.PeerID]bool{}}
	run.table.MergePeer(contact.record)
	run.visitPeers([]protocol.PeerID{contact.record.ID}, run.pullDirectory)
	if len(run.unresponsivePeers) > 0 {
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

// visitPeers calls the peers that are not unresponsive concurrently, and returns when every call has ended.
func (r *recoveryRun) visitPeers(peers []protocol.PeerID, call func(peer protocol.PeerID, done func(error))) {
	activeCount := 0
	for _, peer := range peers {
		if r.unresponsivePeers[peer] {
			continue
		}
		activeCount++
		r.process.Run(func() {
			call(peer, func(err error) {
				if activeCount--; err != nil {
					r.unresponsivePeers[peer] = true
				}
			})
		})
	}
	r.cluster.assertTrue(r.cluster.RunUntil(5*time.Minute, func() bool { return activeCount == 0 }), "%d calls of the administrator never ended", activeCount)
}

func (r *recoveryRun) pollReplicas() (poll recovery.GroupPoll) {
	r.visitPeers(r.listPeers(), func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, &protocol.PollReplica{}, administratorTimeout, func(state *protocol.ReplicaState, err error) {
			if err == nil {
				poll.Answers = append(poll.Answers, recovery.PolledReplica{Peer: peer, ReplicaState: state})
				r.table.MergeRoute(state.Route)
			}
			done(err)
		})
	})
	poll.Route, poll.UnresponsivePeers = r.table.GetRoute(0), slices.Sorted(maps.Keys(r.unresponsivePeers))
	return poll
}

// requestStatus returns nil if the group does not answer.
func (r *recoveryRun) requestStatus() (status *protocol.GroupStatus) {
	r.visitPeers([]protocol.PeerID{r.process.Caller.ID}, func(_ protocol.PeerID, done func(error)) {
		callGroup(r.client, r.cluster.objects[0], &protocol.GetGroupStatus{}, r.cluster.GetNow()+administratorTimeout, func(reply *protocol.GroupStatus, _ error) {
			status = reply
			done(nil)
		})
	})
	r.route = r.table.GetRoute(0)
	return status
}

// planGeneration reports whether the run may start a generation.
func (r *recoveryRun) planGeneration(poll recovery.GroupPoll) bool {
	plan, err := recovery.PlanGeneration(poll, r.cluster.Random)
	r.plan = plan
	return err == nil && (len(plan.UnresponsiveWitnesses) == 0 || r.acceptsStale)
}

// claimGeneration reports whether enough peers granted the planned claim.
func (r *recoveryRun) claimGeneration() bool {
	grantCount := 0
	r.visitPeers(r.listPeers(), func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, &r.plan.Claim, administratorTimeout, func(_ *protocol.Done, err error) {
			if err == nil {
				grantCount++
			} else if protocol.GetCode(err) != protocol.CodeUnreachable {
				err = nil
			}
			done(err)
		})
	})
	return grantCount >= r.plan.RequiredGrantCount
}

func (r *recoveryRun) foundGeneration() bool {
	bootstrapMember, request := r.plan.BootstrapMember, &protocol.RecoverGroup{Generation: r.plan.Claim.Generation}
	defer r.cluster.oracle.watchSurvivor(r.cluster.hostsByID[bootstrapMember])()
	r.visitPeers([]protocol.PeerID{bootstrapMember}, func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, request, administratorTimeout, func(route *protocol.Route, err error) {
			if err == nil {
				r.route = *route
				r.table.MergeRoute(r.route)
			}
			done(err)
		})
	})
	return !r.unresponsivePeers[bootstrapMember]
}

func (r *recoveryRun) gatherCandidates() {
	query := &protocol.ListCopies{IsSingleGroup: true, Fence: r.route}
	r.visitPeers(r.listPeers(), func(peer protocol.PeerID, done func(error)) {
		reactor.Call(r.process.Reactor, peer, query, administratorTimeout, func(page *protocol.CopyPage, err error) {
			if err == nil {
				r.listedPeers = append(r.listedPeers, peer)
				for _, listed := range page.Copies {
					if protocol.Position(listed.Label.Transfer).GetGeneration() < r.getGeneration() {
						r.candidates = append(r.candidates, candidate{peer, listed.Label})
					}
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
	command := &protocol.Adopt{Holder: offered.holder, Labels: []protocol.Label{offered.label}, Generation: r.getGeneration()}
	outcome, err := requestGroup[*protocol.Outcome](r.cluster, r.client, command)
	if err == nil && outcome.Codes[0] == protocol.CodeOK {
		r.candidates = slices.DeleteFunc(r.candidates, func(other candidate) bool { return other.label.Object == offered.label.Object })
	}
	return err == nil
}

// completeRecovery offers the remaining candidates, and finishes the recovery if all runs together have asked every peer.
// It calls isInterrupted before each command.
func (r *recoveryRun) completeRecovery(isInterrupted func() bool) bool {
	for len(r.candidates) > 0 {
		if isInterrupted() || !r.adoptNextCandidate() {
			return false
		}
	}
	if isInterrupted() {
		return false
	}
	progress, err := requestGroup[*protocol.RecoveryProgress](r.cluster, r.client, &protocol.RecordProgress{Generation: r.getGeneration(), AskedPeers: r.listedPeers})
	if err != nil {
		return false
	}
	isComplete := !slices.ContainsFunc(r.listPeers(), func(peer protocol.PeerID) bool { return !slices.Contains(progress.AskedPeers, peer) })
	if !isComplete && !r.acceptsStale || isInterrupted() {
		return false
	}
	_, err = requestGroup[*protocol.RecoveryProgress](r.cluster, r.client, &protocol.RecordProgress{Generation: r.getGeneration(), OpensGroup: true, IsComplete: isComplete})
	if err != nil || !isComplete || isInterrupted() {
		return false
	}
	_, err = requestGroup[*protocol.Done](r.cluster, r.client, &protocol.FinishRecovery{Generation: r.getGeneration()})
	return err == nil
}
