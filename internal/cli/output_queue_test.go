package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"custody/test/testassert"
)

func TestBlockedStreamLosesOnlyCountedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, droppedCount = 1 << 10, 100
		const keptCount = maxQueuedOutputSize / lineSize
		reader, writer := io.Pipe()
		queue := newOutputQueue(writer, "test")
		var expected strings.Builder
		for index := range keptCount + droppedCount {
			line := fmt.Sprintf("{%0*d\n", lineSize-2, index)
			testassert.RequireValue(io.WriteString(queue, line))
			if index < keptCount {
				expected.WriteString(line)
			}
		}
		start := time.Now()
		if queue.drainQueue(); time.Since(start) != outputDrainTimeout {
			t.Errorf("drainQueue took %s on a blocked stream, expected %s", time.Since(start), outputDrainTimeout)
		}

		go func() {
			queue.drainQueue()
			testassert.RequireValue(io.WriteString(queue, "later\n"))
			queue.drainQueue()
			_ = writer.Close()
		}()
		rest, isInOrder := strings.CutPrefix(string(testassert.RequireValue(io.ReadAll(reader))), expected.String())
		if !isInOrder || strings.Count(rest, "\n") != 2 || !strings.HasSuffix(rest, fmt.Sprintf("\"line_count\":%d}\nlater\n", droppedCount)) {
			t.Errorf("the stream ends with %.300q, expected %d lines in order, one report and the later line", rest, keptCount)
		}
	})
}
