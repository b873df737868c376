package holder

import (
	"math"
	"testing"

	"custody/internal/protocol"
)

func TestClampRange(t *testing.T) {
	for requested, expected := range map[[2]int64][2]int64{
		{0, -1}: {0, 10}, {4, 3}: {4, 3}, {-5, 3}: {0, 3}, {4, math.MaxInt64}: {4, 6}, {math.MaxInt64, 1}: {10, 0},
	} {
		offset, length := clampRange(&protocol.ReadRequest{Offset: requested[0], Length: requested[1]}, 10)
		if actual := [2]int64{offset, length}; actual != expected {
			t.Errorf("range %v of 10 bytes is %v, expected %v", requested, actual, expected)
		}
	}
}
