package placement

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestCongestedSearchRaisesOnlyItsLimitInBytes(t *testing.T) {
	const byteCap = MaxShareFactor * 10e6
	for firstByteCount, expectedByteCount := range map[int64]int64{0: 0, 12e6: 16e6, byteCap - 1: byteCap} {
		actual := Progress{Scale: testScale, IsCongested: true}.chooseShareLimit([]Candidate{{}}, protocol.ShareLimit{ByteCount: firstByteCount, UploadDuration: time.Minute})
		if expected := (protocol.ShareLimit{ByteCount: expectedByteCount, UploadDuration: time.Minute}); actual != expected {
			t.Errorf("the limit for %d bytes is %+v, expected %+v", firstByteCount, actual, expected)
		}
	}
}
