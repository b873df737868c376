package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"custody/internal/concurrency"
	"custody/internal/protocol"
)

// ErrGroupIsAlive is matched by the error of RecoverGroup for a group that needs no recovery.
var ErrGroupIsAlive = errors.New("the group is not rebuilt")

// RecoveryReport describes one run of RecoverGroup, or for a dry run what it would start from.
type RecoveryReport struct {
	Group      protocol.GroupID    `json:"group"`
	Generation protocol.Generation `json:"generation"` // Of the rebuilt group.
	IsDryRun   bool                `json:"is_dry_run"`
	IsResumed  bool                `json:"is_resumed"`  // An earlier run created the generation.
	IsFinished bool                `json:"is_finished"` // Every peer was asked, so the group answers "not found" again.
	// Survivors have a replica of the lost group, the freshest first.
	Survivors []protocol.PeerID `json:"survivors"`
	// FoundObjectCount counts the objects with a copy from an earlier generation on a reachable peer.
	FoundObjectCount int   `json:"found_object_count"`
	AdoptedCount     int   `json:"adopted_count"`
	UnrecoveredCount int64 `json:"unrecovered_count"` // Records for which no copy was found. Reads of them are refused.
	NamelessCount    int64 `json:"nameless_count"`    // Adopted objects whose header could not be read.
	// UnreachablePeers may hold copies of the group. Recovery finishes once each has returned or is revoked.
	UnreachablePeers []protocol.PeerID `json:"unreachable_peers"`
}

// RecoverGroup rebuilds a group whose majority is gone for good, under a new generation, from the freshest surviving
// replica and the labels on all disks. For a group that is already recovering, it resumes. With isDryRun it changes nothing.
func (a *Admin) RecoverGroup(ctx context.Context, group protocol.GroupID, isDryRun bool) (*RecoveryReport, error) {
	if err := cmp.Or(a.checkAdministrator(), a.checkGroupID(group)); err != nil {
		return nil, err
	}
	run := &recovery{admin: a, report: RecoveryReport{Group: group, IsDryRun: isDryRun, Survivors: []protocol.PeerID{}}}
	if err := run.discoverPeers(ctx); err != nil {
		return nil, err
	}
	if err := run.establishGeneration(ctx); err != nil {
		return nil, err
	}
	candidates, err := run.gatherCandidates(ctx)
	if err != nil || isDryRun {
		return &run.report, err
	}
	if err := run.adoptCandidates(ctx, candidates); err != nil {
		return nil, err
	}
	isRetryable, err := run.describeRecords(ctx)
	if err == nil && !isRetryable && len(run.report.UnreachablePeers) == 0 {
		_, err = commitCommand[*protocol.Done](ctx, run, &protocol.FinishRecovery{Generation: run.report.Generation})
		run.report.IsFinished = err == nil
	}
	return &run.report, err
}

// recovery is the state of one RecoverGroup call.
type recovery struct {
	admin  *Admin
	report RecoveryReport
	// silentPeers are asked only once, so that each costs one timeout.
	silentPeers concurrentSet[protocol.PeerID]
}

// polledReplica is one peer's answer about the group.
type polledReplica struct {
	peer  protocol.PeerID
	state *protocol.ReplicaState
}

// discoverPeers pulls the directory from every peer, including those that it learns of on the way.
// One peer's directory may lack a recent joiner, whose copies the finished recovery would make obsolete.
func (r *recovery) discoverPeers(ctx context.Context) error {
	var askedPeers concurrentSet[protocol.PeerID]
	for {
		peers := slices.DeleteFunc(r.admin.listShuffledPeers(), func(peer Peer) bool { return askedPeers.hasElement(peer.ID) })
		if len(peers) == 0 {
			return nil
		}
		err := concurrency.VisitItems(ctx, peers, peerConcurrency, func(ctx context.Context, _ int, peer Peer) error {
			ctx, cancel := context.WithTimeout(ctx, r.admin.replyTimeout)
			defer cancel()
			askedPeers.addElement(peer.ID)
			if r.admin.session.Synchronize(ctx, peer.ID) != nil {
				r.silentPeers.addElement(peer.ID)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// establishGeneration finds the generation that an earlier run created, or else creates the next one.
func (r *recovery) establishGeneration(ctx context.Context) error {
	group := r.report.Group
	answers, err := r.pollReplicas(ctx)
	if err != nil {
		return err
	}
	status, err := callGroup[*protocol.GroupStatus](ctx, r.admin, group, &protocol.GetGroupStatus{})
	route := r.admin.getRoute(group)
	r.report.Generation = route.Position.GetGeneration()
	silentPeers := r.silentPeers.listSorted()
	switch liveCount := countLiveVoters(route, answers); {
	case err == nil && status.Recovering:
		r.report.IsResumed = true
		return nil
	case err == nil:
		return fmt.Errorf("%w: group %d has a majority and is not recovering", ErrGroupIsAlive, group)
	case protocol.GetCode(err) != protocol.CodeNoMajority || ctx.Err() != nil:
		return err
	case liveCount > route.CountVoters()/2:
		return fmt.Errorf("%w: %d of the %d voters of group %d are alive, so wait for their election, and check that they reach each other",
			ErrGroupIsAlive, liveCount, route.CountVoters(), group)
	case len(answers) <= len(silentPeers):
		// A minority may not know the newest generation, and a reused number would make that generation's copies obsolete.
		return protocol.NewError(protocol.CodeUnreachable,
			"%d of %d peers answered a poll about group %d, expected more than half, so reconnect the others or revoke those that are gone",
			len(answers), len(answers)+len(silentPeers), group)
	}
	slices.SortStableFunc(answers, compareFreshness)
	for _, answer := range answers {
		if answer.state.Replica != 0 {
			r.report.Survivors = append(r.report.Survivors, answer.peer)
		}
	}
	if r.report.Generation++; r.report.IsDryRun {
		return nil
	}
	founded, err := callPeer[*protocol.Route](ctx, r.admin, answers[0].peer, &protocol.RecoverGroup{Group: group, Generation: r.report.Generation})
	if err != nil {
		return fmt.Errorf("start generation %d on peer %s, which is safe to repeat: %w", r.report.Generation, answers[0].peer, err)
	}
	r.admin.mergeRoute(*founded)
	return nil
}

// pollReplicas asks every peer, because the known route may be older than the last one that the group committed.
// The answers are in the order of listShuffledPeers.
func (r *recovery) pollReplicas(ctx context.Context) ([]polledReplica, error) {
	peers := r.admin.listShuffledPeers()
	answers := make([]polledReplica, len(peers))
	err := concurrency.VisitItems(ctx, peers, peerConcurrency, func(ctx context.Context, index int, peer Peer) error {
		if r.silentPeers.hasElement(peer.ID) {
			return nil
		}
		state, err := callPeer[*protocol.ReplicaState](ctx, r.admin, peer.ID, &protocol.PollReplica{Group: r.report.Group})
		if err != nil {
			r.silentPeers.addElement(peer.ID)
			return nil
		}
		answers[index] = polledReplica{peer.ID, state}
		r.admin.mergeRoute(state.Route)
		return nil
	})
	return slices.DeleteFunc(answers, func(answer polledReplica) bool { return answer.state == nil }), err
}

func countLiveVoters(route protocol.Route, answers []polledReplica) (count int) {
	for _, answer := range answers {
		member, isMember := route.FindReplica(answer.state.Replica)
		count += countIf(isMember && !member.IsLearner && !answer.state.IsRetired)
	}
	return count
}

// compareFreshness orders the freshest replica first, and peers without one last.
func compareFreshness(left, right polledReplica) int {
	if left.state.Replica == 0 || right.state.Replica == 0 {
		return countIf(left.state.Replica == 0) - countIf(right.state.Replica == 0)
	}
	return cmp.Or(
		cmp.Compare(right.state.Route.Position.GetGeneration(), left.state.Route.Position.GetGeneration()),
		cmp.Compare(right.state.LastTerm, left.state.LastTerm),
		cmp.Compare(right.state.LastIndex, left.state.LastIndex))
}

// candidate is a copy that the rebuilt group could adopt.
type candidate struct {
	holder protocol.PeerID
	label  protocol.Label
}

// gatherCandidates returns each object's copies from earlier generations, the newest first.
func (r *recovery) gatherCandidates(ctx context.Context) (map[protocol.ObjectID][]candidate, error) {
	var mutex sync.Mutex
	candidates := map[protocol.ObjectID][]candidate{}
	query := protocol.ListCopies{Start: protocol.CopyCursor{Group: r.report.Group}, IsSingleGroup: true}
	if !r.report.IsDryRun {
		query.Fence = r.admin.getRoute(r.report.Group)
	}
	err := concurrency.VisitItems(ctx, r.admin.listShuffledPeers(), peerConcurrency, func(ctx context.Context, _ int, peer Peer) error {
		if r.silentPeers.hasElement(peer.ID) {
			return nil
		}
		for copies, err := range r.admin.listCopies(ctx, peer.ID, query) {
			if err != nil {
				r.silentPeers.addElement(peer.ID)
			}
			mutex.Lock()
			for _, listed := range copies {
				if label := listed.Label; listed.HasBytes && protocol.Position(label.Transfer).GetGeneration() < r.report.Generation {
					candidates[label.Object] = append(candidates[label.Object], candidate{peer.ID, label})
				}
			}
			mutex.Unlock()
		}
		return nil
	})
	for _, copies := range candidates {
		slices.SortFunc(copies, func(left, right candidate) int {
			return cmp.Or(cmp.Compare(right.label.Version, left.label.Version), cmp.Compare(right.label.Transfer, left.label.Transfer))
		})
	}
	r.report.FoundObjectCount, r.report.UnreachablePeers = len(candidates), r.silentPeers.listSorted()
	return candidates, err
}
