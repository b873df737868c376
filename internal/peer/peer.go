// Package peer is one peer process: it connects the deterministic node to real disks, sockets and clocks.
//
// The node runs inside the events of an eventloop.Host, which must never block. Each adapter
// in this package does its I/O on another goroutine, and reports the result as a new event.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/emulation"
	"custody/internal/base/fsutil"
	"custody/internal/base/version"
	"custody/internal/core/bandwidth"
	"custody/internal/core/directory"
	"custody/internal/core/node"
	"custody/internal/core/reactor"
	"custody/internal/network/eventloop"
	"custody/internal/network/transport"
	"custody/internal/peer/allowance"
	"custody/internal/peer/control"
	"custody/internal/peer/reachability"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	// maintenanceInterval bounds how long an idle peer overlooks a vanished data directory or a newly recorded state.
	maintenanceInterval = 5 * time.Second
	// holderConnectionLimit leaves a margin below 200 for connections that are closing.
	holderConnectionLimit = 160
)

// Config holds the settings of a Peer.
type Config struct {
	Directory   *datadir.Directory
	Settings    datadir.Config
	StopTimeout time.Duration // How long Run hands off copies and seats after its context ends.
	Logger      *slog.Logger
	PagePort    uint16 // Where this process serves the volunteer's page, or zero. The peer only reports it.
	// AbortStop, if not nil, ends those handoffs when it is closed.
	AbortStop <-chan struct{}
	// OnStopProgress, if not nil, runs repeatedly during those handoffs, on the goroutine of Run.
	OnStopProgress func(StopProgress)
	// Serve calls OnStart after each start, and OnPause at the beginning of each pause.
	OnStart func(protocol.PeerRecord)
	OnPause func(allowance.Pause)
}

// Peer is a running peer.
type Peer struct {
	config       Config
	logger       *slog.Logger
	startedAt    protocol.Timestamp
	stateSince   protocol.Timestamp
	disk         *disk
	control      *control.Server
	host         *eventloop.Host
	reachability *reachability.Monitor
	shaper       *transport.Shaper
	limitMonitor *limitMonitor

	streamedByteCount   atomic.Uint64 // Of all outgoing transfers, finished or not.
	outgoingStreamCount atomic.Int64

	// lifetime ends when the peer must stop. Its cause is errLeft, errPaused, a failure, or the cancellation by close.
	lifetime context.Context
	stop     context.CancelCauseFunc
	tasks    sync.WaitGroup // Background work. Only events and Start add to it.
	closers  []func() error // Run in reverse order.

	stateMutex sync.Mutex // Orders the reading of the recorded state with its announcement.

	departureRevision  uint64
	hasDepartedEarlier atomic.Bool

	// The following fields may be accessed only inside host.Run.
	table                  *directory.Table
	node                   *node.Node
	tableSaver             *tableSaver
	stateAnnouncer         *stateAnnouncer
	dangerReport           dangerReport
	failedProbes           failedProbes
	holdDuration, overlap  protocol.Histogram
	backgroundRequestCount int
	savedEstimate          bandwidth.Estimate
	isEvacuationLogged     bool
	evacuationTimer        *reactor.Timer

	readPacer readPacer
}

// Start locks the data directory, binds the addresses and starts the peer. The caller must call Run.
// The peer tunes the Go runtime, so it should be alone in its process.
func Start(config Config) (*Peer, error) {
	limitProcessors()
	setTimerSlack()
	p := &Peer{config: config, logger: config.Logger, startedAt: protocol.NewTimestamp(time.Now())}
	p.lifetime, p.stop = context.WithCancelCause(context.Background())
	if err := p.startServices(); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *Peer) startServices() (err error) {
	if err := p.config.Settings.Validate(); err != nil {
		return err
	}
	var contents *diskContents
	if p.disk, contents, err = openDisk(p.config); err != nil {
		return err
	}
	if p.departureRevision, err = computeDepartureRevision(p.disk.Invitation.Credentials); err != nil {
		return err
	}
	p.stateSince, p.limitMonitor = p.disk.GetStateTime(), newLimitMonitor(p)
	p.control = control.NewServer(p.disk.Path, p.answerControlRequest)
	p.table = contents.table
	if err := p.refuseDuplicateStart(); err != nil {
		return err
	}
	p.restoreAnnouncedDamage()
	if p.config.Settings.IsStableContact {
		p.disk.Identity.BecomeStableContact()
	}
	stableContacts := p.disk.Invitation.StableContacts // A departure erases them once the node runs.
	listener, err := transport.Listen(p.config.Settings.Listen)
	if err != nil {
		return err
	}
	if err := p.startNode(contents, listener); err != nil {
		return errors.Join(err, listener.Close())
	}
	p.tasks.Go(func() { p.addStableContacts(stableContacts) })
	p.closers = append(p.closers, p.control.Close)
	// Without a socket the peer still serves, and applies the recorded state.
	if err := p.control.EnsureSocket(); fsutil.IgnoreUnwritable(err) != nil {
		return err
	}
	// A command may have recorded a state while the control socket did not yet exist.
	if err := p.applyRecordedState(); err != nil {
		p.logger.Error("applying the recorded state failed, and will be repeated", "error", err)
	}
	return p.serveMetrics()
}

func (p *Peer) startNode(contents *diskContents, listener net.Listener) (err error) {
	bound := listener.Addr().(*net.TCPAddr)
	address := chooseAddress(p.config.Settings, bound, p.table, p.GetID())
	self := protocol.PeerRecord{
		ID: p.GetID(), Revision: contents.revision, Address: address, State: contents.state,
		Domain:          cmp.Or(p.disk.Invitation.Domain, chooseDefaultDomain(address, p.table, p.GetID())),
		SoftwareVersion: protocol.DescribeSoftware(version.Get(), protocol.NewestFormat),
		Reachability:    chooseReachability(bound, p.table, p.GetID()),
	}
	if err := directory.ValidatePeer(self); err != nil {
		return err
	}
	p.shaper = transport.NewShaper()
	p.host = eventloop.NewHost(eventloop.HostConfig{
		Identity: p.disk.Identity, Table: p.table, Logger: p.logger,
		Options: transport.Options{Shaper: p.shaper, ReusePeriod: emulation.ReadSparse().GetReusePeriod(), DescriptorLimit: getDescriptorLimit()},
	})
	p.host.Run(func() {
		p.table.Peers.RecordAbsenceArrivals(p.host.Reactor.Clock.GetWallTime)
		p.tableSaver = p.startTableSaver()
		if previous, _ := p.table.Peers.GetPeer(p.GetID()); previous.State != protocol.PeerActive {
			p.recordReturnToService()
		}
		p.monitorDuplicates()
		p.table.Observe(p.detectEarlierDeparture)
		p.detectEarlierDeparture(directory.Change{Kind: directory.ChangePeer, Peer: p.GetID()}) // A crash may have preceded recordEarlierDeparture.
		if p.node, err = p.createNode(self, contents); err != nil {
			return
		}
		p.tableSaver.getDueRetention() // Records an empty disk before the first request can make IsEmpty false.
		p.registerHandlers()
		p.applyUplinkEstimate()
		p.maintainCertificate()
		p.host.Endpoint.ObserveAnnouncements(p.announceRead)
		p.host.Endpoint.Serve(listener, p.serveStream)
		p.node.Holder.ObserveHandoffs(p.recordHandoff)
		p.table.Observe(p.handleDirectoryChange)
		p.table.Observe(func(directory.Change) { p.updateConnectionLimit() })
		p.updateConnectionLimit()
		p.logEvacuation()
		p.stateAnnouncer = &stateAnnouncer{peer: p}
		p.stateAnnouncer.startAnnouncement()
		processors := newProcessorTuner(p.host.Reactor.Clock)
		p.host.OnEvent = processors.recordEvent
		p.scheduleMaintenance(&heapTuner{}, processors)
		p.scheduleUptimeSave()
		p.monitorReachability(bound)
	})
	return err
}

func (p *Peer) createNode(self protocol.PeerRecord, contents *diskContents) (*node.Node, error) {
	generations, err := p.loadGenerations()
	if err != nil {
		return nil, err
	}
	p.savedEstimate = p.disk.ReadUplinkEstimate()
	config := node.Config{
		Reactor: p.host.Reactor, Table: p.table, Self: self,
		WitnessLog: p.startWitnessLog(), WitnessRecords: contents.witnessRecords, VolatileWatermarks: p.disk.watermarks,
		Store: copyStore{p}, Batches: contents.batches, RecoveryDisk: recoveryDisk{p}, Generations: generations,
		Streamer: streamer{p}, UplinkEstimate: p.savedEstimate, Uptime: p.disk.ReadUptime(),
		MaxUploadRate:  chooseLowerRate(int64(p.config.Settings.MaxUpload), p.limitMonitor.limits.GetUploadCeiling()),
		MeanUploadRate: p.limitMonitor.limits.GetMeanUploadRate(),
		MaxBatchSize:   emulation.ReadSparse().MaxBatchSize,
	}
	created, err := node.New(config)
	if err != nil {
		// The records passed their checksums, so the cause is the software, and every witness of a group may share it.
		return nil, fmt.Errorf("%s: start the release that wrote the log, or move %s away to rejoin without witness replicas",
			err.Error(), p.disk.GetWitnessPath())
	}
	return created, nil
}

// updateConnectionLimit exempts a witness: every holder of its groups returns to it, and would pay a handshake each time.
func (p *Peer) updateConnectionLimit() {
	limit := holderConnectionLimit
	if p.table.Routes.GetReplicaCount(p.GetID()) > 0 {
		limit = 0
	}
	p.host.Endpoint.SetConnectionLimit(limit)
}

// scheduleMaintenance repeats all periodic work of the process with one timer. It must be called inside an event.
func (p *Peer) scheduleMaintenance(heap *heapTuner, processors *processorTuner) {
	p.host.Reactor.RunAfter(maintenanceInterval, func() {
		processors.releaseIdleProcessors()
		p.applyUplinkEstimate()
		p.runInBackground(func() error {
			heap.adjustGCPercent()
			if err := p.applyRecordedState(); err != nil {
				return err
			}
			return errors.Join(p.control.EnsureSocket(), p.disk.saveDamageRecord())
		}, func(err error) {
			if err != nil && p.lifetime.Err() == nil {
				p.logger.Error("checking the data directory failed", "error", err)
			}
			p.scheduleMaintenance(heap, processors)
		})
	})
}

// GetID returns the peer's ID.
func (p *Peer) GetID() protocol.PeerID { return p.config.Directory.Identity.ID }

// GetRecord returns the directory record that the peer announces.
func (p *Peer) GetRecord() (record protocol.PeerRecord) {
	p.host.Run(func() { record = p.node.Gossip.GetSelf() })
	return record
}

// Run serves until ctx ends, a pause is due, the peer has left the archive, or its disk fails, and then releases everything.
// After ctx ends it hands off leaderships, seats and copies for at most StopTimeout.
func (p *Peer) Run(ctx context.Context) error {
	running, beginStop := context.WithCancel(ctx)
	defer beginStop()
	p.tasks.Go(func() { p.limitMonitor.watchLimits(beginStop) })
	select {
	case <-running.Done():
		p.handOffWork(ctx)
	case <-p.lifetime.Done():
	}
	failure := context.Cause(p.lifetime)
	if errors.Is(failure, errLeft) {
		p.logger.Info("this peer has left the archive")
	}
	if errors.Is(failure, errLeft) || errors.Is(failure, errPaused) {
		failure = nil
	}
	return cmp.Or(failure, p.close())
}

// close releases whatever Start acquired. The lock goes last, when nothing writes any more.
func (p *Peer) close() (err error) {
	for _, closeService := range slices.Backward(p.closers) {
		err = errors.Join(err, closeService())
	}
	if p.host != nil {
		p.host.Close()
	}
	p.stop(nil)
	p.tasks.Wait()
	if p.node != nil {
		p.tableSaver.saveFinalTable()
		p.saveUptime(p.node.GetUptime())
		p.limitMonitor.saveFinalUsage()
	}
	if p.disk != nil {
		err = errors.Join(err, p.disk.close())
	}
	return err
}

// runInBackground runs work on a new goroutine, and then done as an event. It must be called inside an event.
func (p *Peer) runInBackground(work func() error, done func(error)) {
	p.tasks.Go(func() {
		err := work()
		p.host.Run(func() { done(err) })
	})
}

// awaitResult runs start as an event, and waits until that or a later event delivers a result.
func awaitResult[Result any](p *Peer, start func(deliver func(Result, error))) (result Result, err error) {
	delivered := make(chan error, 1)
	var value Result
	p.host.Run(func() {
		start(func(outcome Result, err error) {
			value = outcome
			delivered <- err
		})
	})
	select {
	case err := <-delivered:
		return value, err
	case <-p.host.GetStopSignal():
		return result, fmt.Errorf("peer %s: %w", p.GetID(), errStopping)
	}
}

var errStopping = protocol.NewError(protocol.CodeUnreachable, "the process is stopping")

func (p *Peer) serveStream(exchange *transport.Stream, request protocol.Message) {
	switch request := request.(type) {
	case *protocol.StreamHeader:
		p.receiveTransfer(exchange, request)
	case *protocol.ReadRequest:
		p.serveRead(exchange, request)
	case *protocol.ReadBatchRequest:
		p.serveReadBatch(exchange, request)
	case *protocol.ColumnRequest:
		p.serveColumns(exchange, request)
	default:
		// The connection closes whatever the result.
		_ = exchange.WriteMessage(protocol.NewError(protocol.CodeInvalid, "%s is not a data request", protocol.GetMessageName(request)))
	}
}
