package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// statusConcurrency lets every group of a default archive wait for its timeout at the same time.
const statusConcurrency = 1024

// pollPeers asks every peer, because a known route may be older than the last one that its group committed.
func (r *Run) pollPeers(done func()) {
	request := &protocol.PollGroups{}
	for _, g := range r.groups {
		request.Groups = append(request.Groups, g.Group)
	}
	// The concurrent replies can congest the caller's downlink until connections break, so each failed poll is repeated after them.
	r.sendPolls(r.listResponsivePeers(), request, func(failed []protocol.PeerID) {
		r.sendPolls(failed, request, func([]protocol.PeerID) { visitItems(r.groups, groupConcurrency, r.confirmPoll, done) })
	})
}

func (r *Run) sendPolls(peers []protocol.PeerID, request *protocol.PollGroups, done func(failed []protocol.PeerID)) {
	var failed []protocol.PeerID
	r.visitPeers(peers, func(peer protocol.PeerID, done func(error)) {
		callPeer(r, peer, request, func(states *protocol.GroupStates, err error) {
			if err == nil {
				delete(r.unresponsivePeers, peer)
				r.recordStates(peer, states)
			} else {
				failed = append(failed, peer)
			}
			done(err)
		})
	}, func() { done(failed) })
}

// confirmPoll asks the members of the newest route again, until it is a route that was known before they were asked.
// An earlier answer may precede the replica of a witness that was recruited during the poll.
func (r *Run) confirmPoll(g *groupRun, done func()) {
	g.poll.route = r.config.Table.Routes.GetGroupConfig(g.Group)
	if g.poll.checkMajorityIsLost() != nil {
		done()
		return
	}
	r.pollMembers(g, g.poll.route.Members, func(member protocol.Member, state *protocol.ReplicaState) {
		g.poll.sources = slices.DeleteFunc(g.poll.sources, func(found sourceReplica) bool { return found.peer == member.Peer })
		if state.Replica != 0 {
			g.poll.sources = append(g.poll.sources, sourceReplica{member.Peer, *state})
		}
		r.config.Table.Routes.MergeGroupConfig(state.Route)
	}, func() {
		if r.config.Table.Routes.GetGroupConfig(g.Group).Position == g.poll.route.Position {
			done()
		} else {
			r.confirmPoll(g, done)
		}
	})
}

// pollMembers calls visit with the state of each member that answers and is not retired, and then runs done.
func (r *Run) pollMembers(g *groupRun, members []protocol.Member, visit func(protocol.Member, *protocol.ReplicaState), done func()) {
	visitItems(members, len(members), func(member protocol.Member, done func()) {
		if r.unresponsivePeers[member.Peer] || r.config.Table.Peers.IsRetired(member.Peer) {
			done()
			return
		}
		callPeer(r, member.Peer, &protocol.PollReplica{Group: g.Group}, func(state *protocol.ReplicaState, err error) {
			if err == nil {
				visit(member, state)
			} else {
				r.unresponsivePeers[member.Peer] = true
			}
			done()
		})
	}, done)
}

func (r *Run) recordStates(peer protocol.PeerID, states *protocol.GroupStates) {
	r.polledPeers[peer], r.supportedFormats[peer] = true, states.SupportedFormat
	for _, state := range states.Replicas {
		if g := r.groupsByID[state.Route.Group]; g != nil {
			g.poll.sources = append(g.poll.sources, sourceReplica{peer, state})
			r.config.Table.Routes.MergeGroupConfig(state.Route)
		}
	}
	for _, claim := range states.Claims {
		if g := r.groupsByID[claim.Group]; g != nil && !slices.Contains(g.poll.claims, claim) {
			g.poll.claims = append(g.poll.claims, claim)
		}
	}
}

// planGenerations finds the generation that an earlier run created for each group, or else plans the next one.
func (r *Run) planGenerations(done func()) {
	peerCount, responsive := len(r.listUnretiredPeers()), r.listResponsivePeers()
	substitutes := slices.DeleteFunc(slices.Clone(responsive), func(peer protocol.PeerID) bool { return !r.config.Table.Peers.IsEligible(peer) })
	if len(substitutes) == 0 {
		substitutes = responsive
	}
	visitItems(r.groups, statusConcurrency, func(g *groupRun, done func()) {
		routing.Call(r.config.Router, g.Group, &protocol.GetGroupStatus{}, r.config.ReplyTimeout, func(status *protocol.GroupStatus, err error) {
			switch livingMajority := g.poll.checkMajorityIsLost(); {
			case err == nil:
				g.Err = r.resumeGeneration(g, status)
			case protocol.GetCode(err) != protocol.CodeNoMajority:
				g.Err = err
			case livingMajority != nil:
				g.Err = livingMajority
			case r.mayHaveSlowMajority(g):
				g.Err = protocol.NewError(protocol.CodeNoMajority,
					"a majority of the voters of group %d may be alive, because some answered a ping but not the poll: repeat the command with a longer --reply-timeout", g.Group)
			case len(responsive) <= peerCount/2:
				g.Err = protocol.NewError(protocol.CodeUnreachable,
					"%d of %d peers answered a poll about group %d, expected more than half, so reconnect the others or revoke those that are gone",
					len(responsive), peerCount, g.Group)
				r.findUnreachableWitnesses(g)
			default:
				g.Err = r.planGeneration(g, substitutes[r.config.Reactor.Random.IntN(len(substitutes))])
			}
			done()
		})
	}, done)
}

// mayHaveSlowMajority reports whether the voters that have answered a ping, but not the poll, would complete a majority.
// The replies to the poll are large, so their timeout may be due to the caller's own link.
func (r *Run) mayHaveSlowMajority(g *groupRun) bool {
	slowCount := len(g.poll.listVoters(func(voter protocol.Member) bool {
		return !g.poll.isAlive(voter) && r.pingedPeers[voter.Peer] && !r.polledPeers[voter.Peer] && !r.config.Table.Peers.IsRetired(voter.Peer)
	}))
	return slowCount > 0 && g.poll.isMajority(len(g.poll.listVoters(g.poll.isAlive))+slowCount)
}

func (r *Run) resumeGeneration(g *groupRun, status *protocol.GroupStatus) error {
	g.isHealthy, g.acceptsCopies = !status.Recovering && status.NamelessCount == 0 && status.Parity.AwaitingConsentCount == 0, status.Recovering || status.KeepsVersions
	if !g.acceptsCopies && g.checkNeedsRecovery() != nil {
		return g.checkNeedsRecovery()
	}
	g.route = r.config.Table.Routes.GetGroupConfig(g.Group)
	g.Generation, g.IsResumed = g.route.Position.GetGeneration(), true
	// Of a finished recovery only the quarantined versions remain, and the names whose headers a rescue may have made readable.
	g.IsOpen, g.IsFinished, g.ConfirmsAbsence = !status.Recovering, !status.Recovering, !status.Recovering
	return nil
}

// checkNeedsRecovery returns an error that matches ErrGroupIsAlive if the run has found nothing to do.
func (g *groupRun) checkNeedsRecovery() error {
	g.HasMajority = g.isHealthy
	if g.HasMajority {
		return fmt.Errorf("%w: group %d has a majority and is not recovering", ErrGroupIsAlive, g.Group)
	}
	return nil
}

// planGeneration makes substitute the bootstrap member if no replica has survived.
func (r *Run) planGeneration(g *groupRun, substitute protocol.PeerID) error {
	randomClaimant := protocol.ReplicaID(r.config.Reactor.Random.Uint64() | 1)
	g.plan = g.poll.planGeneration(sourceReplica{substitute, protocol.ReplicaState{Replica: randomClaimant}})
	g.Generation = g.plan.claim.Generation
	for _, found := range g.poll.sources {
		g.Survivors = append(g.Survivors, found.peer)
	}
	r.findUnreachableWitnesses(g)
	g.LostWitnesses = append(g.LostWitnesses, g.poll.listVoters(func(voter protocol.Member) bool {
		return !g.poll.isAlive(voter) && !slices.Contains(g.UnreachableWitnesses, voter.Peer) && !g.poll.isUntrusted(voter)
	})...)
	if err := cmp.Or(r.checkWaitingVoters(g), r.checkDecisiveWitnesses(g)); err != nil || r.options.IsDryRun {
		return err
	}
	if supported := r.supportedFormats[g.plan.bootstrapMember]; supported < g.plan.format {
		return protocol.NewError(protocol.CodeIneligible, "peer %s would start the next generation of group %d, but supports only format version %d, and a survivor has %d: upgrade it",
			g.plan.bootstrapMember, g.Group, supported, g.plan.format)
	}
	return cmp.Or(r.awaitUnreachableWitnesses(g), r.checkLostWritesAreAccepted(g))
}

// checkDecisiveWitnesses applies Options.AwaitsDecisiveWitnesses. An unreachable majority may still serve the group in a split.
// Without any ledger, a generation that opens would lose the member keys, and so every document that only parity has.
func (r *Run) checkDecisiveWitnesses(g *groupRun) error {
	unreachable := g.poll.listVoters(func(voter protocol.Member) bool { return slices.Contains(g.UnreachableWitnesses, voter.Peer) })
	if !r.options.AwaitsDecisiveWitnesses || len(unreachable) == 0 || len(g.poll.sources) > 0 && !g.poll.isMajority(len(unreachable)) {
		return nil
	}
	return protocol.NewError(protocol.CodeUnreachable,
		"the unreachable witnesses %v of group %d are its majority, or have its only ledger: have them switched on, or revoke those that are gone for good", unreachable, g.Group)
}

// checkLostWritesAreAccepted refuses to guess. The source replicas are the same whether the lost voters acknowledged further writes or were idle.
// A generation is planned only if no majority is alive. A voter that is away counts as lost, because no later step would notice its revocation.
func (r *Run) checkLostWritesAreAccepted(g *groupRun) error {
	if r.options.AcceptsLostWrites {
		return nil
	}
	missing := g.poll.listVoters(func(voter protocol.Member) bool { return !g.poll.isAlive(voter) })
	return fmt.Errorf("%w: %d of the %d voters of group %d are revoked, did not answer, cannot rule out an old disk, or have lost their log or a part of it: %v",
		ErrWritesMayBeLost, len(missing), g.poll.route.CountVoters(), g.Group, missing)
}

func (r *Run) awaitUnreachableWitnesses(g *groupRun) error {
	if len(g.UnreachableWitnesses) == 0 || r.options.AcceptsStale {
		return nil
	}
	// The voters that are not revoked may form a majority elsewhere, unless they are too few.
	if unrevoked := g.poll.listVoters(func(voter protocol.Member) bool { return !r.config.Table.Orders.IsRevoked(voter.Peer) }); !g.poll.isMajority(len(unrevoked)) {
		for _, member := range g.poll.route.Members {
			if slices.Contains(g.UnreachableWitnesses, member.Peer) && !slices.Contains(g.Survivors, member.Peer) {
				g.plan.awaitedWitnesses = append(g.plan.awaitedWitnesses, protocol.Member{Peer: member.Peer, Replica: member.Replica})
			}
		}
		return nil
	}
	return protocol.NewError(protocol.CodeUnreachable,
		"witnesses %v of group %d did not answer, so wait for each, or if it is gone for good run 'custody revoke ID --force'", g.UnreachableWitnesses, g.Group)
}

func (r *Run) findUnreachableWitnesses(g *groupRun) {
	for _, member := range g.poll.route.Members {
		if r.unresponsivePeers[member.Peer] && !r.config.Table.Peers.IsRetired(member.Peer) {
			g.UnreachableWitnesses = append(g.UnreachableWitnesses, member.Peer)
		}
	}
}

// claimGenerations requires the grants of more than half of all peers, so that no two claimants get one generation.
func (r *Run) claimGenerations(done func()) {
	groups, request := r.selectGroups((*groupRun).isPlanned), &protocol.ClaimGenerations{}
	if len(groups) == 0 {
		done()
		return
	}
	for _, g := range groups {
		request.Claims = append(request.Claims, g.plan.claim)
	}
	grantCounts, requiredCount := make([]int, len(groups)), len(r.listUnretiredPeers())/2+1
	r.visitPeers(r.listResponsivePeers(), func(peer protocol.PeerID, done func(error)) {
		callPeer(r, peer, request, func(grants *protocol.ClaimGrants, err error) {
			if err == nil && !grants.HasLostClaims && len(grants.Codes) == len(groups) {
				for index, code := range grants.Codes {
					if code == protocol.CodeOK {
						grantCounts[index]++
					}
				}
			}
			if protocol.GetCode(err) != protocol.CodeUnreachable {
				err = nil // A peer that cannot grant a claim can still list its copies.
			}
			done(err)
		})
	}, func() {
		for index, g := range groups {
			if grantCounts[index] < requiredCount {
				g.Err = protocol.NewError(protocol.CodeSuperseded,
					"%d peers granted generation %d of group %d, expected at least %d: another recovery is running, or the others cannot write; "+
						"the command is safe to repeat", grantCounts[index], g.Generation, g.Group, requiredCount)
			}
		}
		done()
	})
}

func (r *Run) bootstrapGenerations(done func()) {
	visitItems(r.selectGroups((*groupRun).isPlanned), groupConcurrency, func(g *groupRun, done func()) {
		request := &protocol.RecoverGroup{
			Group: g.Group, Generation: g.Generation, AwaitedWitnesses: g.plan.awaitedWitnesses, MayBeForked: g.poll.mayBeForked(),
			AcceptsLostWrites: r.options.AcceptsLostWrites, Format: g.plan.format, Collections: r.config.Table.Orders.GetCollections(),
		}
		callPeer(r, g.plan.bootstrapMember, request, func(route *protocol.GroupConfig, err error) {
			if err != nil {
				g.Err = fmt.Errorf("start generation %d on peer %s, which is safe to repeat: %w", g.Generation, g.plan.bootstrapMember, err)
			} else {
				g.route = *route
				r.config.Table.Routes.MergeGroupConfig(g.route)
			}
			done()
		})
	}, done)
}
