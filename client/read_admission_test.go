package client

import (
	"testing"
	"time"
)

func TestReadBeyondTheSlotsIsRefusedAsOverloaded(t *testing.T) {
	t.Parallel()
	admission := readAdmission{slots: make(chan struct{}, 1), slotLifetime: time.Hour, maxWait: time.Millisecond}
	for range 2 {
		slot, err := admission.acquireSlot(t.Context())
		if err != nil {
			t.Fatalf("a free slot was refused: %v", err)
		}
		if _, err := admission.acquireSlot(t.Context()); GetCode(err) != CodeOverloaded {
			t.Fatalf("the second read got error %v, expected CodeOverloaded", err)
		}
		admission.releaseSlot(slot)
	}
}

func TestReadThatWaitsForTheNetworkLosesItsSlot(t *testing.T) {
	t.Parallel()
	admission := readAdmission{slots: make(chan struct{}, 1), slotLifetime: time.Millisecond, maxWait: time.Minute}
	expired, _ := admission.acquireSlot(t.Context())
	admission.slotLifetime = time.Hour
	if _, err := admission.acquireSlot(t.Context()); err != nil {
		t.Fatalf("the second read was refused: %v", err)
	}
	if admission.releaseSlot(expired); len(admission.slots) != 1 {
		t.Errorf("%d slots are in use, expected that of the second read", len(admission.slots))
	}
}
