package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
)

const (
	witnessCount  = 5
	peersPerGroup = 4
	// rotationGracePeriod is the 60 s of P5. It also bounds each other wait for the archive after the faults.
	rotationGracePeriod = time.Minute
	// hangTimeout, added to the period with faults, ends a run that hangs. It starts again after each list of stores, the recovery and the damage phase.
	hangTimeout = 6 * time.Minute
	// homeSweepAllowance extends hangTimeout on the home network, where reading every name once takes minutes.
	homeSweepAllowance = 6 * time.Minute

	commandClientCount = 2
	proberCount        = 3
	bulkClientCount    = 8
	// sweepClientCount is the number of clients that store or read a whole list of names.
	sweepClientCount = 64
)

// experiment is one run: load, faults under load, and the collection of the final state.
type experiment struct {
	options
	commandRunner // With the administrator's profile.
	directory     string
	output        io.Writer
	archive       *testbed.Archive
	history       *record
	names         nameSpace

	sweepWorkers      []*worker
	restores          restoreLog
	randomStreamCount uint64
	hotHolder         atomic.Pointer[testbed.Peer] // A recent holder of a hot name.
	diskMutexes       sync.Map                     // From *testbed.Peer to *sync.Mutex.
	retiredPeers      sync.Map                     // Its keys are the *testbed.Peer that were told to leave.
}

func (o options) getHangTimeout() time.Duration {
	if o.homes != nil {
		return hangTimeout + homeSweepAllowance
	}
	return hangTimeout
}

// runExperiment returns the record even if the run failed.
func runExperiment(ctx context.Context, settings options, directory string, output io.Writer) (*record, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hangTimer := time.AfterFunc(settings.splitDuration+settings.faultDuration+settings.getHangTimeout(), func() { cancel(context.DeadlineExceeded) })
	defer hangTimer.Stop()
	e := &experiment{
		options: settings, directory: directory, output: output,
		history: &record{Origin: time.Now(), Epoch: settings.epoch},
	}
	var err error
	e.archive, err = testbed.Create(ctx, testbed.Config{
		Binary: e.binary, Directory: filepath.Join(directory, "archive"), Epoch: e.epoch, Parity: admin.ParityOn,
		PeerCount: e.peerCount, GroupCount: e.peerCount / peersPerGroup, WitnessCount: witnessCount,
		UsesProxy: !e.usesPacketFilter, UsesPacketFilter: e.usesPacketFilter, Homes: e.homes,
	})
	if err != nil {
		return e.history, err
	}
	e.commandRunner = commandRunner{executablePath: e.binary, profilePath: e.archive.GetAdminProfilePath()}
	if err = e.archive.Start(ctx); err == nil {
		err = e.runPhases(ctx, hangTimer)
	}
	err = errors.Join(err, context.Cause(ctx), e.archive.Close())
	return e.history, errors.Join(err, visitPeers(e.archive.GetPeers(), e.scanFiles))
}

func (e *experiment) printProgress(format string, arguments ...any) {
	fmt.Fprintf(e.output, "%6.1f s  %s\n", e.history.getNow().Seconds(), fmt.Sprintf(format, arguments...))
}

// newRandom returns the next stream of the seed. Only the goroutine of runPhases calls it.
func (e *experiment) newRandom() *rand.Rand {
	e.randomStreamCount++
	return rand.New(rand.NewPCG(e.seed, e.randomStreamCount))
}

func (e *experiment) openClient(ctx context.Context) (*client.Client, error) {
	return client.Open(ctx, e.archive.GetClientProfilePath(), client.Options{Timeout: clientTimeout, SpoolDirectory: e.directory, ReportWarning: e.restores.recordWarning})
}

// newWorker accepts a nil random for a worker that only reads given names.
func (e *experiment) newWorker(random *rand.Rand, connection *client.Client, repeatsUnknownWrites bool) *worker {
	return &worker{
		experiment: e, random: random, connection: connection,
		drive: newLibraryDriver(connection, &e.restores, repeatsUnknownWrites), cache: map[string]cachedDocument{},
	}
}

// openWorkers returns workers that share a few connections, so that the client also merges concurrent writes.
func (e *experiment) openWorkers(ctx context.Context, count int) (workers []*worker, err error) {
	const workersPerConnection = 4
	var connection *client.Client
	for index := range count {
		if index%workersPerConnection == 0 {
			if connection, err = e.openClient(ctx); err != nil {
				return workers, err
			}
		}
		workers = append(workers, e.newWorker(e.newRandom(), connection, index%2 == 0))
	}
	return workers, nil
}

// visitNames divides names among the workers.
func visitNames(workers []*worker, names []string, visit func(*worker, string) error) error {
	var tasks errgroup.Group
	for first, assigned := range workers {
		tasks.Go(func() (err error) {
			for index := first; index < len(names) && err == nil; index += len(workers) {
				err = visit(assigned, names[index])
			}
			return err
		})
	}
	return tasks.Wait()
}

func (e *experiment) runPhases(ctx context.Context, hangTimer *time.Timer) error {
	workers, err := e.openWorkers(ctx, e.clientCount+commandClientCount+proberCount+bulkClientCount+1)
	for _, opened := range workers {
		defer opened.connection.Close()
	}
	if err != nil {
		return err
	}
	e.names = newNameSpace(e.peerCount, workers[0].connection.GetGroup)
	for index := range sweepClientCount {
		e.sweepWorkers = append(e.sweepWorkers, e.newWorker(e.newRandom(), workers[index%len(workers)].connection, true))
	}
	if err := storeDocuments(ctx, e.sweepWorkers, e.names.all, new(client.Version)); err != nil {
		return err
	}
	if e.homes != nil {
		e.archive.Homes.SetShaping(true)
	}
	hangTimer.Reset(e.splitDuration + e.faultDuration + e.getHangTimeout())
	e.printProgress("stored %d documents; faults begin", len(e.names.all))
	if err := e.runRandomFaults(ctx, workers); err != nil {
		return err
	}
	if err := e.runHolderLosses(ctx); err != nil {
		return err
	}
	if err := e.runRecovery(ctx, workers, hangTimer); err != nil {
		return err
	}
	hangTimer.Reset(e.getHangTimeout())
	if err := e.runDamagePhase(ctx, workers); err != nil {
		return err
	}
	hangTimer.Reset(e.getHangTimeout())
	return e.runMassLoss(ctx, workers)
}

func (e *experiment) runRandomFaults(ctx context.Context, workers []*worker) error {
	connection := workers[0].connection
	stopEvents, err := e.followEvents(ctx, connection)
	if err != nil {
		return err
	}
	defer stopEvents()
	stopS3Clients, err := e.startS3Clients(ctx, connection)
	if err != nil {
		return err
	}
	stopLoad := e.startLoad(ctx, workers)
	defer stopLoad()
	if err := e.cutLeaderOneWay(ctx, connection.GetGroup(e.names.hot[0])); err != nil {
		return errors.Join(err, stopS3Clients())
	}
	e.runLongSplit(ctx)
	e.printProgress("the long split is healed")
	period, endPeriod := context.WithTimeout(ctx, e.faultDuration)
	defer endPeriod()
	var hotGroups []client.GroupID
	for _, name := range e.names.hot {
		hotGroups = append(hotGroups, connection.GetGroup(name))
	}
	stopRecoveries := e.startNeedlessRecoveries(period, hotGroups)
	defer stopRecoveries()
	if err := errors.Join(e.injectFaults(ctx, period, hotGroups), stopS3Clients()); err != nil {
		return err
	}
	e.printProgress("every fault is reverted")
	return e.collectFinalState(ctx, stopLoad, 0, nil)
}

// startLoad gives each worker its role.
func (e *experiment) startLoad(ctx context.Context, workers []*worker) (stop func()) {
	var steps []func(context.Context)
	for index, assigned := range workers {
		step := assigned.performRandomOperation
		switch extra := index - e.clientCount; {
		case extra > commandClientCount+proberCount:
			assigned.usesBulkNames = true
		case extra == commandClientCount+proberCount:
			step = assigned.performListing
		case extra >= commandClientCount:
			step = assigned.performProbe
		case extra >= 0:
			assigned.drive = newCommandDriver(e.commandRunner, filepath.Join(e.directory, fmt.Sprintf("output-%d", index)))
		}
		steps = append(steps, step)
	}
	return repeatSteps(ctx, steps...)
}

// repeatSteps repeats each step in its own goroutine. The returned function lets the running steps finish.
func repeatSteps(ctx context.Context, steps ...func(context.Context)) (stop func()) {
	var isStopped atomic.Bool
	var tasks sync.WaitGroup
	for _, step := range steps {
		tasks.Go(func() {
			for !isStopped.Load() && ctx.Err() == nil {
				step(ctx)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		tasks.Wait()
	}
}

// followEvents records the epochs of the static names, whose epoch numbers no write restarts.
// It returns after the first event, because the command is refused if a fault stops all its contacts before it has connected.
func (e *experiment) followEvents(ctx context.Context, connection *client.Client) (stop func(), err error) {
	isStatic := map[client.ObjectID]bool{}
	for _, name := range e.names.static {
		isStatic[connection.GetObjectID(name)] = true
	}
	command := e.newCommand(ctx, "events", "--follow")
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	var reader sync.WaitGroup
	connected, setConnected := context.WithCancel(ctx)
	reader.Go(func() {
		defer setConnected()
		// The kill may truncate the last line.
		_ = decodeRows(stdout, func(event epochEvent) {
			if setConnected(); isStatic[event.Object] {
				appendTo(e.history, &e.history.Events, event)
			}
		})
	})
	<-connected.Done()
	return func() {
		_ = command.Process.Kill()
		reader.Wait()
		if _ = command.Wait(); command.ProcessState.Exited() {
			appendTo(e.history, &e.history.ProcessFailures, fmt.Sprintf("events --follow ended early: %s", command.ProcessState))
		}
	}, nil
}

func (e *experiment) isRetired(peer *testbed.Peer) bool {
	_, isRetired := e.retiredPeers.Load(peer)
	return isRetired
}

func (e *experiment) expectRunning(peer *testbed.Peer) {
	if !e.isRetired(peer) && !peer.IsRunning() {
		appendTo(e.history, &e.history.ProcessFailures, fmt.Sprintf("peer %s exited by itself; see %s", peer.ID, peer.LogPath))
	}
}

// waitForRotation lists the archive until every object has changed holder since the call, or P5's bound has passed.
func (e *experiment) waitForRotation(ctx context.Context, final *finalState) {
	faultsEndedAt, lost := e.history.getNow(), e.history.getLostCopies()
	isWaiting := func(found custodyRecord) bool {
		return found.HeldSince.Before(e.history.Origin.Add(faultsEndedAt)) && !lost[found.getCopy()]
	}
	for ; ctx.Err() == nil; sleepFor(ctx, listingPause) {
		var err error
		final.RotatedAt = e.history.getNow()
		final.Rotated, err = queryRows[custodyRecord](ctx, e, "ls", "--timeout", "5s")
		if err == nil && !slices.ContainsFunc(final.Rotated, isWaiting) {
			e.printProgress("every object has changed holder since then")
			return
		} else if final.RotatedAt > faultsEndedAt+e.epoch+rotationGracePeriod {
			e.printProgress("rotation is incomplete; error of the last listing: %v", err)
			return
		}
	}
}

// collectFinalState waits for one rotation, stops the load, pauses rotation, and reads the records and the disks.
// If rebuiltGroups is not empty, it reads them before and after it discards their kept copies.
func (e *experiment) collectFinalState(ctx context.Context, stopLoad func(), lostAt time.Duration, rebuiltGroups []client.GroupID) error {
	final := &finalState{}
	appendTo(e.history, &e.history.FinalStates, final)
	e.waitForRotation(ctx, final)
	stopLoad()
	final.PausedAt = e.history.getNow()
	if err := e.setRotation(ctx, "paused"); err != nil {
		return err
	}
	if len(rebuiltGroups) > 0 {
		final.BeforeDiscard = new(e.waitForAgreement(ctx, rebuiltGroups))
		if err := e.discardKeptCopies(ctx, lostAt, rebuiltGroups); err != nil {
			return err
		}
	}
	final.diskScan = e.waitForAgreement(ctx, nil)
	for _, peer := range e.archive.GetPeers() {
		e.expectRunning(peer)
	}
	final.AuditExitCode = e.runCommand(ctx, nil, "audit").exitCode
	final.Reads = e.readDocuments(ctx, e.names.all)
	return nil
}

func (e *experiment) readDocuments(ctx context.Context, names []string) (reads []operation) {
	_ = visitNames(e.sweepWorkers, names, func(w *worker, name string) error {
		appendTo(e.history, &reads, w.performOperation(ctx, operation{Kind: kindGet, Name: name}))
		return nil
	})
	return reads
}

// waitForAgreement reads the records, the disks and the kept copies of rebuiltGroups until they agree or the grace period ends.
func (e *experiment) waitForAgreement(ctx context.Context, rebuiltGroups []client.GroupID) diskScan {
	var parity *parityComparison // Of all complete scans so far.
	for deadline := time.Now().Add(rotationGracePeriod); ; sleepFor(ctx, listingPause) {
		scan, err := e.readRecordsAndDisks(ctx, rebuiltGroups)
		isFirstScan := err == nil && parity == nil // It cannot tell lasting differences of parity from those in transit.
		if err == nil {
			scan.Parity.retainMismatchesOf(parity)
			parity = &scan.Parity
		}
		final := &finalState{diskScan: scan}
		violations := slices.Concat(checkScannedCopies(e.history, &scan), checkSingleParityCopies(e.history, final), checkStrandedList(e.history, final))
		if err == nil && len(violations) == 0 {
			e.printProgress("disks and records agree, with %d kept copies", len(scan.KeptCopies))
			return scan
		} else if time.Now().After(deadline) && !isFirstScan || ctx.Err() != nil {
			e.printProgress("disks and records disagree: %q; error of the last scan: %v", violations[:min(len(violations), maxPrintedViolationCount)], err)
			return scan
		}
	}
}

func (e *experiment) readRecordsAndDisks(ctx context.Context, rebuiltGroups []client.GroupID) (scan diskScan, err error) {
	scan.Records, err = queryRows[custodyRecord](ctx, e, "ls", "--timeout", "5s")
	stranded, strandedErr := queryRows[custodyRecord](ctx, e, "ls", "--stranded", "--timeout", "5s")
	for _, found := range stranded {
		scan.StrandedNames = append(scan.StrandedNames, found.Name)
	}
	for _, group := range rebuiltGroups {
		kept, listErr := e.archive.Admin.ListKeptCopies(ctx, group)
		for _, found := range kept {
			scan.KeptCopies = append(scan.KeptCopies, keptCopy{found.ID, found.Holder, found.Damage != ""})
		}
		err = errors.Join(err, listErr)
	}
	var parityCopies []diskCopy
	parityRecords, parityErr := e.listParityRecords(ctx)
	err = errors.Join(err, strandedErr, parityErr, visitPeers(e.archive.GetPeers(), func(peer *testbed.Peer) error {
		copies, err := e.inspectDisk(ctx, peer)
		for _, found := range copies {
			if found.Object.IsParity() {
				appendTo(e.history, &parityCopies, found)
			} else {
				appendTo(e.history, &scan.Copies, found)
			}
		}
		return err
	}))
	scan.Parity, scan.ScannedAt = compareParity(parityRecords, parityCopies), e.history.getNow()
	return scan, err
}
