package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const (
	// A group's repair reads a fifth of its bytes in an epoch, and rebuilding a third of its documents reads eight shards for each.
	maxParityEpochCount = 20
	// statusPollInterval is the pause between sweeps that ask every group for all its holders.
	statusPollInterval = time.Second
)

// The stages of ScenarioParityCost, which NewReport compares.
const (
	stageWithParity    = "with_parity"
	stageWithoutParity = "without_parity"
)

// runParityCost runs the workload for Duration with parity, and as long again once the setting is off and the parity is gone.
func (s *scenario) runParityCost(ctx context.Context) error {
	if !s.client.UsesParity() {
		return errors.New("the archive has parity off")
	}
	measureWorkload := func(stageName string) error {
		// The last parity objects still have to leave their encoders, or to be wiped.
		if err := concurrency.SleepFor(ctx, s.admin.GetSettings().GetEpoch()+s.SamplingPeriod); err != nil {
			return err
		}
		return s.measureStage(stageName, func() error { return concurrency.SleepFor(ctx, s.Duration) })
	}
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	s.resumeWrites()
	// The last Interval of a stage may end after it, and must not include the removal of the parity.
	if err := errors.Join(measureWorkload(stageWithParity), concurrency.SleepFor(ctx, s.SamplingPeriod)); err != nil {
		return err
	}
	if err := s.local.ChangeSettings(ctx, admin.Settings{Parity: admin.ParityOff}); err != nil {
		return err
	}
	err := s.waitForParity(ctx, func(statuses []*protocol.GroupStatus) error {
		if slices.ContainsFunc(statuses, func(status *protocol.GroupStatus) bool { return status.Parity.ObjectCount > 0 }) {
			return errors.New("parity objects remain although the setting is off")
		}
		return nil
	})
	if err != nil {
		return err
	}
	return measureWorkload(stageWithoutParity)
}

// runLonePuts overwrites one document at a time for Duration, and waits for its protection as 'custody put --wait-protected' does.
func (s *scenario) runLonePuts(ctx context.Context) error {
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	return s.measureStage("lone_puts", func() (err error) {
		for end := time.Now().Add(s.Duration); err == nil && time.Now().Before(end); {
			index := s.drawUniformIndex()
			s.measureOperation(time.Now(), func() (Verdict, error) {
				var record client.Record
				verdict, writeErr := s.writeObject(ctx, index, false)
				if err = writeErr; err != nil {
					return verdict, err
				}
				if record, err = s.client.StatRecord(ctx, s.Dataset.GetName(index)); err == nil {
					err = s.client.AwaitProtection(ctx, record.Info)
				}
				if err != nil {
					return classifyFailure(err), err
				}
				return VerdictAnswered, nil
			}, s.series[SeriesAwaitedProtection])
		}
		return err
	})
}

// waitUntilProtected pauses the writes, and waits until every document is protected, unless its group cannot add parity. The caller resumes the writes.
func (s *scenario) waitUntilProtected(ctx context.Context) error {
	s.pauseWrites()
	if !s.client.UsesParity() {
		return nil
	}
	err := s.waitForParity(ctx, func(statuses []*protocol.GroupStatus) error {
		for id, status := range statuses {
			if status.Parity.UnprotectedCount > 0 && status.Parity.Obstacle == protocol.ObstacleNone {
				return fmt.Errorf("group %d has %d unprotected documents", id, status.Parity.UnprotectedCount)
			}
		}
		return nil
	})
	if err == nil {
		s.addFigure("all_protected_after_load_seconds", time.Since(s.result.Load.End).Seconds())
	}
	return err
}

// waitForParity waits until check accepts the statuses of all groups.
func (s *scenario) waitForParity(ctx context.Context, check func([]*protocol.GroupStatus) error) error {
	deadline := time.Now().Add(recoveryTimeout + maxParityEpochCount*s.admin.GetSettings().GetEpoch())
	for {
		statuses, err := s.collectGroupStatuses(ctx)
		if err == nil {
			err = check(statuses)
		}
		if err == nil || time.Now().After(deadline) || concurrency.SleepFor(ctx, statusPollInterval) != nil {
			return err
		}
	}
}

// collectGroupStatuses returns the status of each group, with its holders. Beside an error, those of the groups that have failed are nil.
func (s *scenario) collectGroupStatuses(ctx context.Context) ([]*protocol.GroupStatus, error) {
	statuses := make([]*protocol.GroupStatus, s.admin.GetArchive().GroupCount)
	failures := make([]error, len(statuses))
	concurrency.VisitIndexes(ctx, len(statuses), pollConcurrency, func(index int) {
		_, statuses[index], failures[index] = s.admin.GetGroupStatus(ctx, protocol.GroupID(index), protocol.GetGroupStatus{IncludeHolders: true})
	})
	return statuses, errors.Join(ctx.Err(), errors.Join(failures...))
}

func sumHolderLoads(getCount func(protocol.HolderLoad) int64, statuses ...*protocol.GroupStatus) (sum int64) {
	for _, status := range statuses {
		for _, load := range status.Holders {
			sum += getCount(load)
		}
	}
	return sum
}

// checkNoneRebuilt fails if a document was rebuilt, although no holder can have been away for the setting rebuild_after since startedAt.
// A holder that returns would then have a second copy.
func (s *scenario) checkNoneRebuilt(ctx context.Context, startedAt time.Time) error {
	var rebuiltCount uint64
	err := s.waitForParity(ctx, func(statuses []*protocol.GroupStatus) error {
		for _, status := range statuses {
			rebuiltCount += status.Parity.RebuiltCount
		}
		return nil
	})
	if rebuiltCount > 0 && time.Since(startedAt) < time.Duration(s.admin.GetSettings().RebuildDelay) {
		return fmt.Errorf("%d documents were rebuilt although their holders returned", rebuiltCount)
	}
	return err
}
