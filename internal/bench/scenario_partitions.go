package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/bench/testbed"
	"custody/internal/protocol"
)

// maxStaleCount bounds the objects that ScenarioStaleHolder overwrites.
const maxStaleCount = 1000

// afterHealPeriod is the longest time for which ScenarioSplit keeps reading after the heal, unless the cleanup takes longer.
const afterHealPeriod = 30 * time.Second

// runSplit separates 40% of the peers from the rest for Duration. It checks that rotation continues on
// both sides, and measures the time from the heal until nothing that the split interrupted is left.
func (s *scenario) runSplit(ctx context.Context) error {
	minority := s.drawPeers(len(s.local.GetPeers()) * 2 / 5)
	defer s.local.Heal()
	err := s.measureStage("split", func() error {
		s.local.Partition(minority...)
		return concurrency.SleepFor(ctx, s.Duration)
	})
	if err != nil {
		return err
	}
	overdueErr := s.checkRotationOnBothSides(ctx, minority)
	end := time.Now().Add(min(s.Duration, afterHealPeriod))
	return errors.Join(overdueErr, s.measureHeal(ctx, s.local.GetPeers()), concurrency.SleepUntil(ctx, end))
}

// checkRotationOnBothSides fails if an object is overdue although its holder is on the side of its group's majority.
func (s *scenario) checkRotationOnBothSides(ctx context.Context, minority []*testbed.Peer) error {
	isInMinority := map[protocol.PeerID]bool{}
	for _, peer := range minority {
		isInMinority[peer.ID] = true
	}
	var movableCount, overdueCount atomic.Int64
	_, err := waitForEach(ctx, time.Now(), recoveryTimeout, s.admin.GetArchive().ListGroupIDs(), func(ctx context.Context, id protocol.GroupID) error {
		group, status, err := s.admin.GetGroupStatus(ctx, id, protocol.GetGroupStatus{IncludeHolders: true})
		if err != nil {
			return err
		}
		for _, load := range status.Holders {
			if isInMinority[load.Holder] == isInMinority[*group.Leader] {
				movableCount.Add(load.ObjectCount)
				overdueCount.Add(load.OverdueCount)
			}
		}
		return nil
	})
	s.addFigure("split_objects_with_their_majority_percent", 100*computeRatio(movableCount.Load(), s.objectCount))
	s.addFigure("split_overdue_with_their_majority_count", float64(overdueCount.Load()))
	if err == nil && overdueCount.Load() > 0 {
		return fmt.Errorf("%d objects are overdue although their holders reach a witness majority", overdueCount.Load())
	}
	return err
}

// runStaleHolder overwrites objects of a peer that is cut off for Duration,
// and measures the time from the heal until it has wiped the replaced copies.
func (s *scenario) runStaleHolder(ctx context.Context) error {
	peer := s.drawPeers(1)[0]
	defer s.local.Heal()
	err := s.measureStage("cut", func() error {
		end := time.Now().Add(s.Duration)
		s.local.CutOff(peer)
		indexes, err := s.findHeldObjects(peer)
		if err != nil {
			return err
		}
		concurrency.VisitIndexes(ctx, min(len(indexes), maxStaleCount), s.Concurrency, func(position int) {
			s.measureOperation(time.Now(), func() (Verdict, error) { return s.writeObject(ctx, indexes[position], false) }, &s.writes)
		})
		return concurrency.SleepUntil(ctx, end)
	})
	if err != nil {
		return err
	}
	return s.measureHeal(ctx, []*testbed.Peer{peer})
}

// findHeldObjects returns the indexes of the objects that have a copy on a peer's disk.
func (s *scenario) findHeldObjects(peer *testbed.Peer) (indexes []int, err error) {
	copies, err := peer.ListCopies()
	isHeld := map[protocol.ObjectID]bool{}
	for _, held := range copies {
		isHeld[held.Label.Object] = true
	}
	for index := range s.Dataset.ObjectCount {
		if isHeld[s.client.GetObjectID(s.Dataset.GetName(index))] {
			indexes = append(indexes, index)
		}
	}
	return indexes, err
}

// measureHeal heals the network, and waits until every earlier transfer is resolved
// and every copy on peers that was not current before the heal is wiped or current.
func (s *scenario) measureHeal(ctx context.Context, peers []*testbed.Peer) error {
	spare, err := testbed.ScanDisks(peers...)
	if err == nil {
		err = s.discardCurrentCopies(ctx, spare)
	}
	if err == nil {
		err = s.discardWipedCopies(spare)
	}
	if err != nil {
		return err
	}
	s.addFigure("heal_spare_copy_count", float64(len(spare)))
	return s.measureStage("heal", func() error {
		healedAt := time.Now()
		s.local.Heal()
		s.isHealed.Store(true)
		return waitForRecovery(ctx, func(ctx context.Context) error {
			if err := errors.Join(s.discardWipedCopies(spare), s.discardCurrentCopies(ctx, spare)); err != nil {
				return err
			}
			for example := range spare {
				return fmt.Errorf("%d spare copies remain, such as %s", len(spare), example)
			}
			return s.checkTransfersResolved(ctx, healedAt)
		})
	})
}

// discardCurrentCopies removes the copies that are current from the set.
func (s *scenario) discardCurrentCopies(ctx context.Context, copies testbed.CopySet) error {
	groups := map[protocol.GroupID]bool{}
	for element := range copies {
		groups[element.Group] = true
	}
	recorded, err := s.local.ListRecordedCopies(ctx, slices.Collect(maps.Keys(groups)))
	maps.DeleteFunc(copies, func(element testbed.Copy, _ bool) bool { return recorded[element] })
	return err
}

// discardWipedCopies removes the copies that are no longer on a disk from the set.
func (s *scenario) discardWipedCopies(copies testbed.CopySet) error {
	isInvolved := map[protocol.PeerID]bool{}
	for element := range copies {
		isInvolved[element.Peer] = true
	}
	stored, err := testbed.ScanDisks(slices.DeleteFunc(s.local.GetPeers(), func(peer *testbed.Peer) bool { return !isInvolved[peer.ID] })...)
	if err == nil {
		maps.DeleteFunc(copies, func(element testbed.Copy, _ bool) bool { return !stored[element] })
	}
	return err
}

func (s *scenario) checkTransfersResolved(ctx context.Context, preparedBefore time.Time) error {
	transfers, unresponsiveGroupCount, err := s.admin.ListTransfers(ctx)
	switch {
	case err != nil:
		return err
	case unresponsiveGroupCount > 0:
		return fmt.Errorf("%d groups have no majority", unresponsiveGroupCount)
	case len(transfers) > 0 && transfers[0].PreparedAt.Before(preparedBefore):
		return fmt.Errorf("transfer %d of group %d is still pending", transfers[0].ID, transfers[0].Group)
	default:
		return nil
	}
}
