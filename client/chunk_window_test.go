package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// fillChunkWindow takes the free slots, but at most maxCount.
func fillChunkWindow(ctx context.Context, window *chunkWindow, maxCount int) (count int) {
	ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
	defer cancel()
	for count < maxCount && window.acquireSlot(ctx) == nil {
		count++
	}
	return count
}

func TestStarvedChunksAreRepeatedAmongFewerUntilOneFailsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newChunkWindow()
		var counts []int
		for isRepeated := true; isRepeated; {
			time.Sleep(time.Second)
			start, count := time.Now(), fillChunkWindow(t.Context(), window, 20)
			time.Sleep(DefaultTimeout)
			window.uplink.recordProgress()
			for range count {
				isRepeated = window.releaseStalledChunk(start, time.Second) && isRepeated
			}
			counts = append(counts, count)
		}
		if expected := []int{20, 10, 5, 2, 1}; !slices.Equal(counts, expected) {
			t.Errorf("the rounds have %v chunks, expected %v", counts, expected)
		}
		for range 8 {
			fillChunkWindow(t.Context(), window, 1)
			window.releaseStoredChunk()
		}
		start, count := time.Now(), fillChunkWindow(t.Context(), window, 20)
		time.Sleep(DefaultTimeout)
		if isRepeated := window.releaseStalledChunk(start, time.Second); count != 4 || isRepeated {
			t.Errorf("after 8 stores the window has %d slots, and on a dead link isRepeated is %t, expected 4 and false", count, isRepeated)
		}
	})
}
