package reachability

import (
	"slices"
	"testing"
	"time"
)

func TestFullChecksOfPeersThatStartTogetherAreSpread(t *testing.T) {
	const peerCount = 12000
	var countsByMinute [2 * fullCheckInterval / time.Minute]int
	for range peerCount {
		countsByMinute[drawFullCheckInterval()/time.Minute]++
	}
	if slices.Max(countsByMinute[:]) > peerCount/8 {
		t.Errorf("the checks in each minute are %v, expected at most %d", countsByMinute, peerCount/8)
	}
}
