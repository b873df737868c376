package multiraft

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// A checkpoint replaces the log once the appended bytes exceed both minCheckpointInterval
	// and checkpointRatio times the last checkpoint, which bounds write amplification.
	minCheckpointInterval = 4 << 20
	checkpointRatio       = 2
	// minAppendSize is the least that an append counts as. Each occupies whole 4 KiB sectors, and this bounds the file's size.
	minAppendSize = 1 << 10
	// deletionDelay lets one checkpoint remove several deleted replicas.
	deletionDelay   = 2 * time.Second
	writeRetryDelay = time.Second
	// stallTimeout is how long a write may take before the replicas stop answering, so that others lead and replace them.
	stallTimeout = 10 * time.Second
)

// Log is the durable witness log of a peer. One operation runs at a time.
// done runs as its own reactor event, after the fsync. A failed operation may be repeated, or followed by Rewrite.
type Log interface {
	// NeedsRewrite reports whether the records from the start may not be durable. It is called before any operation.
	NeedsRewrite() bool
	// Append adds one record.
	Append(record []byte, done func(error))
	// Rewrite atomically replaces all records.
	Rewrite(records [][]byte, done func(error))
}

// logWriter groups the writes of all replicas into one record per fsync.
type logWriter struct {
	reactor         *reactor.Reactor
	log             Log
	beginCheckpoint func() *checkpoint

	queued    protocol.WitnessRecord
	callbacks []func() // One for each queued write. They run in order once those writes, and all earlier ones, are durable.

	isWriting bool
	hasFailed bool
	startedAt reactor.Instant

	size            int // Bytes in the log, including the running operation.
	checkpointSize  int // The size at which the next checkpoint is due.
	needsCheckpoint bool
	needsRewrite    bool // The log accepts no append before the checkpoint.
	checkpointTimer *reactor.Timer
	checkpoint      *checkpoint // Set while it is being encoded.
	partTimer       *reactor.Timer
}

func newLogWriter(r *reactor.Reactor, log Log, records [][]byte, beginCheckpoint func() *checkpoint) *logWriter {
	w := &logWriter{reactor: r, log: log, beginCheckpoint: beginCheckpoint, size: sumLengths(records)}
	w.checkpointSize = minCheckpointInterval
	w.checkpointTimer = r.NewTimer(func() {
		w.needsCheckpoint = true
		w.startWrite()
	})
	w.partTimer = r.NewTimer(w.startWrite)
	return w
}

// isIdle reports whether the log has lost every deleted replica, and no operation is running.
func (w *logWriter) isIdle() bool {
	return !w.isWriting && !w.needsCheckpoint && w.checkpoint == nil && !w.checkpointTimer.IsRunning()
}

func (w *logWriter) isStalled() bool {
	return w.hasFailed || w.isWriting && w.reactor.GetNow()-w.startedAt > stallTimeout
}

// rewriteLog replaces the log by a checkpoint before any append.
func (w *logWriter) rewriteLog() {
	w.needsCheckpoint, w.needsRewrite = true, true
	w.startWrite()
}

// enqueueWrite queues a write that the replica's state in memory already reflects.
func (w *logWriter) enqueueWrite(replica *Replica, write protocol.ReplicaWrite, done func()) {
	if w.checkpoint != nil {
		w.checkpoint.recordWrite(replica, write)
	}
	w.queued.Writes, w.callbacks = append(w.queued.Writes, write), append(w.callbacks, done)
}

// enqueueMonitorRecord queues a record that the monitorStore already has.
func (w *logWriter) enqueueMonitorRecord(record protocol.MonitorRecord, done func()) {
	w.queued.MonitorRecords, w.callbacks = append(w.queued.MonitorRecords, record), append(w.callbacks, done)
	w.reactor.Defer(w.startWrite)
}

// postponeCheckpoint accounts for the first snapshot of a replica, which a checkpoint would only write again.
func (w *logWriter) postponeCheckpoint(snapshotSize int) {
	w.checkpointSize += (1 + checkpointRatio) * snapshotSize
}

func (w *logWriter) scheduleCheckpoint(isUrgent bool) {
	if isUrgent {
		w.checkpointTimer.RunWithin(0)
	} else {
		w.checkpointTimer.RunWithin(deletionDelay)
	}
}

// advanceCheckpoint encodes a part of a checkpoint that is due, and reports whether it is complete.
func (w *logWriter) advanceCheckpoint() bool {
	if w.checkpoint == nil && !w.isWriting && (w.needsCheckpoint || len(w.callbacks) > 0 && w.size > w.checkpointSize) {
		w.checkpoint = w.beginCheckpoint()
	}
	if w.checkpoint == nil || w.partTimer.IsRunning() {
		return false
	}
	isComplete := w.checkpoint.encodePart()
	if !isComplete {
		w.partTimer.Reset(timing.PartInterval)
	}
	return isComplete
}

// startWrite starts the next operation, unless one is running or nothing is queued.
func (w *logWriter) startWrite() {
	hasCheckpoint := w.advanceCheckpoint()
	if w.isWriting || !hasCheckpoint && (len(w.callbacks) == 0 || w.needsRewrite) {
		return
	}
	var operation func(done func(error))
	if hasCheckpoint {
		// The checkpoint is encoded from memory, so it includes the queued writes.
		records := w.checkpoint.listRecords()
		w.size, w.checkpoint, w.needsCheckpoint, w.needsRewrite = sumLengths(records), nil, false, false
		// The random factor keeps the members of a group from writing checkpoints together.
		interval := float64(max(minCheckpointInterval, checkpointRatio*w.size)) * (1 + w.reactor.Random.Float64()/2)
		w.checkpointSize = w.size + int(interval)
		operation = func(done func(error)) { w.log.Rewrite(records, done) }
	} else {
		record := protocol.Encode(&w.queued)
		w.size += max(len(record), minAppendSize)
		operation = func(done func(error)) { w.log.Append(record, done) }
	}
	callbacks := w.callbacks
	w.queued, w.callbacks = protocol.WitnessRecord{}, nil
	w.isWriting, w.startedAt = true, w.reactor.GetNow()
	w.runOperation(operation, callbacks)
}

func (w *logWriter) runOperation(operation func(done func(error)), callbacks []func()) {
	operation(func(err error) {
		if err != nil {
			if !w.hasFailed {
				w.reactor.Logger.Error("witness log write failed; replicas are unresponsive until it succeeds", "error", err)
			}
			w.hasFailed = true
			w.reactor.RunAfter(writeRetryDelay, func() { w.retryOperation(operation, callbacks) })
			return
		}
		w.isWriting, w.hasFailed = false, false
		for _, callback := range callbacks {
			callback()
		}
		w.reactor.Defer(w.startWrite)
	})
}

// retryOperation repeats a failed operation, unless a checkpoint is due, which includes its writes.
// That is how a full disk loses its log: the checkpoint that follows the deletion of the last replica needs no space.
func (w *logWriter) retryOperation(operation func(done func(error)), callbacks []func()) {
	if !w.needsCheckpoint {
		w.runOperation(operation, callbacks)
		return
	}
	w.callbacks, w.isWriting, w.needsRewrite = append(callbacks, w.callbacks...), false, true
	w.startWrite()
}

func sumLengths(records [][]byte) int {
	total := 0
	for _, record := range records {
		total += len(record)
	}
	return total
}
