// Package volunteer is the logic of the commands that act on a local data directory: evacuation and diagnosis.
package volunteer

import (
	"context"
	"errors"
	"slices"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	reportTimeout  = 3 * time.Second
	discardTimeout = time.Minute // A failing disk can take seconds for each sector.
	// AssumedUploadRate is the basis of a time estimate until a rate has been measured.
	AssumedUploadRate units.Rate = 20e6 / 8
	// slowestUploadRate is the rate below which running handoffs count as stalled.
	slowestUploadRate units.Rate = 1e6 / 8
	// minMeasurementPeriod is how long a Monitor must have seen progress before it trusts that rate.
	minMeasurementPeriod = 2 * time.Second
	// stallTimeout is how long nothing may leave or be under way before that is an obstacle.
	stallTimeout = 10 * time.Second
	// unlabelledBytesTimeout is how long the witnesses get to name the documents that such bytes may belong to.
	unlabelledBytesTimeout = 15 * time.Second
)

// Obstacle is a reason why an evacuation may not be advancing: one of the following, or the fault in the peer's record.
type Obstacle string

// The obstacles, most severe first.
const (
	ObstacleNone         Obstacle = ""
	ObstacleStopped      Obstacle = "peer_stopped"
	ObstacleUnresponsive Obstacle = "peer_unresponsive"
	ObstaclePaused       Obstacle = "peer_paused" // A recorded danger or departure ends that within seconds.
	ObstacleWriteError   Obstacle = "write_error"
	ObstacleReadError    Obstacle = "read_error"
	ObstacleRevoked      Obstacle = "revoked"
	ObstacleNoMajority   Obstacle = "no_majority"
	ObstacleNoReceiver   Obstacle = "no_receiver"
	ObstacleUndecided    Obstacle = "undecided" // The witnesses answer, but give no copy status.
	ObstacleStalled      Obstacle = "stalled"   // Nothing advances, for no known reason.
)

// Progress is what remains on a peer's disk.
type Progress struct {
	State                     protocol.PeerState
	IsRunning                 bool
	IsAlerted                 bool
	IsDraining                bool // By an order of the administrator.
	IsRevoked                 bool
	IsStateUnconfirmed        bool // The peer runs, and too few other peers have acknowledged State.
	IsEmpty                   bool // The disk has no copy and no custody log.
	CopyCount                 int  // Includes Damaged.
	ByteCount                 int64
	ParityCount               int // The part of CopyCount that is parity.
	ParityByteCount           int64
	ReplicaCount              int // Zero if the peer is not running.
	HasWitnessLog             bool
	Damaged                   []control.DamagedCopy
	DamagedLabelCount         int
	HasUnlabelledBytes        bool // The disk has no copy, but bytes whose labels may have been misread.
	AreUnlabelledBytesOverdue bool // A running peer has had nothing else for unlabelledBytesTimeout.
	WriteError                string
	Obstacle                  Obstacle
	RemainingTime             time.Duration // Estimated for the copies.
	IsRateAssumed             bool          // Whether RemainingTime rests on AssumedUploadRate.
	PeakByteCount             int64         // The highest ByteCount that the Monitor has seen.
	Pause                     string        // As in control.Report, like the next two.
	IsPausing                 bool
	Traffic                   control.Traffic

	sentByteCount uint64 // All that the peer has sent since its start.
}

// IsAwaitingProcess reports whether a process has the data directory, but does not run the peer or does not answer yet.
func (p Progress) IsAwaitingProcess() bool {
	return p.Obstacle == ObstacleUnresponsive || p.Obstacle == ObstaclePaused
}

func (p *Progress) addCopy(label protocol.Label) {
	p.CopyCount, p.ByteCount = p.CopyCount+1, p.ByteCount+label.Size
	if label.Object.IsParity() {
		p.ParityCount, p.ParityByteCount = p.ParityCount+1, p.ParityByteCount+label.Size
	}
}

// GetDocumentCount returns the copies that are not parity.
func (p Progress) GetDocumentCount() int { return p.CopyCount - p.ParityCount }

// IsEvacuating reports whether the peer accepts nothing more, on its volunteer's report or on an order of the administrator.
func (p Progress) IsEvacuating() bool {
	return p.State != protocol.PeerActive || p.IsAlerted || p.IsDraining || p.IsRevoked
}

// HasOnlyParity reports whether a peer that accepts nothing more has parity left, and certainly no document.
func (p Progress) HasOnlyParity() bool {
	return p.IsRunning && p.IsEvacuating() && p.ParityCount > 0 && p.GetDocumentCount()+p.DamagedLabelCount == 0 && !p.HasUnlabelledBytes
}

// HasOnlyDamagedCopies reports whether every copy that can leave has left, and something cannot.
func (p Progress) HasOnlyDamagedCopies() bool {
	return len(p.Damaged)+p.DamagedLabelCount > 0 && p.CopyCount == len(p.Damaged) && !p.IsAwaitingProcess()
}

// AwaitsRebuild reports whether a damaged copy will leave the disk if the peer keeps running.
func (p Progress) AwaitsRebuild() bool {
	return slices.ContainsFunc(p.Damaged, func(damaged control.DamagedCopy) bool { return damaged.AwaitsRebuild })
}

// Monitor follows the evacuation of one data directory.
type Monitor struct {
	directory *datadir.Directory
	// The rate is measured since the sample with the most bytes.
	peakTime          time.Time
	peakByteCount     int64
	peakSentByteCount uint64
	// lastCounts has the numbers of copies and of replicas since lastChangeTime.
	lastCounts      [2]int
	lastChangeTime  time.Time
	unlabelledSince time.Time // Zero unless the disk has unlabelled bytes and no copy.
}

// NewMonitor returns a Monitor without samples.
func NewMonitor(directory *datadir.Directory) *Monitor { return &Monitor{directory: directory} }

// GetProgress asks the peer, which first applies the recorded state. If it does not answer, the files are read instead.
func (m *Monitor) GetProgress(ctx context.Context) (Progress, error) {
	progress, err := m.readProgress(ctx)
	if !progress.IsRunning || !progress.HasUnlabelledBytes || progress.CopyCount+progress.DamagedLabelCount > 0 {
		m.unlabelledSince = time.Time{}
	} else if m.unlabelledSince.IsZero() {
		m.unlabelledSince = time.Now()
	}
	progress.AreUnlabelledBytesOverdue = !m.unlabelledSince.IsZero() && time.Since(m.unlabelledSince) > unlabelledBytesTimeout
	progress.PeakByteCount = max(m.peakByteCount, progress.ByteCount)
	return progress, err
}

func (m *Monitor) readProgress(ctx context.Context) (Progress, error) {
	reportCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, err := control.GetReport(reportCtx, m.directory.Path, control.Request{})
	switch {
	case err == nil && report.Pause != "":
		progress, err := scanDisk(m.directory, ObstaclePaused)
		progress.Pause, progress.Traffic = report.Pause, report.Traffic
		return progress, err
	case err == nil:
		progress := convertReport(report)
		m.estimateTime(&progress, units.Rate(report.Status.Holder.UploadRate), time.Now())
		err = confirmFromFiles(m.directory, &progress)
		m.detectStall(&progress, report.Status.Holder, time.Now())
		return progress, err
	case errors.Is(err, control.ErrNotRunning):
		return scanDisk(m.directory, classifyMissingSocket(m.directory))
	case reportCtx.Err() != nil:
		return scanDisk(m.directory, ObstacleUnresponsive)
	}
	return Progress{}, err
}

func convertReport(report *control.Report) Progress {
	status := report.Status
	progress := Progress{
		State: status.Record.State, IsRunning: true, IsAlerted: report.IsAlerted, IsStateUnconfirmed: report.IsStateUnconfirmed, IsEmpty: status.IsEmpty,
		IsDraining: report.IsDraining, IsRevoked: report.IsRevoked, IsPausing: report.IsPausing, Traffic: report.Traffic, sentByteCount: status.Process.NetworkSentByteCount,
		CopyCount: status.Holder.CopyCount, ByteCount: status.Holder.ByteCount, ParityCount: status.Holder.ParityCount, ParityByteCount: status.Holder.ParityByteCount,
		ReplicaCount: status.Witness.ReplicaCount, HasWitnessLog: report.HasWitnessLog, Damaged: report.Damaged,
		DamagedLabelCount: report.DamagedLabelCount, HasUnlabelledBytes: report.HasUnlabelledBytes, WriteError: report.WriteError,
	}
	switch {
	case status.IsEmpty:
	case report.WriteError != "":
		progress.Obstacle = ObstacleWriteError
	case report.IsRevoked && status.Holder.ActiveHandoffCount == 0:
		progress.Obstacle = ObstacleRevoked
	case status.Record.Fault != protocol.RefusalNone && status.Record.Fault != protocol.RefusalDamagedDisk:
		progress.Obstacle = Obstacle(status.Record.Fault)
	case status.Holder.BlockedGroupCount > 0:
		progress.Obstacle = ObstacleNoMajority
	case report.OtherPeerCount == 0 || status.Holder.LacksReceiver && progress.CopyCount > len(progress.Damaged):
		progress.Obstacle = ObstacleNoReceiver
	}
	return progress
}

// classifyMissingSocket tells a stopped peer from one that is starting, is stopping, or has lost its control socket.
func classifyMissingSocket(directory *datadir.Directory) Obstacle {
	if isLocked, err := fsutil.IsDirectoryLocked(directory.Path); isLocked || err != nil {
		return ObstacleUnresponsive
	}
	return ObstacleStopped
}

// detectStall sets an obstacle once nothing has left for stallTimeout, plus the time that the running handoffs may need.
func (m *Monitor) detectStall(progress *Progress, counters protocol.HolderCounters, now time.Time) {
	if counts := [2]int{progress.CopyCount, progress.ReplicaCount}; counts != m.lastCounts || m.lastChangeTime.IsZero() {
		m.lastCounts, m.lastChangeTime = counts, now
	}
	timeout := stallTimeout
	if counters.ActiveHandoffCount > 0 {
		timeout += time.Duration(progress.ByteCount/int64(slowestUploadRate)) * time.Second
	}
	switch {
	case progress.IsEmpty || progress.Obstacle != ObstacleNone || now.Sub(m.lastChangeTime) < timeout:
	case counters.UnconfirmedCount > 0 && counters.ActiveHandoffCount == 0:
		progress.Obstacle = ObstacleUndecided
	default:
		progress.Obstacle = ObstacleStalled
	}
}

func scanDisk(directory *datadir.Directory, obstacle Obstacle) (Progress, error) {
	state, stateErr := directory.ReadState()
	hasWitnessLog, logErr := directory.HasWitnessLog()
	scan, scanErr := directory.ScanCopies(false)
	progress := Progress{
		State: state, HasWitnessLog: hasWitnessLog, DamagedLabelCount: scan.DamagedLabelCount, HasUnlabelledBytes: scan.HasUnlabelledBytes, Obstacle: obstacle,
	}
	for _, found := range append(scan.Copies, scan.Unreadable...) {
		progress.addCopy(found.Label)
	}
	// A process that has not yet applied the state may be about to store a transfer or accept a replica.
	progress.IsEmpty = obstacle == ObstacleStopped && progress.CopyCount+scan.DamagedLabelCount == 0 && !hasWitnessLog && !scan.HasUnlabelledBytes
	if progress.IsEmpty {
		progress.Obstacle = ObstacleNone
	} else if scan.HasReadError && progress.HasOnlyDamagedCopies() {
		progress.Obstacle = ObstacleReadError
	}
	return progress, errors.Join(stateErr, logErr, scanErr)
}

// estimateTime prefers the rate that the monitor has seen, because danger lifts the limit under which the peer measured its own.
func (m *Monitor) estimateTime(progress *Progress, peerRate units.Rate, now time.Time) {
	if progress.ByteCount > m.peakByteCount {
		m.peakTime, m.peakByteCount, m.peakSentByteCount = now, progress.ByteCount, progress.sentByteCount
	}
	rate := float64(peerRate)
	if elapsed := now.Sub(m.peakTime); elapsed >= minMeasurementPeriod && progress.ByteCount < m.peakByteCount {
		// Concurrent handoffs end together, so for long the copies that have left can be a tiny part of what was sent.
		rate = max(float64(m.peakByteCount-progress.ByteCount), float64(progress.sentByteCount)-float64(m.peakSentByteCount)) / elapsed.Seconds()
	}
	progress.IsRateAssumed = rate == 0
	if progress.IsRateAssumed {
		rate = float64(AssumedUploadRate)
	}
	progress.RemainingTime = time.Duration(min(float64(progress.ByteCount)/rate, 1e9) * float64(time.Second))
}
