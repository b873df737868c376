package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/bench/testbed"
)

const (
	// isolationDuration is how long a peer runs on a damaged disk without any witness.
	isolationDuration = 3 * time.Second
	maxRescueCount    = 3
)

var isolatedDamages = []damageSpec{
	{damageBitFlip, labelsFile}, {damageBitFlip, objectsFile}, {damageTornSector, labelsFile},
	{damageReadError, labelsFile}, {damageReadError, objectsFile}, {damageBadRead, labelsFile}, {damageBadRead, objectsFile},
}

// runDamagePhase injects the disk faults that need a certain order of events. It starts from a final state, in which rotation is paused.
func (e *experiment) runDamagePhase(ctx context.Context, workers []*worker) error {
	start, random := e.history.getNow(), e.newRandom()
	stopLoad := e.startLoad(ctx, workers)
	defer stopLoad()
	if err := e.newScriptedFault(pickElement(random, e.listRunningPeers())).discardDamagedCopies(ctx); err != nil {
		return err
	}
	e.printProgress("a peer with destroyed copies has emptied its disk")
	// Parity would rebuild the corrupt copies before their former holder returns.
	if err := e.runWithoutParity(ctx, e.rescueCorruptCopies); err != nil {
		return err
	}
	e.printProgress("a former holder has returned with the last intact copies")
	if err := e.damageIsolatedPeers(ctx); err != nil {
		return err
	}
	if err := visitPeers(e.listRunningPeers(), func(peer *testbed.Peer) error { return e.clearDamage(ctx, peer) }); err != nil {
		return err
	}
	return e.finishPhase(ctx, "damage disks", start, stopLoad)
}

// finishPhase resumes rotation, records the period since start as one fault, and collects a final state.
func (e *experiment) finishPhase(ctx context.Context, kind string, start time.Duration, stopLoad func()) error {
	if err := e.setRotation(ctx, "on"); err != nil {
		return err
	}
	appendTo(e.history, &e.history.Faults, injectedFault{interval: interval{start, e.history.getNow()}, Kind: kind, IsWidespread: true})
	e.printProgress("the fault %q is reverted", kind)
	return e.collectFinalState(ctx, stopLoad, e.history.MassLoss.Closed.Start, e.history.MassLoss.RebuiltGroups)
}

// newScriptedFault returns a fault outside the random schedule.
func (e *experiment) newScriptedFault(peers ...*testbed.Peer) *fault {
	return &fault{scheduler: &scheduler{experiment: e}, period: context.Background(), random: e.newRandom(), peers: peers}
}

// damageIsolatedPeers starts peers on damaged disks while no group can answer them.
func (e *experiment) damageIsolatedPeers(ctx context.Context) error {
	hasTracer := e.checkTracerSupport() == nil
	specs := slices.DeleteFunc(slices.Clone(isolatedDamages), func(spec damageSpec) bool { return spec.needsTracer() && !hasTracer })
	peers := e.listRunningPeers()
	e.newRandom().Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	e.archive.CutOff(peers[:len(specs)]...)
	var tasks errgroup.Group
	for index, spec := range specs {
		active := e.newScriptedFault(peers[index])
		tasks.Go(func() error { return active.findUnansweredWipes(ctx, spec) })
	}
	err := tasks.Wait()
	e.archive.Heal()
	return errors.Join(err, e.newScriptedFault(peers[:len(specs)]...).startTargets(ctx))
}

// findUnansweredWipes undoes the damage after the peer has run. A copy that is then unreadable was changed by the peer.
func (f *fault) findUnansweredWipes(ctx context.Context, spec damageSpec) error {
	peer := f.peers[0]
	defer f.lockDisk(peer)()
	entry, intact, undo, err := f.startOnDamagedDisk(ctx, spec)
	if err != nil {
		return err
	}
	sleepFor(ctx, isolationDuration)
	peer.Kill()
	if err := undo(); err != nil {
		return err
	}
	remaining, err := f.listCopies(ctx, peer)
	entry.IsolatedCopyCount, entry.WipedCopies = len(intact), subtractCopies(intact, remaining)
	f.recordDamage(entry)
	return err
}

// discardDamagedCopies destroys a sector of labels and one copy. The volunteer evacuates and discards the rest, and the lost names are stored again.
func (f *fault) discardDamagedCopies(ctx context.Context) error {
	peer, lostObjects := f.peers[0], map[client.ObjectID]bool{}
	for _, spec := range []damageSpec{{damageBitFlip, objectsFile}, {damageTornSector, labelsFile}} {
		unlock := f.lockDisk(peer)
		entry, _, _, err := f.startOnDamagedDisk(ctx, spec)
		if unlock(); err != nil {
			return err
		}
		f.recordDamage(entry)
		f.history.addLostCopies(entry.Start, entry.UnreadableCopies...)
		for _, lost := range entry.UnreadableCopies {
			lostObjects[lost.Object] = true
		}
	}
	f.discardsDamage = true
	if err := f.evacuateTargets(ctx, "danger", "--discard-damaged", "--data-dir", peer.DataDirectory); err != nil {
		return err
	}
	connection := f.sweepWorkers[0].connection
	lostNames := slices.DeleteFunc(slices.Clone(f.names.all), func(name string) bool { return !lostObjects[connection.GetObjectID(name)] })
	f.readDocuments(ctx, lostNames)
	return errors.Join(f.clearDamage(ctx, peer), f.endDanger(ctx), storeDocuments(ctx, f.sweepWorkers, lostNames, nil))
}

// rescueCorruptCopies corrupts current copies, and then starts a former holder on a disk that still has their versions.
func (e *experiment) rescueCorruptCopies(ctx context.Context) error {
	anchor := e.waitForRecord(ctx, e.names.static[0], func(client.Record) bool { return true })
	former := e.archive.FindPeer(anchor.Holder)
	if former == nil {
		return fmt.Errorf("the holder of %s is unknown after %s", e.names.static[0], rotationGracePeriod)
	}
	active := e.newScriptedFault(former)
	active.killTargets()
	spares, err := e.inspectDisk(ctx, former)
	if err = errors.Join(err, replaceTree(former.DataDirectory, getBackupPath(former)), former.Start(ctx)); err != nil {
		return err
	}
	if err := active.evacuateTargets(ctx, "danger", "--wait", "--data-dir", former.DataDirectory); err != nil {
		return err
	}
	rescues := map[string]*rescue{}
	for _, name := range e.names.static {
		object := e.sweepWorkers[0].connection.GetObjectID(name)
		if len(rescues) < maxRescueCount && slices.ContainsFunc(spares, func(spare diskCopy) bool { return spare.Object == object }) {
			if rescues[name], err = e.corruptCurrentCopy(ctx, name); err != nil {
				return err
			}
		}
	}
	err = e.damageDisk(ctx, former, func() error { return replaceTree(getBackupPath(former), former.DataDirectory) })
	if err = errors.Join(err, former.Start(ctx)); err != nil {
		return err
	}
	names, deadline := slices.Sorted(maps.Keys(rescues)), time.Now().Add(rotationGracePeriod)
	return visitNames(e.sweepWorkers, names, func(w *worker, name string) error {
		entry := rescues[name]
		entry.LastRead = w.repeatRead(ctx, name, deadline)
		appendTo(e.history, &e.history.Rescues, *entry)
		return nil
	})
}

// waitForRecord reads a document until its record satisfies isExpected or the grace period ends, and returns the last record.
func (e *experiment) waitForRecord(ctx context.Context, name string, isExpected func(client.Record) bool) (found client.Record) {
	reader := e.sweepWorkers[0]
	for deadline := time.Now().Add(rotationGracePeriod); time.Now().Before(deadline) && ctx.Err() == nil; sleepFor(ctx, probePause) {
		reader.performOperation(ctx, operation{Kind: kindGet, Name: name})
		var err error
		if found, err = reader.connection.StatRecord(ctx, name); err == nil && isExpected(found) {
			break
		}
	}
	return found
}

// corruptCurrentCopy flips a bit of the current copy of name, and waits until its group has recorded the damage.
func (e *experiment) corruptCurrentCopy(ctx context.Context, name string) (*rescue, error) {
	for ctx.Err() == nil {
		current := convertRecord(e.waitForRecord(ctx, name, func(client.Record) bool { return true })).getCopy()
		if err := e.flipCopyBit(ctx, current); err != nil {
			return nil, err
		}
		// A holder that has found damage hands off its other copies, possibly before the flip.
		found := e.waitForRecord(ctx, name, func(found client.Record) bool {
			return found.Damage == client.CodeCorrupt || found.TransferID != current.Transfer
		})
		if found.TransferID == current.Transfer {
			return &rescue{Name: name, IsDamageRecorded: found.Damage == client.CodeCorrupt}, nil
		}
	}
	return nil, ctx.Err()
}

// flipCopyBit changes nothing if the holder no longer has the copy.
func (e *experiment) flipCopyBit(ctx context.Context, target diskCopy) error {
	type locatedCopy struct {
		diskCopy
		Path   string
		Offset int64
	}
	holder := e.archive.FindPeer(target.Peer)
	if holder == nil {
		return fmt.Errorf("the holder of copy %v is unknown", target)
	}
	holder.Kill()
	copies, err := queryRows[locatedCopy](ctx, e, "inspect", "--data-dir", holder.DataDirectory)
	for _, found := range copies {
		found.Peer = holder.ID
		if found.diskCopy == target {
			e.recordDamage(diskDamage{
				interval: interval{Start: e.history.getNow()}, damageSpec: damageSpec{damageBitFlip, objectsFile}, Peer: holder.ID, UnreadableCopies: []diskCopy{target},
			})
			e.history.addLostCopies(e.history.getNow(), target)
			err = errors.Join(err, xorFileBytes(found.Path, found.Offset, []byte{1}))
		}
	}
	return errors.Join(err, holder.Start(ctx))
}

func checkRescues(history *record) []string {
	var violations violationList
	for _, entry := range history.Rescues {
		violations.addIf(!entry.IsDamageRecorded, "the record of %s was not corrupt after %s of reads of a corrupt copy", entry.Name, rotationGracePeriod)
		violations.addIf(entry.LastRead.Outcome != outcomeOK, "%s; an intact copy had returned %s earlier", entry.LastRead.describeCall(), rotationGracePeriod)
	}
	return violations
}

// checkEmptyDiskIsReachable accepts no list of damage as the result of an evacuation that discards damage, or that follows a salvage.
func checkEmptyDiskIsReachable(history *record) []string {
	var violations violationList
	for _, entry := range history.Evacuations {
		mustBeEmpty := entry.DiscardsDamage || slices.Contains(history.MassLoss.RevokedPeers, entry.Peer) && entry.Start > history.MassLoss.Start
		violations.addIf(mustBeEmpty && entry.ExitCode != 0, "%s %s of peer %s: %s", entry.formatBounds(), entry.Command, entry.Peer, entry.Output)
		violations.addIf(entry.ExitCode == 0 && entry.LabelByteCount > 0,
			"%s peer %s reported safe, but %d bytes of its label file are not zero", entry.formatBounds(), entry.Peer, entry.LabelByteCount)
	}
	return violations
}
