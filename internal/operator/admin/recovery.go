package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"custody/internal/base/concurrency"
	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// RecoveryOptions configures RecoverGroup.
type RecoveryOptions struct {
	// IsDryRun changes nothing.
	IsDryRun bool
	// AcceptsStale starts and opens the group although some peers cannot be asked. It may then serve superseded versions.
	AcceptsStale bool
}

// RecoveryReport describes one run of RecoverGroup, or for a dry run what it would start from.
type RecoveryReport struct {
	Group      protocol.GroupID    `json:"group"`
	Generation protocol.Generation `json:"generation"` // Of the rebuilt group.
	IsDryRun   bool                `json:"is_dry_run"`
	IsResumed  bool                `json:"is_resumed"`  // An earlier run created the generation.
	IsOpen     bool                `json:"is_open"`     // The group answers reads and accepts writes.
	IsFinished bool                `json:"is_finished"` // Every peer was asked, so the group answers "not found" again.
	// Survivors have a replica of the lost group, the freshest first.
	Survivors []protocol.PeerID `json:"survivors"`
	// FoundObjectCount counts the objects with a copy from an earlier generation on a reachable peer.
	FoundObjectCount int   `json:"found_object_count"`
	AdoptedCount     int   `json:"adopted_count"`
	UnrecoveredCount int64 `json:"unrecovered_count"` // Records for which no copy was found. Reads of them are refused.
	NamelessCount    int64 `json:"nameless_count"`    // Adopted objects whose header could not be read.
	// UnreachablePeers may hold copies of the group, and no run has asked them. Recovery finishes once each has answered a run or is revoked.
	UnreachablePeers []protocol.PeerID `json:"unreachable_peers"`
}

// RecoverGroup rebuilds a group whose majority is gone for good, under a new generation, from the freshest surviving
// replica and the labels on all disks. For a group that is already recovering, it resumes.
// The error for a group that needs no recovery matches recovery.ErrGroupIsAlive.
func (a *Admin) RecoverGroup(ctx context.Context, group protocol.GroupID, options RecoveryOptions) (*RecoveryReport, error) {
	if err := cmp.Or(a.checkAdministrator(), a.checkGroupID(group)); err != nil {
		return nil, err
	}
	run := &recoveryRun{admin: a, options: options, report: RecoveryReport{Group: group, IsDryRun: options.IsDryRun, Survivors: []protocol.PeerID{}}}
	if err := run.discoverPeers(ctx); err != nil {
		return nil, err
	}
	if err := run.establishGeneration(ctx); err != nil {
		return nil, err
	}
	candidates, err := run.gatherCandidates(ctx)
	if err != nil || options.IsDryRun {
		return &run.report, err
	}
	if err := run.adoptCandidates(ctx, candidates); err != nil {
		return nil, err
	}
	if err := run.recordProgress(ctx); err != nil || !run.report.IsOpen {
		return &run.report, err
	}
	isRetryable, err := run.describeRecords(ctx)
	if err == nil && !isRetryable && len(run.report.UnreachablePeers) == 0 {
		_, err = commitCommand[*protocol.Done](ctx, run, &protocol.FinishRecovery{Generation: run.report.Generation})
		run.report.IsFinished = err == nil
	}
	return &run.report, err
}

// recoveryRun is the state of one RecoverGroup call.
type recoveryRun struct {
	admin   *Admin
	options RecoveryOptions
	report  RecoveryReport
	route   protocol.Route // Of report.Generation, unless this is a dry run.
	// unresponsivePeers are asked only once, so that each costs one timeout.
	unresponsivePeers concurrentSet[protocol.PeerID]
	listedPeers       concurrentSet[protocol.PeerID] // They have listed all their copies.
}

// discoverPeers pulls the directory from every peer, including those that it learns of on the way.
// One peer's directory may lack a recent joiner, whose copies the finished recovery would make obsolete.
func (r *recoveryRun) discoverPeers(ctx context.Context) error {
	var askedPeers concurrentSet[protocol.PeerID]
	for {
		peers := slices.DeleteFunc(r.admin.listShuffledPeers(), func(peer Peer) bool { return askedPeers.hasElement(peer.ID) })
		if len(peers) == 0 {
			return nil
		}
		err := r.visitPeers(ctx, peers, func(ctx context.Context, _ int, peer protocol.PeerID) error {
			ctx, cancel := context.WithTimeout(ctx, r.admin.replyTimeout)
			defer cancel()
			askedPeers.addElement(peer)
			return r.admin.session.Synchronize(ctx, peer)
		})
		if err != nil {
			return err
		}
	}
}

// establishGeneration finds the generation that an earlier run created, or else creates the next one.
func (r *recoveryRun) establishGeneration(ctx context.Context) error {
	group := r.report.Group
	poll, err := r.pollReplicas(ctx)
	if err != nil {
		return err
	}
	status, err := callGroup[*protocol.GroupStatus](ctx, r.admin, group, &protocol.GetGroupStatus{})
	r.route = r.admin.getRoute(group)
	switch generation := r.route.Position.GetGeneration(); {
	case err == nil && status.Recovering:
		r.report.Generation, r.report.IsResumed = generation, true
		return nil
	case err == nil:
		return fmt.Errorf("%w: group %d has a majority and is not recovering", recovery.ErrGroupIsAlive, group)
	case protocol.GetCode(err) != protocol.CodeNoMajority || ctx.Err() != nil:
		return err
	}
	plan, err := recovery.PlanGeneration(poll, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err != nil {
		return err
	}
	r.report.Generation, r.report.Survivors = plan.Claim.Generation, append(r.report.Survivors, plan.Survivors...)
	switch {
	case r.options.IsDryRun:
		return nil
	case len(plan.UnresponsiveWitnesses) > 0 && !r.options.AcceptsStale:
		return protocol.NewError(protocol.CodeUnreachable,
			"witnesses %v of group %d did not answer, so wait for each, or if it is gone for good run 'custody revoke ID --force'", plan.UnresponsiveWitnesses, group)
	default:
		return r.foundGeneration(ctx, plan)
	}
}

// pollReplicas asks every peer, because the known route may be older than the last one that the group committed.
func (r *recoveryRun) pollReplicas(ctx context.Context) (recovery.GroupPoll, error) {
	peers := r.admin.listShuffledPeers()
	answers := make([]recovery.PolledReplica, len(peers))
	err := r.visitPeers(ctx, peers, func(ctx context.Context, index int, peer protocol.PeerID) error {
		state, err := callPeer[*protocol.ReplicaState](ctx, r.admin, peer, &protocol.PollReplica{Group: r.report.Group})
		if err == nil {
			answers[index] = recovery.PolledReplica{Peer: peer, ReplicaState: state}
			r.admin.mergeRoute(state.Route)
		}
		return err
	})
	return recovery.GroupPoll{
		Route: r.admin.getRoute(r.report.Group), UnresponsivePeers: r.unresponsivePeers.listSorted(),
		Answers: slices.DeleteFunc(answers, func(answer recovery.PolledReplica) bool { return answer.Peer == 0 }),
	}, err
}

// visitPeers calls visit for each of peers that is not unresponsive. A peer for which visit fails becomes unresponsive.
func (r *recoveryRun) visitPeers(ctx context.Context, peers []Peer, visit func(ctx context.Context, index int, peer protocol.PeerID) error) error {
	return concurrency.VisitItems(ctx, peers, peerConcurrency, func(ctx context.Context, index int, peer Peer) error {
		if !r.unresponsivePeers.hasElement(peer.ID) && visit(ctx, index, peer.ID) != nil {
			r.unresponsivePeers.addElement(peer.ID)
		}
		return nil
	})
}

// foundGeneration claims the planned generation at every peer, and starts it if enough of them grant the claim.
func (r *recoveryRun) foundGeneration(ctx context.Context, plan *recovery.GenerationPlan) error {
	var grantCount atomic.Int64
	err := r.visitPeers(ctx, r.admin.listShuffledPeers(), func(ctx context.Context, _ int, peer protocol.PeerID) error {
		_, err := callPeer[*protocol.Done](ctx, r.admin, peer, &plan.Claim)
		if err == nil {
			grantCount.Add(1)
		} else if protocol.GetCode(err) != protocol.CodeUnreachable {
			return nil // A peer that refuses the claim can still list its copies.
		}
		return err
	})
	if err != nil {
		return err
	}
	group, generation := plan.Claim.Group, plan.Claim.Generation
	if count := int(grantCount.Load()); count < plan.RequiredGrantCount {
		return protocol.NewError(protocol.CodeSuperseded,
			"%d peers granted generation %d of group %d, expected at least %d: another recovery is running, or the others need an upgrade; the command is safe to repeat",
			count, generation, group, plan.RequiredGrantCount)
	}
	if r.unresponsivePeers.hasElement(plan.BootstrapMember) {
		// A release without claims would found a group that is open from the start.
		return protocol.NewError(protocol.CodeUnreachable,
			"peer %s did not answer the claim for generation %d, so check that it is upgraded, and repeat the command", plan.BootstrapMember, generation)
	}
	founded, err := callPeer[*protocol.Route](ctx, r.admin, plan.BootstrapMember, &protocol.RecoverGroup{Group: group, Generation: generation})
	if err != nil {
		return fmt.Errorf("start generation %d on peer %s, which is safe to repeat: %w", generation, plan.BootstrapMember, err)
	}
	r.route = *founded
	r.admin.mergeRoute(r.route)
	return nil
}

// candidate is a copy that the rebuilt group could adopt.
type candidate struct {
	candidateSource
	label protocol.Label
	state copyState
}

// copyState orders the copies of one version, the best first.
type copyState int

const (
	copyIsReadable copyState = iota
	copyHasReadError
	copyLacksBytes
)

func newCandidate(holder protocol.PeerID, listed protocol.ListedCopy) candidate {
	found := candidate{candidateSource: candidateSource{holder: holder}, label: listed.Label}
	if listed.HasReadError {
		found.state = copyHasReadError
	} else if !listed.HasBytes {
		found.state, found.lacksBytes = copyLacksBytes, true
	}
	return found
}

// candidateSource is what the candidates of one Adopt command share.
type candidateSource struct {
	holder     protocol.PeerID
	lacksBytes bool
}

// gatherCandidates returns each object's copies from earlier generations, the newest version first, and within it the readable ones.
func (r *recoveryRun) gatherCandidates(ctx context.Context) (map[protocol.ObjectID][]candidate, error) {
	var mutex sync.Mutex
	candidates := map[protocol.ObjectID][]candidate{}
	query := protocol.ListCopies{Start: protocol.CopyCursor{Group: r.report.Group}, IsSingleGroup: true}
	if !r.options.IsDryRun {
		query.Fence = r.route
	}
	err := r.visitPeers(ctx, r.admin.listShuffledPeers(), func(ctx context.Context, _ int, peer protocol.PeerID) error {
		for copies, err := range r.admin.listCopies(ctx, peer, query) {
			if err != nil {
				return err
			}
			mutex.Lock()
			for _, listed := range copies {
				if label := listed.Label; protocol.Position(label.Transfer).GetGeneration() < r.report.Generation {
					candidates[label.Object] = append(candidates[label.Object], newCandidate(peer, listed))
				}
			}
			mutex.Unlock()
		}
		r.listedPeers.addElement(peer)
		return nil
	})
	for _, copies := range candidates {
		slices.SortFunc(copies, func(left, right candidate) int {
			return cmp.Or(cmp.Compare(right.label.Version, left.label.Version), cmp.Compare(left.state, right.state), cmp.Compare(right.label.Transfer, left.label.Transfer))
		})
	}
	r.report.FoundObjectCount, r.report.UnreachablePeers = len(candidates), r.unresponsivePeers.listSorted()
	if len(r.report.UnreachablePeers) > 0 {
		r.postponeReadErrors(candidates)
	}
	return candidates, err
}

// postponeReadErrors leaves the copies with a read error, and their holders, to a later run. The error
// may be permanent, and adopting such a copy would make an intact one on an unresponsive peer obsolete.
func (r *recoveryRun) postponeReadErrors(candidates map[protocol.ObjectID][]candidate) {
	for _, copies := range candidates {
		for index := range copies {
			if found := &copies[index]; found.state == copyHasReadError {
				found.lacksBytes = true
				r.listedPeers.removeElement(found.holder)
			}
		}
	}
}
