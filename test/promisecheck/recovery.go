package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/internal/storage/datadir"
)

const (
	concurrentRecoveryCount = 3
	// minClosedRoundCount is the number of times that the concurrent runs start while a holder is absent.
	minClosedRoundCount = 3
	// maxInterruptionDelay is about the duration of a run that waits for no peer.
	maxInterruptionDelay = 500 * time.Millisecond
	// survivorLag is how long the group works under load without the survivor.
	survivorLag = 2 * time.Second
)

// recoveryPhase destroys the majority of the group of the bulk names, and rebuilds it under load.
// The history must stay linearizable, except as isExplainedByLostWrites describes.
type recoveryPhase struct {
	*experiment
	random *rand.Rand
	loss   *groupLoss

	survivor     *testbed.Peer // A witness that misses the group's last writes.
	formerHolder *testbed.Peer // It misses the overwrites of its objects.
	absentHolder *testbed.Peer // It has some of the new versions.
}

// runRecovery starts from a final state, in which rotation is paused and every obsolete copy is wiped.
func (e *experiment) runRecovery(ctx context.Context, workers []*worker, hangTimer *time.Timer) error {
	phase := &recoveryPhase{experiment: e, random: e.newRandom(), loss: &e.history.Loss}
	phase.loss.Group, phase.loss.HasSurvivor = workers[0].connection.GetGroup(e.names.bulk[0]), phase.random.IntN(3) > 0
	start := e.history.getNow()
	if err := phase.cutOffMajority(ctx); err != nil {
		return err
	}
	if err := phase.prepareSupersededCopies(ctx); err != nil {
		return err
	}
	hangTimer.Reset(e.getHangTimeout())
	if err := phase.destroyMajority(ctx, workers); err != nil {
		return err
	}
	e.printProgress("group %d has lost its majority", phase.loss.Group)
	stopLoad := e.startLoad(ctx, workers)
	defer stopLoad()
	if err := phase.rebuildGroups(ctx); err != nil {
		return err
	}
	appendTo(e.history, &e.history.Faults, injectedFault{interval: interval{start, e.history.getNow()}, Kind: "lose group", IsWidespread: true})
	e.printProgress("the runs of recover-group have ended")
	return e.collectFinalState(ctx, stopLoad, phase.loss.Closed.Start, slices.Sorted(maps.Keys(findRebuiltGroups(e.history))))
}

// cutOffMajority tries to rebuild the group while its majority is only unreachable.
func (p *recoveryPhase) cutOffMajority(ctx context.Context) error {
	witnesses, err := p.findWitnesses(ctx, p.loss.Group)
	if err != nil {
		return err
	}
	p.archive.CutOff(witnesses[:len(witnesses)/2+1]...)
	defer p.archive.Heal()
	// The remaining steps need an open group.
	if run := p.recoverGroup(ctx, p.loss.Group); run.Generation > 0 {
		return fmt.Errorf("%w: the majority was only cut off: %s", errViolation, run.describeRun())
	}
	return nil
}

// prepareSupersededCopies stops two holders, one with the previous and one with the newest version of some objects.
func (p *recoveryPhase) prepareSupersededCopies(ctx context.Context) error {
	// Without a survivor, an object that has no copy would be "not found".
	lostNames := slices.Collect(maps.Keys(findLostNames(p.history, p.history.FinalStates[0])))
	if err := errors.Join(storeDocuments(ctx, p.sweepWorkers, lostNames, nil), p.revokeUnusedID(ctx)); err != nil {
		return err
	}
	witnesses, err := p.findWitnesses(ctx, p.loss.Group)
	if err != nil {
		return err
	}
	p.survivor = pickElement(p.random, witnesses)
	p.survivor.Kill()
	var names []string
	if p.formerHolder, names, err = p.killBusiestHolder(ctx, p.names.bulk, witnesses); err != nil {
		return err
	}
	if err := storeDocuments(ctx, p.sweepWorkers, names, nil); err != nil {
		return err
	}
	p.absentHolder, names, err = p.killBusiestHolder(ctx, names, witnesses)
	p.loss.SupersededCount = len(names)
	return err
}

// killBusiestHolder kills the peer, other than a witness, that holds most of names, and returns those that it holds.
func (p *recoveryPhase) killBusiestHolder(ctx context.Context, names []string, witnesses []*testbed.Peer) (busiest *testbed.Peer, heldNames []string, err error) {
	err = testbed.WaitUntil(ctx, func() error {
		namesByHolder, isIncluded := map[client.PeerID][]string{}, collectSet(names)
		for found, err := range p.sweepWorkers[0].connection.ListGroup(ctx, p.loss.Group, client.ListOptions{Prefix: bulkPrefix, RecordsOnly: true}) {
			if err != nil {
				return err
			}
			if isIncluded[found.Name] {
				namesByHolder[found.Holder] = append(namesByHolder[found.Holder], found.Name)
			}
		}
		for _, peer := range p.archive.GetPeers() {
			if len(namesByHolder[peer.ID]) > len(heldNames) && !slices.Contains(witnesses, peer) {
				busiest, heldNames = peer, namesByHolder[peer.ID]
			}
		}
		if busiest == nil {
			return fmt.Errorf("no peer outside group %d holds one of %d names", p.loss.Group, len(names))
		}
		busiest.Kill()
		return nil
	})
	return busiest, heldNames, err
}

// destroyMajority erases the witness logs under load, and keeps the copies. Other groups of those peers may lose their majority too.
func (p *recoveryPhase) destroyMajority(ctx context.Context, workers []*worker) error {
	if err := p.setRotation(ctx, "on"); err != nil {
		return err
	}
	var steps []func(context.Context)
	for _, assigned := range workers {
		steps = append(steps, p.newLastWriteStep(assigned.connection))
	}
	p.loss.LastWrites.Start = p.history.getNow()
	stopLoad := repeatSteps(ctx, steps...)
	defer func() {
		stopLoad()
		p.loss.LastWrites.End = p.history.getNow()
	}()
	sleepFor(ctx, survivorLag)
	destroyed, err := p.findWitnesses(ctx, p.loss.Group)
	if err != nil {
		return err
	}
	stopped := []*testbed.Peer{p.survivor, p.formerHolder}
	destroyed = slices.DeleteFunc(destroyed, func(peer *testbed.Peer) bool { return !peer.IsRunning() })
	if stopped = append(stopped, destroyed...); !p.loss.HasSurvivor {
		destroyed = append(destroyed, p.survivor)
	}
	err = visitPeers(destroyed, func(peer *testbed.Peer) error {
		peer.Kill()
		return removeStoredData(peer, (*datadir.Directory).GetWitnessPath)
	})
	p.loss.Closed.Start = p.history.getNow()
	return errors.Join(err, visitPeers(stopped, func(peer *testbed.Peer) error { return peer.Start(ctx) }))
}

// newLastWriteStep returns the load in a group's last moments: puts and deletes, of which half have a precondition.
func (p *recoveryPhase) newLastWriteStep(connection *client.Client) func(context.Context) {
	w := p.newWorker(p.newRandom(), connection, false)
	return func(ctx context.Context) {
		name := pickElement(w.random, pickElement(w.random, [][]string{w.names.cold, w.names.bulk}))
		call := operation{Kind: pickElement(w.random, []operationKind{kindPut, kindPut, kindPut, kindDelete}), Name: name}
		if w.random.IntN(2) == 0 {
			if w.random.IntN(2) == 0 { // Otherwise the precondition is usually false.
				w.performOperation(ctx, operation{Kind: kindStat, Name: name})
			}
			if version := w.cache[name].Version; call.Kind == kindPut || version != 0 {
				call.IfVersion = &version
			}
		}
		w.performOperation(ctx, call)
		sleepFor(ctx, meanRequestPause)
	}
}

// replaceUnrecoveredDocuments reads each name of the last writes, and stores those again that a lost delete has left
// with a record and no copy. Any other refusal remains, and fails the final state.
func (p *recoveryPhase) replaceUnrecoveredDocuments(ctx context.Context) error {
	isDeleted := map[string]bool{}
	p.history.mutex.Lock()
	for _, call := range p.history.Operations {
		if call.isWrite() && p.loss.LastWrites.containsInterval(call.interval) {
			isDeleted[call.Name] = isDeleted[call.Name] || call.Kind == kindDelete && call.mayHaveApplied()
		}
	}
	p.history.mutex.Unlock()
	return visitNames(p.sweepWorkers, slices.Sorted(maps.Keys(isDeleted)), func(w *worker, name string) error {
		read := w.performOperation(ctx, operation{Kind: kindGet, Name: name})
		isUnanswered := func() bool { return read.Outcome == outcomeRefused && read.Code != client.CodeUnrecovered.String() }
		for deadline := time.Now().Add(rotationGracePeriod); isUnanswered() && time.Now().Before(deadline) && ctx.Err() == nil; {
			sleepFor(ctx, probePause)
			read = w.performOperation(ctx, operation{Kind: kindGet, Name: name})
		}
		if !isDeleted[name] || read.Code != client.CodeUnrecovered.String() {
			return nil
		}
		appendTo(p.history, &p.loss.UnrecoveredNames, name)
		return storeDocuments(ctx, []*worker{w}, []string{name}, nil)
	})
}

// rebuildGroups starts the new generation without the absent holder, and finishes it after that holder's return.
func (p *recoveryPhase) rebuildGroups(ctx context.Context) error {
	deadline := time.Now().Add(rotationGracePeriod)
	for round, isFounded := 0, false; (round < minClosedRoundCount || !isFounded) && time.Now().Before(deadline); round++ {
		restarted, delay := pickElement(p.random, p.listRunningPeers()), p.drawInterruptionDelay()
		restartErrors := make(chan error, 1)
		go func() {
			sleepFor(ctx, delay)
			restartErrors <- restarted.Restart(ctx)
		}()
		runs := p.runConcurrentRecoveries(ctx, p.loss.Group)
		if err := <-restartErrors; err != nil {
			return err
		}
		isFounded = isFounded || slices.ContainsFunc(runs, func(run recoveryRun) bool { return run.Generation > 0 })
	}
	p.loss.Closed.End = p.history.getNow()
	if err := p.absentHolder.Start(ctx); err != nil {
		return err
	}
	deadline = time.Now().Add(rotationGracePeriod)
	for isFinished := false; !isFinished && time.Now().Before(deadline) && ctx.Err() == nil; {
		isFinished = slices.ContainsFunc(p.runConcurrentRecoveries(ctx, p.loss.Group), recoveryRun.isFinal)
	}
	for group := range client.GroupID(p.peerCount / peersPerGroup) {
		for !p.recoverGroup(ctx, group).isFinal() && time.Now().Before(deadline) && ctx.Err() == nil {
			sleepFor(ctx, listingPause)
		}
	}
	return p.replaceUnrecoveredDocuments(ctx)
}

func (p *recoveryPhase) drawInterruptionDelay() time.Duration {
	return time.Duration(p.random.Int64N(int64(maxInterruptionDelay)))
}

// runConcurrentRecoveries starts several runs at once, and kills the first after a random delay.
func (p *recoveryPhase) runConcurrentRecoveries(ctx context.Context, group client.GroupID) []recoveryRun {
	interrupted, cancel := context.WithTimeout(ctx, p.drawInterruptionDelay())
	defer cancel()
	runs := make([]recoveryRun, concurrentRecoveryCount)
	var tasks sync.WaitGroup
	tasks.Go(func() { runs[0] = p.recoverGroup(interrupted, group) })
	for index := 1; index < len(runs); index++ {
		tasks.Go(func() { runs[index] = p.recoverGroup(ctx, group) })
	}
	tasks.Wait()
	return runs
}

// startNeedlessRecoveries tries to rebuild the groups that the random faults disturb most, until period ends.
func (e *experiment) startNeedlessRecoveries(period context.Context, groups []client.GroupID) (stop func()) {
	random := e.newRandom()
	return repeatSteps(period, func(ctx context.Context) {
		e.recoverGroup(ctx, pickElement(random, groups))
		sleepFor(ctx, listingPause)
	})
}

func (e *experiment) recoverGroup(ctx context.Context, group client.GroupID) recoveryRun {
	run := recoveryRun{Group: group, interval: interval{Start: e.history.getNow()}}
	result := e.runCommand(ctx, nil, "recover-group", fmt.Sprint(group), "--accept-lost-writes", "--reply-timeout", "1s")
	run.End, run.ExitCode, run.IsInterrupted = e.history.getNow(), result.exitCode, result.exitCode == -1 && ctx.Err() != nil
	result.decodeReport(&run)
	appendTo(e.history, &e.history.RecoveryRuns, run)
	return run
}

// isFinal reports whether the group needs no further run.
// The checker never consents to --accept-decoded: its only records without a copy are those of lost deletes, which must not return (E3).
func (r recoveryRun) isFinal() bool {
	awaitsConsent := r.ExitCode == 4 && r.IsOpen && r.IsFinished && r.DecodableCount > 0
	return r.ExitCode == 0 || r.Error.Code == "group_is_alive" || awaitsConsent
}

func (r recoveryRun) describeRun() string {
	return fmt.Sprintf("%s recover-group %d exited with %d, generation %d, open: %t %s", r.formatBounds(), r.Group, r.ExitCode, r.Generation, r.IsOpen, r.Error.Message)
}

func findRebuiltGroups(history *record) map[client.GroupID]bool {
	groups := map[client.GroupID]bool{}
	for _, run := range history.RecoveryRuns {
		if run.Generation > 0 {
			groups[run.Group] = true
		}
	}
	return groups
}

// checkRecoveryRuns requires documented exit codes, no new generation before the loss, and a final result for each group after it.
func checkRecoveryRuns(history *record) []string {
	var violations violationList
	lastRuns := map[client.GroupID]recoveryRun{}
	for _, run := range history.RecoveryRuns {
		violations.addIf(!run.isFinal() && !run.IsInterrupted && run.ExitCode != 4, "%s; expected 0, 4 or group_is_alive", run.describeRun())
		if run.End < history.Loss.Closed.Start {
			violations.addIf(run.Generation > 0, "%s; the group had not lost its majority", run.describeRun())
		} else {
			lastRuns[run.Group] = run
		}
	}
	for _, run := range lastRuns {
		violations.addIf(!run.isFinal(), "%s; it was the last run within %s", run.describeRun(), rotationGracePeriod)
	}
	return violations
}

// checkClosedGroup requires that the lost group is rebuilt, but answers nothing, while a holder is absent.
func checkClosedGroup(history *record) []string {
	var violations violationList
	loss, isFounded, refusalCount := history.Loss, false, 0
	for _, run := range history.RecoveryRuns {
		if run.Group == loss.Group && loss.Closed.containsInterval(run.interval) {
			isFounded = isFounded || run.Generation > 0
			violations.addIf(run.IsOpen || run.ExitCode == 0, "%s; a holder had not been asked", run.describeRun())
		}
	}
	for _, call := range history.Operations {
		if call.Group == loss.Group && loss.Closed.containsInterval(call.interval) {
			refusalCount++
			violations.addIf(call.Outcome != outcomeRefused && call.Outcome != outcomeUnknown, "%s; the group was closed", call.describeCall())
		}
	}
	violations.addIf(!isFounded || refusalCount == 0, "%s group %d had %d requests, and a new generation: %t", loss.Closed.formatBounds(), loss.Group, refusalCount, isFounded)
	return violations
}
