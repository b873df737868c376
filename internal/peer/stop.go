package peer

import (
	"context"
	"time"

	"custody/internal/core/holder"
)

const (
	stopPollInterval = 20 * time.Millisecond
	// stopStallTimeout ends a stop without progress. It exceeds the time in which a slow link empties a socket buffer.
	stopStallTimeout = time.Minute
	// stopRetryPeriod replaces stopStallTimeout for a revoked peer, which can send only during a salvage.
	stopRetryPeriod = 3 * time.Second
)

// StopProgress describes what a stopping peer still holds.
type StopProgress struct {
	CopyCount   int // Of documents, as is ByteCount.
	ByteCount   int64
	ParityCount int
	IsFinal     bool // These copies stay on the disk.
}

// handOffWork hands off copies and seats for as long as that makes progress, and at most until StopTimeout after serving has ended.
// A signal ends that context. A pause does not, because the volunteer's limits bound its handoffs, and a large load may need longer.
func (p *Peer) handOffWork(serving context.Context) {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	defer context.AfterFunc(serving, func() { time.AfterFunc(p.config.StopTimeout, cancel) })()
	p.host.Run(p.node.BeginStop)
	var previousWork uint64
	var replicaCount, previousReplicaCount int
	for progressAt, isFinal := time.Now(), false; !isFinal; {
		select {
		case <-time.After(stopPollInterval):
		case <-ctx.Done():
			isFinal = true
		case <-p.config.AbortStop:
			isFinal = true
		}
		var status holder.Status
		var isComplete, isRevoked, isGeneralShutdown, areLimitsLifted bool
		p.host.Run(func() {
			status, isComplete, isRevoked = p.node.Holder.GetStatus(), p.node.IsStopComplete(), p.node.IsRevoked()
			replicaCount, isGeneralShutdown = p.node.Witness.GetStatus().ReplicaCount, p.node.IsGeneralShutdown()
			areLimitsLifted = p.areLimitsLifted()
		})
		if work := p.streamedByteCount.Load() + status.WipedCount; work != previousWork || replicaCount != previousReplicaCount {
			previousWork, previousReplicaCount, progressAt = work, replicaCount, time.Now()
		}
		idleDuration := time.Since(progressAt)
		// A search without a receiver or a majority proves nothing about the next one.
		canProgress := status.CopyCount > len(status.Damaged) && !isGeneralShutdown && (!isRevoked || p.outgoingStreamCount.Load() > 0 || idleDuration < stopRetryPeriod)
		isPauseLifted := areLimitsLifted && serving.Err() == nil
		isFinal = isFinal || !isPauseLifted && (isComplete && !canProgress || idleDuration >= stopStallTimeout)
		if isFinal {
			p.logger.Info("stopping", "remaining_copy_count", status.CopyCount, "remaining_replica_count", replicaCount)
		}
		if p.config.OnStopProgress != nil {
			p.config.OnStopProgress(StopProgress{status.CopyCount - status.ParityCount, status.ByteCount - status.ParityByteCount, status.ParityCount, isFinal})
		}
	}
}
