package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/base/usage"
)

const (
	// maxQueuedOutputSize is the number of bytes that wait for a blocked stream. It holds the table of a host with 20,000 peers.
	maxQueuedOutputSize = 4 << 20
	// outputDrainTimeout is how long an exiting command waits for a stream that accepts nothing.
	outputDrainTimeout = 2 * time.Second
	// serviceAnnotation marks a command that runs until it is stopped, and whose work matters more than its output.
	serviceAnnotation = "service"
)

// markAsService makes the writes of command to stdout and stderr neither block nor end the process.
func markAsService(command *cobra.Command) *cobra.Command {
	command.Annotations = map[string]string{serviceAnnotation: "true"}
	return command
}

// queueOutput puts an outputQueue before each stream. Ctrl-S on a terminal, or a hung log collector, would otherwise
// stop a peer in a log call, in the middle of its evacuation.
func (a *application) queueOutput() {
	// Ctrl-C also ends the reader of a pipe, as in "custody peer 2>&1 | tee", and the handoffs must outlast it.
	signal.Ignore(syscall.SIGPIPE)
	stdout, stderr := newOutputQueue(a.stdout.Writer, "stdout"), newOutputQueue(a.stderr, "stderr")
	a.stdout.Writer, a.stderr, a.outputQueues = stdout, stderr, []*outputQueue{stdout, stderr}
}

// outputQueue is a writer that never blocks and never fails. It drops the writes that its stream does not take,
// counts their lines, and reports the count on the stream once that accepts writes again. It is safe for concurrent use.
type outputQueue struct {
	stream     io.Writer
	streamName string
	progress   chan struct{} // Receives a value, unless it has one, after each write to stream.

	mutex        sync.Mutex
	queued       [][]byte // The first element is being written.
	queuedSize   int
	droppedCount int // Lines that no report has counted.
}

func newOutputQueue(stream io.Writer, streamName string) *outputQueue {
	return &outputQueue{stream: stream, streamName: streamName, progress: make(chan struct{}, 1)}
}

func (q *outputQueue) Write(data []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	// After a drop, the queue first empties, so that the report marks the one gap.
	if len(q.queued) > 0 && (q.droppedCount > 0 || q.queuedSize+len(data) > maxQueuedOutputSize) {
		q.droppedCount += q.countDroppedLines(data)
		return len(data), nil
	}
	q.appendWrite(bytes.Clone(data))
	if len(q.queued) == 1 {
		go q.writeQueued(q.queued[0])
	}
	return len(data), nil
}

func (q *outputQueue) appendWrite(data []byte) {
	q.queued, q.queuedSize = append(q.queued, data), q.queuedSize+len(data)
}

func (q *outputQueue) countDroppedLines(data []byte) int {
	lineCount := bytes.Count(data, []byte("\n"))
	usage.AddCount(usage.DroppedLines, q.streamName, lineCount)
	return lineCount
}

// writeQueued writes data, the first element of the queue, and then the others until the queue is empty.
func (q *outputQueue) writeQueued(data []byte) {
	for hasNext := true; hasNext; {
		if _, err := q.stream.Write(data); err != nil {
			q.countDroppedLines(data) // A failing stream could take no report either.
		}
		data, hasNext = q.advanceQueue()
		select {
		case q.progress <- struct{}{}:
		default:
		}
	}
}

func (q *outputQueue) advanceQueue() (next []byte, hasNext bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	written := q.queued[0]
	q.queued[0] = nil
	q.queued, q.queuedSize = q.queued[1:], q.queuedSize-len(written)
	if len(q.queued) == 0 && q.droppedCount > 0 {
		q.appendWrite(formatDropReport(q.droppedCount, bytes.HasPrefix(written, []byte("{"))))
		q.droppedCount = 0
	}
	if len(q.queued) == 0 {
		return nil, false
	}
	return q.queued[0], true
}

// formatDropReport returns a log record in the format of the lines before it.
func formatDropReport(lineCount int, isJSON bool) []byte {
	var report bytes.Buffer
	slog.New(newLogHandler(&report, isJSON, nil)).Warn("lines were dropped, because this stream was blocked", "line_count", lineCount)
	return report.Bytes()
}

// drainQueue returns when the queue is empty, or its stream has accepted nothing for outputDrainTimeout.
func (q *outputQueue) drainQueue() {
	for !q.isEmpty() {
		select {
		case <-q.progress:
		case <-time.After(outputDrainTimeout):
			return
		}
	}
}

func (q *outputQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.queued) == 0
}
