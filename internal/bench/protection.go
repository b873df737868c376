package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

const (
	// A group's repair reads a fifth of its bytes in an epoch, and rebuilding a third of its documents reads eight shards for each.
	maxParityEpochCount = 20
	// statusPollInterval is the pause between sweeps that ask every group for all its holders.
	statusPollInterval = time.Second
)

// waitForProtection is the protect phase. It waits neither for a group that cannot add parity, nor for weak stripes, which only rotation disperses.
func (b *benchmark) waitForProtection(ctx context.Context) error {
	return b.waitForParity(ctx, func(statuses []*protocol.GroupStatus) error {
		for rank, status := range statuses {
			if count := status.Parity.UnprotectedCount + status.Parity.UndispersedCount; count > status.Parity.WeakCount && status.Parity.Obstacle == protocol.ObstacleNone {
				return fmt.Errorf("group %d has %d documents without dispersed parity", b.Shard.getIndex(rank), count)
			}
		}
		return nil
	})
}

// waitForParity waits until check accepts the statuses of the shard's groups.
func (b *benchmark) waitForParity(ctx context.Context, check func([]*protocol.GroupStatus) error) error {
	deadline := time.Now().Add(recoveryTimeout + maxParityEpochCount*b.admin.GetSettings().GetEpoch())
	for {
		statuses, err := b.collectGroupStatuses(ctx)
		if err == nil {
			err = check(statuses)
		}
		if err == nil || time.Now().After(deadline) || concurrency.SleepFor(ctx, statusPollInterval) != nil {
			return err
		}
	}
}

// collectGroupStatuses returns the status of each group of the shard, with its holders. Beside an error, those of the groups that have failed are nil.
func (b *benchmark) collectGroupStatuses(ctx context.Context) ([]*protocol.GroupStatus, error) {
	statuses := make([]*protocol.GroupStatus, b.Shard.countShare(b.admin.GetArchive().GroupCount))
	failures := make([]error, len(statuses))
	concurrency.VisitIndexes(ctx, len(statuses), pollConcurrency, func(index int) {
		_, statuses[index], failures[index] = b.admin.GetGroupStatus(ctx, protocol.GroupID(b.Shard.getIndex(index)), protocol.GetGroupStatus{IncludeHolders: true})
	})
	return statuses, errors.Join(ctx.Err(), errors.Join(failures...))
}
