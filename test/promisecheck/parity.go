package main

import (
	"context"
	"fmt"
	"time"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/internal/core/directory"
)

// recordListingTimeout is that of the checker's "ls".
const recordListingTimeout = 5 * time.Second

// listParityRecords asks the groups, because no command lists parity objects.
func (e *experiment) listParityRecords(ctx context.Context) (records []diskCopy, err error) {
	ctx, cancel := context.WithTimeout(ctx, recordListingTimeout)
	defer cancel()
	recorded, err := e.archive.ListRecordedCopies(ctx, e.archive.Admin.GetArchive().ListGroupIDs())
	for found := range recorded {
		if found.Object.IsParity() {
			records = append(records, diskCopy{Peer: found.Peer, Object: found.Object, Transfer: found.Transfer})
		}
	}
	return records, err
}

func (e *experiment) setParity(ctx context.Context, value string) error {
	return e.issueOrder(ctx, func(saved *directory.Table, _ client.PeerID) bool {
		return saved.Orders.GetSettings().IsParityOff == (value == "off")
	}, "settings", "set", "parity="+value, "--force")
}

// runWithoutParity turns parity off, runs step once the groups have removed every stripe, and turns parity on again.
func (e *experiment) runWithoutParity(ctx context.Context, step func(context.Context) error) error {
	if err := e.setParity(ctx, "off"); err != nil {
		return err
	}
	removal, cancel := context.WithTimeout(ctx, e.epoch+rotationGracePeriod)
	defer cancel()
	err := testbed.WaitUntil(removal, func() error {
		records, err := e.listParityRecords(removal)
		if len(records) > 0 {
			return fmt.Errorf("the groups record %d parity objects after parity=off", len(records))
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := step(ctx); err != nil {
		return err
	}
	return e.setParity(ctx, "on")
}

// parityComparison has the differences between the recorded parity objects and those on the disks. Its copies have no version.
type parityComparison struct {
	RecordCount    int
	Missing, Spare []diskCopy
}

func compareParity(records, copies []diskCopy) parityComparison {
	comparison, counts := parityComparison{RecordCount: len(records)}, map[diskCopy]int{}
	for _, found := range copies {
		found.Version = 0
		counts[found]++
	}
	for _, current := range records {
		counts[current]--
	}
	for found, count := range counts {
		if count < 0 {
			comparison.Missing = append(comparison.Missing, found)
		} else if count > 0 {
			comparison.Spare = append(comparison.Spare, found)
		}
	}
	return comparison
}

// retainMismatchesOf keeps only the differences that earlier, which may be nil, has too.
// The groups replace stripes also while rotation is paused, so one scan sees some parity objects in transit.
func (c *parityComparison) retainMismatchesOf(earlier *parityComparison) {
	if earlier != nil {
		c.Missing = subtractCopies(c.Missing, subtractCopies(c.Missing, earlier.Missing))
		c.Spare = subtractCopies(c.Spare, subtractCopies(c.Spare, earlier.Spare))
	}
}

// checkSingleParityCopies requires that the disks have exactly the recorded parity objects, except those that the checker destroyed.
func checkSingleParityCopies(history *record, final *finalState) []string {
	var violations violationList
	lost := map[diskCopy]bool{}
	for found := range history.getLostCopies() {
		found.Version = 0
		lost[found] = true
	}
	for _, missing := range final.Parity.Missing {
		violations.addIf(!lost[missing], "the parity object %v is not on its disk", missing)
	}
	for _, spare := range final.Parity.Spare {
		violations.addIf(true, "the parity object %v is a duplicate, or has no record", spare)
	}
	return violations
}
