package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/test/testassert"
)

func TestBodyKeepsArrivingWhileItsConsumerPauses(t *testing.T) {
	contents := make([]byte, finalDrainedSize+3*minDrainedSize+1000)
	testassert.RequireValue(rand.NewChaCha8([32]byte{}).Read(contents))
	for _, sourceErr := range []error{io.EOF, errors.New("the checksum is wrong")} {
		synctest.Test(t, func(t *testing.T) {
			source, hasEnded, capacity := bytes.NewReader(contents), false, semaphore.NewWeighted(maxSpooledSize)
			body := (&backend{spoolBytes: capacity}).drainBody(io.MultiReader(source, endSignal(func() { hasEnded = true }), iotest.ErrReader(sourceErr)), source.Size())
			received := make([]byte, 1000)
			testassert.RequireValue(io.ReadFull(body, received))
			for intervalCount, isDrained := 1, false; !isDrained; intervalCount++ {
				time.Sleep(drainInterval)
				synctest.Wait()
				body.mutex.Lock()
				readSize := len(contents) - source.Len()
				isDrained = hasEnded
				body.mutex.Unlock()
				if readSize < intervalCount*minDrainedSize || intervalCount > 5 {
					t.Fatalf("after %d intervals the source has yielded %d bytes, expected %d in each, and then its end", intervalCount, readSize, minDrainedSize)
				}
			}
			rest, err := io.ReadAll(body)
			if !bytes.Equal(append(received, rest...), contents) || !errors.Is(cmp.Or(err, io.EOF), sourceErr) {
				t.Errorf("the body has %d further bytes and the error %v, expected the contents and %v", len(rest), err, sourceErr)
			}
			if body.stopDraining(); !capacity.TryAcquire(maxSpooledSize) {
				t.Error("the body has not released its capacity")
			}
		})
	}
}
