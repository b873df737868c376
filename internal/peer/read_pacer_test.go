package peer

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/protocol"
)

const pacedTestRate = 200_000

// measurePacing returns the bytes that one derivation sends in duration, and those of readCount reads of different documents.
func measurePacing(t *testing.T, readCount int, duration time.Duration) (derivedByteCount, readByteCount int64) {
	byteCounts := make([]int64, 1+readCount)
	synctest.Test(t, func(*testing.T) {
		var pacer readPacer
		var connections sync.WaitGroup
		deadline, column := time.Now().Add(duration), make([]byte, 4096)
		for index := range byteCounts {
			writer := &pacedWriter{
				destination: io.Discard, rate: pacedTestRate, getRate: func() int64 { return pacedTestRate }, flush: func() {}, isForDerivation: index == 0,
			}
			connections.Go(func() {
				for count := 0; time.Now().Before(deadline); count++ {
					_ = pacer.paceBody(protocol.ObjectID{byte(index), byte(count)}, writer, func(paced io.Writer) error {
						_, err := paced.Write(column)
						return err
					})
				}
				byteCounts[index] = writer.byteCount
			})
		}
		connections.Wait()
	})
	for _, count := range byteCounts[1:] {
		readByteCount += count
	}
	return byteCounts[0], readByteCount
}

func TestDerivationHasNoBurst(t *testing.T) {
	derived, _ := measurePacing(t, 0, 10*time.Second)
	if derived < 7*pacedTestRate || derived > 10*pacedTestRate {
		t.Errorf("a derivation sends %d bytes in 10 s, expected 70 to 100%% of %d bytes per second", derived, pacedTestRate)
	}
}

func TestDerivationTakesTurnsWithReads(t *testing.T) {
	const seconds, readCount = 300, 4
	derived, readByteCount := measurePacing(t, readCount, seconds*time.Second)
	if minimum := int64(seconds * pacedTestRate / (readCount + 2)); derived < minimum {
		t.Errorf("a derivation sends %d bytes beside %d reads, expected at least %d", derived, readCount, minimum)
	}
	if maximum := int64((seconds + readBurstDuration.Seconds() + 1) * pacedTestRate); derived+readByteCount > maximum {
		t.Errorf("reads and the derivation send %d bytes, expected at most %d", derived+readByteCount, maximum)
	}
}
