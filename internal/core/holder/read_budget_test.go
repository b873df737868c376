package holder

import (
	"testing"

	"custody/internal/protocol"
)

func TestReadBudgetLeavesRoomBesideAPopularDocument(t *testing.T) {
	const readRate = 20 * minReadRate
	var budget readBudget
	var removals []func()
	for index, expectedCount := range []int{10, 10, 0} {
		object, admittedCount := protocol.ObjectID{byte(index)}, 0
		for ; admittedCount < 100 && budget.checkRead(object, readRate) == nil; admittedCount++ {
			removals = append(removals, budget.addRead(object, 200_000))
		}
		if admittedCount != expectedCount {
			t.Errorf("document %d got %d reads, expected %d", index, admittedCount, expectedCount)
		}
	}
	for _, removeRead := range removals {
		removeRead()
	}
	if budget.total != 0 || len(budget.byObject) != 0 {
		t.Errorf("the budget is %+v after the last read, expected it empty", budget)
	}
}
