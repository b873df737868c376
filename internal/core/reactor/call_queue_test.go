package reactor

import (
	"testing"
	"time"
)

func TestCallQueueStartsCallsByPriorityAndFreesEachSlotOnce(t *testing.T) {
	r, clock := newTestReactor()
	queue, started, finishers := r.NewCallQueue(2, time.Second), "", map[string]func(){}
	for index, priority := range []Priority{PriorityLow, PriorityLow, PriorityLow, PriorityHigh, PriorityLow} {
		name := "abcde"[index : index+1]
		queue.EnqueueCall(priority, func(done func()) { started, finishers[name] = started+name, done })
	}
	expectStarted := func(expected string) {
		t.Helper()
		if r.Flush(); started != expected {
			t.Fatalf("the started calls are %q, expected %q", started, expected)
		}
	}
	expectStarted("ab")
	clock.now = time.Second / 2
	finishers["a"]()
	expectStarted("abd")
	clock.now = time.Second // The slot of b expires.
	expectStarted("abdc")
	finishers["b"]()
	expectStarted("abdc")
	queue.DiscardWaiting(PriorityLow)
	finishers["c"]()
	expectStarted("abdc")
}
