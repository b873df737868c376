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
// A refused write is repeated for the default timeout of that command, which exceeds operationTimeout.
func (s *scenario) runLonePuts(ctx context.Context) error {
	if err := s.waitUntilProtected(ctx); err != nil {
		return err
	}
	return s.measureStage("lone_puts", func() (err error) {
		for end := time.Now().Add(s.Duration); err == nil && time.Now().Before(end); {
			index, start := s.drawUniformIndex(), time.Now()
			s.measureOperation(start, func() (Verdict, error) {
				var record client.Record
				verdict, writeErr := s.writeObject(ctx, index, false)
				for errors.Is(writeErr, client.ErrRefused) && ctx.Err() == nil && time.Since(start) < client.DefaultTimeout {
					verdict, writeErr = s.writeObject(ctx, index, false)
				}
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
	err := s.waitForProtection(ctx)
	if err == nil {
		s.addFigure("all_protected_after_load_seconds", time.Since(s.result.Load.End).Seconds())
	}
	return err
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
