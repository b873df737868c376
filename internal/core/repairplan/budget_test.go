package repairplan

import (
	"slices"
	"testing"
	"time"
)

func TestAllowanceBoundsTheParityOfEarlyStripes(t *testing.T) {
	const loneParitySize = 11 * testSize
	budget := Budget{Epoch: 100 * time.Second, EpochSize: 10 * loneParitySize}
	var allowance Allowance
	takenCount := 0
	for second := range 301 {
		takenCount += len(allowance.TakeDocuments([]Document{newDocument(second, 0, testSize)}, budget, time.Hour+time.Duration(second)*time.Second))
	}
	if takenCount != 40 {
		t.Errorf("took %d documents in three epochs, expected 40: a full bucket of 10, and 10 in each epoch", takenCount)
	}
}

func TestDocumentAboveTheAllowanceDelaysNoOther(t *testing.T) {
	small, large := newDocument(1, 0, testSize), newDocument(2, 1, 1000*testSize)
	taken := new(Allowance).TakeDocuments([]Document{large, small}, Budget{Epoch: time.Minute, EpochSize: 100 * testSize}, 0)
	if !slices.Equal(taken, []Document{small}) {
		t.Errorf("took %+v, expected only the small document", taken)
	}
}
