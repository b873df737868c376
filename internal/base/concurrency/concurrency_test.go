package concurrency

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestVisitIndexesVisitsEachOnceWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visitCounts, start := make([]int, 10), time.Now()
		VisitIndexes(t.Context(), len(visitCounts), 3, func(index int) {
			visitCounts[index]++
			time.Sleep(time.Second)
		})
		if elapsed := time.Since(start); elapsed != 4*time.Second || !slices.Equal(visitCounts, slices.Repeat([]int{1}, 10)) {
			t.Errorf("visit counts are %v after %s of simulated time, expected all 1 after 4s", visitCounts, elapsed)
		}
	})
}

func TestVisitItemsReturnsTheErrorThatCancelledTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := VisitItems(t.Context(), []error{nil, io.EOF, nil}, 2, func(ctx context.Context, index int, failure error) error {
			if index == 2 {
				t.Error("an item was visited after the failure")
			}
			if failure != nil {
				return failure
			}
			return SleepFor(ctx, time.Hour)
		})
		if elapsed := time.Since(start); !errors.Is(err, io.EOF) || elapsed != 0 {
			t.Errorf("error is %v after %s of simulated time, expected %v at once", err, elapsed, io.EOF)
		}
	})
}
