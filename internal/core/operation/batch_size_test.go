package operation

import (
	"testing"

	"custody/internal/core/timing"
	"custody/internal/protocol"
)

func TestBatchOfLargeItemsFitsASlowUplink(t *testing.T) {
	const followerCount, uplinkRate = 4, 2e6 / 8
	var batch Batch
	for index := range maxBatchCount {
		batch.TryAdd(&Write{item: protocol.StoreItem{Object: protocol.ObjectID{byte(index)}, Attributes: make([]byte, protocol.MaxAttributesSize)}})
	}
	if seconds := followerCount * float64(batch.commandSize) / uplinkRate; seconds >= timing.ElectionTimeout.Seconds() {
		t.Errorf("replicating %d bytes takes %.1f s, expected less than the election timeout", batch.commandSize, seconds)
	}
}
