package holder

import (
	"testing"

	"custody/internal/protocol"
)

func TestReadBudgetLeavesCapacityBesideAPopularDocument(t *testing.T) {
	const readRate = 20 * minReadRate
	var budget readLimiter
	var removals []func()
	for index, expectedCount := range []int{10, 10, 0} {
		object, admittedCount := protocol.ObjectID{byte(index)}, 0
		for ; admittedCount < 100; admittedCount++ {
			release, err := budget.admitBody(object, 200_000, readRate)
			if err != nil {
				break
			}
			removals = append(removals, release)
		}
		if admittedCount != expectedCount {
			t.Errorf("document %d got %d reads, expected %d", index, admittedCount, expectedCount)
		}
	}
	for _, removeRead := range removals {
		removeRead()
	}
	if budget.total != 0 || budget.slotCounts[slotLargeBody] != 0 || len(budget.byObject) != 0 {
		t.Errorf("the budget is %+v after the last read, expected it empty", budget)
	}
}
