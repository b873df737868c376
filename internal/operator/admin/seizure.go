package admin

import (
	"context"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/recovery"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

// maxRecoveryRoundCount bounds the runs for a group whose recovery has met an election or another run.
const maxRecoveryRoundCount = 3

// RevokeSeizedPeers revokes the referenced peers at once, and returns their sorted IDs. If one reference is refused, it revokes nobody.
// It skips the peers that are revoked already, so that a repetition publishes no order and ends no salvage.
func (a *Admin) RevokeSeizedPeers(ctx context.Context, references []roster.PeerReference) ([]protocol.PeerID, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	if err := a.synchronizeWithSample(ctx); err != nil {
		return nil, err
	}
	revoked, references := a.splitRevokedReferences(references)
	ids, err := a.resolveRevokedReferences(ctx, references, true)
	if err == nil && len(ids) > 0 {
		if err = a.checkSeizedShare(ctx, ids); err == nil {
			_, err = a.RevokeIDs(ctx, RevokeOptions{Mode: RevokeForced}, ids...)
		}
	}
	return sortIDs(slices.Concat(revoked, ids)), err
}

// splitRevokedReferences returns the IDs of the references that denote only revoked peers, and the other references.
func (a *Admin) splitRevokedReferences(references []roster.PeerReference) (revoked []protocol.PeerID, others []roster.PeerReference) {
	idsByAddress := a.indexPeersByAddress()
	return readTable(a, func(table *directory.Table) []protocol.PeerID {
		for _, reference := range references {
			ids := []protocol.PeerID{reference.ID}
			if reference.Address != "" {
				ids = idsByAddress[reference.Address]
			}
			if len(ids) > 0 && !slices.ContainsFunc(ids, func(id protocol.PeerID) bool { return !table.Orders.IsRevoked(id) }) {
				revoked = append(revoked, ids...)
			} else {
				others = append(others, reference)
			}
		}
		return revoked
	}), others
}

// checkSeizedShare refuses a list of most peers if one of them runs, which is what the whole output of "custody peers" looks like.
func (a *Admin) checkSeizedShare(ctx context.Context, ids []protocol.PeerID) error {
	peerCount := len(a.listUnretiredPeers())
	if len(ids) <= peerCount/2 {
		return nil
	}
	statuses, err := a.collectPeerStatuses(ctx, ids)
	if err != nil || len(statuses) == 0 {
		return err
	}
	return protocol.NewError(protocol.CodeInvalid,
		"the list has %d of the %d peers, and %d of them are running, so nothing is revoked: check the list, or run 'custody revoke --force --peers FILE' first",
		len(ids), peerCount, len(statuses))
}

// GroupRecovery is the state of a group that had no majority, or an unfinished recovery.
type GroupRecovery struct {
	recovery.Result
	// DocumentCount is a lower bound until the group is rebuilt, because only its reachable copies are known.
	DocumentCount int64
	// NeededRebuild means that the group had no majority, and that nothing but the options kept it from being rebuilt.
	NeededRebuild bool
}

// RecoverLostGroups rebuilds each group without a majority, and resumes each unfinished recovery, as far as options permit.
// It leaves a group alone that its unreachable witnesses may still run or restore. It passes each plan to reportPlan before it changes those groups.
// The results are in ascending order, and omit the groups that need nothing.
func (a *Admin) RecoverLostGroups(ctx context.Context, options recovery.Options, reportPlan func([]GroupRecovery)) (results []GroupRecovery, err error) {
	options.AwaitsDecisiveWitnesses = true
	groups := a.GetArchive().ListGroupIDs()
	for roundCount := 1; len(groups) > 0; roundCount++ {
		round, err := a.runRecoveryRound(ctx, groups, options, reportPlan)
		if err != nil {
			return nil, err
		}
		groups = nil
		for _, group := range round {
			if group.Err != nil && protocol.GetCode(group.Err) != protocol.CodeUnreachable && roundCount < maxRecoveryRoundCount {
				groups = append(groups, group.Group)
			} else {
				results = append(results, group)
			}
		}
	}
	slices.SortFunc(results, func(left, right GroupRecovery) int { return int(left.Group) - int(right.Group) })
	return results, nil
}

func (a *Admin) runRecoveryRound(ctx context.Context, groups []protocol.GroupID, options recovery.Options, reportPlan func([]GroupRecovery)) (round []GroupRecovery, err error) {
	dryOptions := options
	dryOptions.IsDryRun = true
	plans, err := a.RecoverGroups(ctx, groups, dryOptions)
	if err != nil {
		return nil, err
	}
	var startedGroups []protocol.GroupID
	indexes := map[protocol.GroupID]int{}
	for _, plan := range plans {
		if plan.HasMajority {
			continue
		}
		group := GroupRecovery{DocumentCount: int64(plan.FoundObjectCount), NeededRebuild: plan.Err == nil && !plan.IsResumed}
		group.setResult(plan)
		if plan.Err == nil && (plan.IsResumed || options.AcceptsLostWrites) {
			startedGroups, indexes[plan.Group] = append(startedGroups, plan.Group), len(round)
		}
		round = append(round, group)
	}
	reportPlan(round)
	results, err := a.RecoverGroups(ctx, startedGroups, options)
	for _, result := range results {
		round[indexes[result.Group]].setResult(result)
	}
	return slices.DeleteFunc(round, func(group GroupRecovery) bool { return group.HasMajority }), err
}

func (g *GroupRecovery) setResult(result recovery.Result) {
	g.Result = result
	if result.RecordCounts != nil {
		g.DocumentCount = 0
		for _, count := range result.RecordCounts {
			g.DocumentCount += count
		}
	}
}
