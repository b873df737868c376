package client

import (
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/protocol"
)

func TestReadLimiterBoundsEachDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := readLimiter{queues: map[readDestination]*readQueue{}}
		var releases []func(error)
		expectCode := func(group GroupID, expected Code) {
			t.Helper()
			release, err := limiter.acquireSlot(t.Context(), readDestination{peer: 1, group: group}, time.Second)
			if GetCode(err) != expected {
				t.Fatalf("error is %v, expected code %s", err, expected)
			}
			if err == nil {
				releases = append(releases, release)
			}
		}
		for range maxPendingReadCount {
			expectCode(0, CodeOK)
		}
		expectCode(0, CodeOverloaded)
		expectCode(1, CodeOK)
		time.AfterFunc(time.Millisecond, func() { releases[0](nil) })
		expectCode(0, CodeOK)
		time.AfterFunc(time.Millisecond, func() { releases[1](protocol.NewError(CodeUnreachable, "no reply")) })
		expectCode(0, CodeUnreachable)
		expectCode(0, CodeOK)
		for _, release := range releases[2:] {
			release(nil)
		}
		if count := len(limiter.queues); count != 0 {
			t.Errorf("%d queues remain, expected 0", count)
		}
	})
}

func TestReadLimiterScalesWithTheFastestReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := readLimiter{queues: map[readDestination]*readQueue{}}
		limiter.recordReply(3 * limitScaleUnit)
		limiter.recordReply(time.Minute)
		slotCount := 0
		for ; ; slotCount++ {
			if _, err := limiter.acquireSlot(t.Context(), readDestination{peer: 1}, time.Second); err != nil {
				break
			}
		}
		if slotCount != 3*maxPendingReadCount {
			t.Errorf("%d reads got a slot, expected %d", slotCount, 3*maxPendingReadCount)
		}
	})
}
