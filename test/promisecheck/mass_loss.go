package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/internal/protocol"
)

const (
	staleClientCount = 4
	// electionDelay lets the superseded generation elect a leader.
	electionDelay = 4 * time.Second
	// staleClientNameCount is the number of names that clients with an old cache read and write after the return of the revoked peers.
	staleClientNameCount = 24
)

// massLossPhase revokes a majority of the bulk names' witnesses and a holder, rebuilds every lost group, and lets the revoked peers return.
// The loss happens without load, because docs/promises.md permits wrong answers for the last writes of a group whose holders are revoked.
type massLossPhase struct {
	*experiment
	random *rand.Rand
	loss   *massLoss

	revoked, absent []*testbed.Peer
	oldCachePath    string
	generations     map[client.GroupID]uint64 // The highest that a run has started.
}

// runMassLoss starts from a final state, in which rotation is paused and every obsolete copy is wiped.
func (e *experiment) runMassLoss(ctx context.Context, workers []*worker) error {
	p := &massLossPhase{experiment: e, random: e.newRandom(), loss: &e.history.MassLoss, oldCachePath: filepath.Join(e.directory, "old-cache")}
	p.loss.Start, p.loss.HasSurvivor, p.loss.PausesPeers = e.history.getNow(), p.random.IntN(2) == 0, p.random.IntN(2) == 0
	p.generations = map[client.GroupID]uint64{}
	p.loss.Group = workers[0].connection.GetGroup(e.names.bulk[0])
	idle, err := e.openClient(ctx)
	if err != nil {
		return err
	}
	defer idle.Close()
	// The idle connection keeps the superseded route in memory, and the command saves its contacts.
	e.newWorker(nil, idle, false).performOperation(ctx, operation{Kind: kindGet, Name: e.names.bulk[0]})
	e.newCachedDriver(p.oldCachePath)(ctx, &operation{Kind: kindStat, Name: e.names.bulk[0]}, nil)
	if err := p.stopPeers(ctx); err != nil {
		return err
	}
	stopLoad := e.startLoad(ctx, workers)
	defer stopLoad()
	if err := p.revokeAndRebuild(ctx); err != nil {
		return err
	}
	e.printProgress("%d peers are revoked, and groups %v are rebuilt", len(p.revoked), p.loss.RebuiltGroups)
	if err := p.returnRevokedPeers(ctx, idle); err != nil {
		return err
	}
	e.printProgress("the revoked peers have returned")
	if err := p.salvagePeers(ctx); err != nil {
		return err
	}
	p.loss.AcceptLossExitCode = p.recoverAllGroups(ctx, func(run massRecoveryRun) bool { return run.exitCode == 0 }, "--accept-loss").exitCode
	return e.finishPhase(ctx, "mass loss", p.loss.Start, stopLoad)
}

// stopPeers stops the peers to be revoked, and up to a third of the others, which are only absent.
func (p *massLossPhase) stopPeers(ctx context.Context) error {
	witnesses, err := p.findWitnesses(ctx, p.loss.Group)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(p.listRunningPeers(), func(peer *testbed.Peer) bool { return slices.Contains(witnesses, peer) })
	p.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if p.loss.HasSurvivor {
		witnesses = witnesses[:len(witnesses)/2+1]
	}
	p.revoked, p.absent = slices.Concat(witnesses, others[:1]), others[1:1+len(others)/3]
	for _, peer := range p.revoked {
		p.loss.RevokedPeers = append(p.loss.RevokedPeers, peer.ID)
	}
	p.newScriptedFault(p.absent...).killTargets()
	if p.loss.PausesPeers {
		return sendSignal(p.revoked, testbed.PauseSignal)
	}
	p.newScriptedFault(p.revoked...).killTargets()
	return nil
}

func (p *massLossPhase) revokeAndRebuild(ctx context.Context) error {
	arguments := []string{"revoke", "--force", "--reply-timeout", "2s"}
	for _, peer := range p.revoked {
		arguments = append(arguments, peer.ID.String())
	}
	if err := p.runCommand(ctx, nil, arguments...).getFailure(); err != nil {
		return fmt.Errorf("custody %q: %w", arguments, err)
	}
	p.loss.Closed.Start = p.history.getNow()
	p.recoverAllGroups(ctx, func(massRecoveryRun) bool { return slices.Contains(p.loss.RebuiltGroups, p.loss.Group) })
	p.loss.Closed.End, p.loss.IsRebuiltDuringAbsence = p.history.getNow(), slices.Contains(p.loss.RebuiltGroups, p.loss.Group)
	if err := p.newScriptedFault(p.absent...).startTargets(ctx); err != nil {
		return err
	}
	gracePeriod := interval{p.loss.Closed.End, p.history.getNow() + rotationGracePeriod}
	isExpected := func(run massRecoveryRun) bool {
		return run.isEveryGroupOpen(p.history.findWrittenGroups(gracePeriod, p.generations))
	}
	if run := p.recoverAllGroups(ctx, isExpected); !isExpected(run) {
		return fmt.Errorf("%w: a group is closed %s after the return of the absent peers: %+v", errViolation, rotationGracePeriod, run)
	}
	return nil
}

// massRecoveryRun is the result of "custody recover-group --all --json".
type massRecoveryRun struct {
	exitCode int
	Groups   []groupRecovery
}

type groupRecovery struct {
	Group         client.GroupID
	Generation    uint64
	IsOpen        bool `json:"is_open"`
	State, Reason string
}

// isEveryGroupOpen accepts a group that the run did not rebuild if it is in writtenGroups. A run polls each group
// at its start, possibly before an election, and may then work on other groups for the whole grace period.
func (r massRecoveryRun) isEveryGroupOpen(writtenGroups map[client.GroupID]bool) bool {
	isClosed := func(group groupRecovery) bool {
		return !group.IsOpen && (group.Generation > 0 || !writtenGroups[group.Group])
	}
	return r.exitCode == 0 || len(r.Groups) > 0 && !slices.ContainsFunc(r.Groups, isClosed)
}

// findWrittenGroups returns the groups that acknowledged a put which began and ended within period, in their entry of generations or a later one.
func (r *record) findWrittenGroups(period interval, generations map[client.GroupID]uint64) map[client.GroupID]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	groups := map[client.GroupID]bool{}
	for _, call := range r.Operations {
		isNewest := uint64(protocol.Position(call.Version).GetGeneration()) >= generations[call.Group]
		if call.Kind == kindPut && call.Outcome == outcomeOK && period.containsInterval(call.interval) && isNewest {
			groups[call.Group] = true
		}
	}
	return groups
}

// recoverAllGroups repeats the command until a run satisfies isExpected or the grace period ends, and returns the last run.
func (p *massLossPhase) recoverAllGroups(ctx context.Context, isExpected func(massRecoveryRun) bool, flags ...string) massRecoveryRun {
	for deadline := time.Now().Add(rotationGracePeriod); ; sleepFor(ctx, listingPause) {
		result := p.runCommand(ctx, nil, append([]string{"recover-group", "--all", "--accept-lost-writes", "--reply-timeout", "2s"}, flags...)...)
		run := massRecoveryRun{exitCode: result.exitCode}
		_ = json.Unmarshal(result.stdout, &run) // A run that fails early has no report.
		for _, group := range run.Groups {
			// The report of a blocked group has the generation that it would get.
			if group.Generation > 0 && group.State != "blocked" {
				p.generations[group.Group] = max(p.generations[group.Group], group.Generation)
			}
		}
		p.loss.RebuiltGroups = slices.Sorted(maps.Keys(p.generations))
		if isExpected(run) || time.Now().After(deadline) || ctx.Err() != nil {
			return run
		}
	}
}

// newCachedDriver runs the executable with a writer's profile, and with cachePath as the user's cache directory.
func (e *experiment) newCachedDriver(cachePath string) driver {
	return newCommandDriver(commandRunner{e.binary, e.archive.GetClientProfilePath(), []string{"XDG_CACHE_HOME=" + cachePath}}, cachePath+".output")
}

// returnRevokedPeers overwrites some names, so that the superseded generation has stale records, and lets the revoked peers run.
// Clients whose cache is old or empty at each operation then read and write those names.
func (p *massLossPhase) returnRevokedPeers(ctx context.Context, idle *client.Client) (err error) {
	names := p.names.bulk[:staleClientNameCount]
	if err := storeDocuments(ctx, p.sweepWorkers, names, nil); err != nil {
		return err
	}
	// Without the partition the revoked peers learn of their revocation before any client can ask them.
	p.archive.Partition(p.revoked...)
	defer p.archive.Heal()
	if p.loss.PausesPeers {
		err = sendSignal(p.revoked, testbed.ResumeSignal)
	} else {
		err = p.newScriptedFault(p.revoked...).startTargets(ctx)
	}
	if err != nil {
		return err
	}
	sleepFor(ctx, electionDelay)
	var staleWorkers []*worker
	for range staleClientCount {
		staleWorkers = append(staleWorkers, p.newWorker(p.newRandom(), idle, false))
	}
	return visitNames(staleWorkers, names, func(w *worker, name string) error {
		for _, kind := range []operationKind{kindGet, kindPut, kindStat} {
			if err := p.resetCache(w, slices.Index(staleWorkers, w)); err != nil {
				return err
			}
			appendTo(p.history, &p.loss.StaleClientOutcomes, w.performOperation(ctx, operation{Kind: kind, Name: name}).Outcome)
		}
		return nil
	})
}

// resetCache leaves worker 0 on the idle connection, gives worker 1 an empty cache, and the others a copy of the old one.
func (p *massLossPhase) resetCache(w *worker, index int) error {
	if index == 0 {
		return nil
	}
	path := fmt.Sprint(p.oldCachePath, "-", index)
	w.drive = p.newCachedDriver(path)
	if index == 1 {
		return os.RemoveAll(path)
	}
	return replaceTree(p.oldCachePath, path)
}

// salvagePeers rescues the copies of each revoked peer, whose volunteer then waits for an empty disk and switches off.
func (p *massLossPhase) salvagePeers(ctx context.Context) error {
	faults := map[*testbed.Peer]*fault{}
	for _, peer := range p.revoked {
		faults[peer] = p.newScriptedFault(peer)
	}
	return visitPeers(p.revoked, func(peer *testbed.Peer) error {
		if err := p.runCommand(ctx, nil, "salvage", peer.ID.String(), "--timeout", rotationGracePeriod.String()).getFailure(); err != nil {
			appendTo(p.history, &p.loss.SalvageFailures, fmt.Sprintf("salvage of peer %s (%s): %v", peer.ID, peer.LogPath, err))
		}
		p.expectRunning(peer)
		p.retiredPeers.Store(peer, true)
		return faults[peer].evacuateTargets(ctx, "danger", "--wait", "--data-dir", peer.DataDirectory)
	})
}

// checkMassRecovery requires that absent peers delay the opening of a rebuilt group, but not its new generation.
func checkMassRecovery(history *record) []string {
	var violations violationList
	loss := history.MassLoss
	violations.addIf(!loss.IsRebuiltDuringAbsence, "%s recover-group --all did not rebuild group %d", loss.Closed.formatBounds(), loss.Group)
	violations.addIf(loss.AcceptLossExitCode != 0, "recover-group --all --accept-loss exited with %d, expected 0", loss.AcceptLossExitCode)
	for _, call := range history.Operations {
		if call.Group == loss.Group && loss.Closed.containsInterval(call.interval) && call.Outcome != outcomeRefused && call.Outcome != outcomeUnknown {
			violations.addIf(true, "%s; absent peers had not been asked", call.describeCall())
		}
	}
	return violations
}
