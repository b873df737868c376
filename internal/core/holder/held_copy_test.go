package holder

import (
	"reflect"
	"testing"
	"time"

	"custody/internal/core/retention"
	"custody/internal/protocol"
)

func expectEqual[Value any](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// addCurrentBatch adds one current copy for each size to group 0. The transfer is also the deadline in seconds.
func addCurrentBatch(inventory *Inventory, transfer protocol.TransferID, sizes ...int64) *batch {
	stored := StoredBatch{Transfer: transfer}
	for index, size := range sizes {
		stored.Labels = append(stored.Labels, protocol.Label{Object: protocol.ObjectID{byte(transfer), byte(index)}, Transfer: transfer, Size: size})
	}
	added := inventory.addBatch(stored, holdState{deadline: time.Duration(transfer) * time.Second})
	for _, held := range added.copies {
		held.setPhase(phaseCurrent)
	}
	return added
}

func TestInventoryKeepsItsTotalsAndOrderUntilTheLastCopyLeaves(t *testing.T) {
	inventory := newInventory(1)
	later, earlier := addCurrentBatch(inventory, 9, 10, 20), addCurrentBatch(inventory, 5, 300)
	absent := later.addAbsentCopy(protocol.CopyRef{Object: protocol.ObjectID{1}, Transfer: 9})
	expectEqual(t, "the first transfer", inventory.batches[0].transfer, 5)
	expectEqual(t, "the load", inventory.load, load{3, 330, 0, 0, 0})
	expectEqual(t, "the group's copy count", inventory.countGroupCopies(0), 4)

	inventory.removeCopies([]*heldCopy{later.copies[0], absent, earlier.copies[0]})
	expectEqual(t, "the remaining load", inventory.load, load{1, 20, 0, 0, 0})
	expectEqual(t, "the current load", load{objectCount: later.currentCount, byteCount: later.currentSize}, load{objectCount: 1, byteCount: 20})
	expectEqual(t, "the batch count", len(inventory.batches), 1)

	inventory.removeCopies([]*heldCopy{later.copies[0]})
	expectEqual(t, "the count of batches and groups", len(inventory.batches)+len(inventory.groups), 0)
}

func TestActionAdvancesACopy(t *testing.T) {
	type state struct {
		phase     copyPhase
		condition copyCondition
	}
	const hold, quarantine = retention.ActionHold, retention.ActionQuarantine
	for name, example := range map[string]struct {
		before, after                   state
		action                          retention.CopyAction
		isAbsent, isDue, isCheckPending bool
		expectedLists                   []string
	}{
		"confirmed":                     {action: hold, after: state{phase: phaseCurrent}},
		"confirmed before a next check": {action: hold, isCheckPending: true},
		"confirmed during a handoff":    {action: retention.ActionAwaitHandoff, before: state{phase: phaseSending}, after: state{phase: phaseSending}},
		"adopted":                       {action: hold, before: state{phase: phaseQuarantined}, after: state{phase: phaseCurrent}},
		"damaged":                       {action: hold, before: state{condition: conditionDamaged}, after: state{condition: conditionDamaged}, expectedLists: []string{"unreported"}},
		"recorded as damaged":           {action: hold, before: state{condition: conditionRecorded}, after: state{condition: conditionRecorded}},
		"damaged and adopted": {
			action: hold, before: state{phaseQuarantined, conditionRecorded}, after: state{condition: conditionReported}, expectedLists: []string{"unreported"},
		},
		"obsolete":         {action: retention.ActionWipe, expectedLists: []string{"obsolete"}},
		"unknown":          {action: retention.ActionWait, expectedLists: []string{"undecided"}},
		"pending":          {action: retention.ActionEndTransfer, expectedLists: []string{"undecided", "pending"}},
		"spare":            {action: retention.ActionRescue, expectedLists: []string{"undecided", "spares"}},
		"unadopted":        {action: retention.ActionAwaitAdoption, expectedLists: []string{"undecided"}},
		"orphaned":         {action: quarantine, after: state{phase: phaseQuarantined}, expectedLists: []string{"quarantined"}},
		"orphaned and due": {action: quarantine, isDue: true, before: state{phase: phaseQuarantined}, expectedLists: []string{"undecided", "spares"}},
		"orphaned and damaged": {
			action: quarantine, isDue: true, before: state{condition: conditionDamaged}, after: state{phaseQuarantined, conditionDamaged},
			expectedLists: []string{"quarantined", "unreported"},
		},
		"spare and absent": {
			action: retention.ActionRescue, isAbsent: true, before: state{condition: conditionDamaged}, after: state{condition: conditionDamaged},
			expectedLists: []string{"unrecoverable"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			held := &heldCopy{
				batch: &batch{check: batchCheck{isNeeded: example.isCheckPending}}, phase: example.before.phase, condition: example.before.condition,
				status: example.action.GetStatus(), isAbsent: example.isAbsent,
			}
			var next followUps
			next.addCopy(held, example.action, func(*batch) bool { return example.isDue })
			var lists []string
			for field, list := range reflect.ValueOf(next).Fields() {
				if list.Len() > 0 {
					lists = append(lists, field.Name)
				}
			}
			expectEqual(t, "the state", state{held.phase, held.condition}, example.after)
			expectEqual(t, "the follow-up", lists, example.expectedLists)
		})
	}
}

func TestCheckTakesTheEarliestRequestsThatFit(t *testing.T) {
	inventory, half := newInventory(1), make([]int64, protocol.MaxCopyRefCount/2)
	late, first, second, committing := addCurrentBatch(inventory, 1, 0), addCurrentBatch(inventory, 2, half...), addCurrentBatch(inventory, 3, half...), addCurrentBatch(inventory, 4, 0)
	late.check, first.check, second.check, committing.check = batchCheck{true, 9}, batchCheck{true, 1}, batchCheck{true, 2}, batchCheck{true, 0}
	committing.arrival.phase = arrivalCommitting
	expectEqual(t, "the size of the first check", len(takeDueCopies(inventory.batches)), protocol.MaxCopyRefCount)
	expectEqual(t, "the second check", getRefs(takeDueCopies(inventory.batches)), getRefs(late.copies))
	expectEqual(t, "the size of the third check", len(takeDueCopies(inventory.batches)), 0)
}

func TestOnlyANewLossOfAnEarlierProcessIsAFault(t *testing.T) {
	losses := newLossFilter(DamageRecord{LostTransfers: TransferLimits{}.Include(0, 10).Include(0, 5)}, 0)
	losses.recordReceipt(0, 30)
	losses.recordReceipt(0, 20)
	for transfer, expected := range map[protocol.TransferID]bool{5: false, 10: false, 11: true, 19: true, 20: false, 40: false} {
		expectEqual(t, "isNewFault", losses.isNewFault(0, transfer), expected)
	}
	expectEqual(t, "isNewFault in another group", losses.isNewFault(1, 5), true)
	cleared := newLossFilter(DamageRecord{ClearedLabelCount: 2}, 2)
	expectEqual(t, "isNewFault beside cleared labels", cleared.isNewFault(0, 5), false)
}
