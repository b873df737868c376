package filetree

import (
	"strconv"
	"testing"

	"custody/internal/protocol"
)

func TestClassesTakeTurnsWithBoundedBatchesOfGrowingSizes(t *testing.T) {
	for name, testCase := range map[string]struct {
		countPerClass, expectedTurnCount int
		baseSize                         int64
	}{
		"small files fill a transfer": {countPerClass: 600, expectedTurnCount: 3, baseSize: 100},
		"medium files":                {countPerClass: 8, expectedTurnCount: 2, baseSize: 1 << 20},
		"large files go alone":        {countPerClass: 3, expectedTurnCount: 3, baseSize: 100 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			items := make([]sizedItem, testCase.countPerClass*protocol.SlotCount)
			for index := range items {
				items[index] = sizedItem{item: &importItem{Name: strconv.Itoa(index)}, size: testCase.baseSize + int64(len(items)-index)}
				items[index].objectID[len(protocol.ObjectID{})-1] = byte(index % protocol.SlotCount)
			}
			batches := interleaveClasses(items)
			if expected := testCase.expectedTurnCount * protocol.SlotCount; len(batches) != expected {
				t.Fatalf("there are %d batches, expected %d", len(batches), expected)
			}
			// The last item of each class is its smallest.
			var takenCounts [protocol.SlotCount]int
			for batchIndex, batch := range batches {
				class := batchIndex % protocol.SlotCount
				for _, item := range batch {
					takenCounts[class]++
					if expected := strconv.Itoa(len(items) - takenCounts[class]*protocol.SlotCount + class); item.Name != expected {
						t.Fatalf("batch %d has item %s, expected %s", batchIndex, item.Name, expected)
					}
				}
			}
			if takenCounts[0] != testCase.countPerClass {
				t.Errorf("class 0 has %d items, expected %d", takenCounts[0], testCase.countPerClass)
			}
		})
	}
}
