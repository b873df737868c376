package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"strings"
	"sync"
	"syscall"
	"time"

	"custody/client"
)

// maxReadAttemptCount bounds the restarts of a read whose document is overwritten while it streams.
const maxReadAttemptCount = 10

// readObject reads one object and checks the answer. The error explains any verdict but VerdictAnswered.
func (b *benchmark) readObject(ctx context.Context, index int) (Verdict, error) {
	return b.readObjectWith(index, newOpener(ctx, b.client))
}

// opener begins a read of the document with a name, and returns once its first byte has arrived.
type opener func(name string) (io.ReadCloser, error)

func newOpener(ctx context.Context, archive *client.Client) opener {
	return func(name string) (io.ReadCloser, error) { return archive.Get(ctx, name, client.GetOptions{}) }
}

func (b *benchmark) readObjectWith(index int, open opener) (Verdict, error) {
	floor, _ := b.oracle.getFloor(index)
	writeNumber, err := b.downloadObject(index, open)
	for attempt := 1; client.GetCode(err) == client.CodeSuperseded && attempt < maxReadAttemptCount; attempt++ {
		writeNumber, err = b.downloadObject(index, open)
	}
	switch {
	case err == nil:
		err = b.oracle.checkContents(index, floor, writeNumber)
	case errors.Is(err, client.ErrNotFound):
		err = b.oracle.checkAbsence(index, floor)
	case !errors.Is(err, errUnknownContents):
		return classifyFailure(err), err
	}
	if err != nil {
		return VerdictWrong, fmt.Errorf("get %s: %w", b.Dataset.GetName(index), err)
	}
	return VerdictAnswered, nil
}

func (b *benchmark) downloadObject(index int, open opener) (writeNumber int, err error) {
	reader, err := open(b.Dataset.GetName(index))
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return b.Dataset.IdentifyWrite(index, reader)
}

// errWritePending is returned by writeObject without sending anything.
var errWritePending = errors.New("an earlier write of the object is pending")

// writeObject overwrites an object, or deletes one that exists.
func (b *benchmark) writeObject(ctx context.Context, index int, isDelete bool) (Verdict, error) {
	writeNumber, isAccepted := b.oracle.beginWrite(index, isDelete)
	if !isAccepted {
		return VerdictNotSent, errWritePending
	}
	name := b.Dataset.GetName(index)
	var err error
	if isDelete {
		err = b.client.Delete(ctx, name, client.DeleteOptions{})
	} else {
		_, err = b.client.Put(ctx, name, b.Dataset.OpenDocument(index, writeNumber), client.PutOptions{})
	}
	outcome, verdict := outcomeAcknowledged, VerdictAnswered
	if errors.Is(err, client.ErrOutcomeUnknown) {
		outcome, verdict = outcomeUnknown, VerdictOutcomeUnknown
	} else if err != nil {
		outcome, verdict = outcomeRefused, classifyFailure(err)
	}
	if contradiction := b.oracle.finishWrite(index, writeNumber, outcome); contradiction != nil {
		return VerdictWrong, fmt.Errorf("%w: %w", contradiction, err)
	}
	return verdict, err
}

// classifyFailure returns the verdict on a failed operation whose object exists.
func classifyFailure(err error) Verdict {
	switch client.GetCode(err) {
	case client.CodeHolderUnreachable:
		return VerdictHolderUnreachable
	case client.CodeNoMajority:
		return VerdictNoMajority
	case client.CodeMissing, client.CodeCorrupt:
		return VerdictLost
	case client.CodeNotFound:
		return VerdictWrong
	default:
		return VerdictOtherRefusal
	}
}

// operationCounter accumulates the results of concurrent operations.
type operationCounter struct {
	mutex      sync.Mutex
	operations Operations
}

func (c *operationCounter) recordOperation(verdict Verdict, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.operations.addCount(verdict, 1)
	if verdict == VerdictAnswered {
		c.operations.Latency.Record(latency, 1)
	}
}

// takeOperations returns what was recorded since the previous call.
func (c *operationCounter) takeOperations() *Operations {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.operations
	c.operations = Operations{}
	return &taken
}

// intervalCounters counts each operation in the Interval in which it began.
type intervalCounters struct {
	mutex    sync.Mutex
	counters map[int64]*operationCounter // By the start of the Interval, in nanoseconds since 1970.
}

func (c *intervalCounters) getCounter(intervalStart time.Time) *operationCounter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := intervalStart.UnixNano()
	if c.counters[key] == nil {
		c.counters[key] = new(operationCounter)
	}
	return c.counters[key]
}

// moveOperations adds the operations that have returned. If isFinal is set, those that began after the last Interval count in that one.
func (c *intervalCounters) moveOperations(intervals []Interval, isFinal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for start, counter := range c.counters {
		index := sort.Search(len(intervals), func(index int) bool { return intervals[index].getEnd().UnixNano() > start })
		if isFinal {
			index = min(index, len(intervals)-1)
		}
		if index >= 0 && index < len(intervals) {
			intervals[index].Flows.Reads.addTotals(counter.takeOperations())
		}
	}
}

// operationResult is the result of one read or write.
type operationResult struct {
	verdict Verdict
	err     error
	latency time.Duration
}

// hasDeadHolder reports whether the machine of the confirmed holder refused the connection. Neither overload nor a partition does that.
// A read that ends at its timeout may name a former holder.
func (r operationResult) hasDeadHolder() bool {
	return r.verdict == VerdictHolderUnreachable && r.latency < operationTimeout && strings.Contains(r.err.Error(), syscall.ECONNREFUSED.Error())
}

// runOperation measures the latency since scheduledAt.
func runOperation(scheduledAt time.Time, operation func() (Verdict, error)) operationResult {
	verdict, err := operation()
	return operationResult{verdict: verdict, err: err, latency: time.Since(scheduledAt)}
}

// measureOperation runs operation and records its result.
func (b *benchmark) measureOperation(scheduledAt time.Time, operation func() (Verdict, error), counters ...*operationCounter) {
	b.recordResult(runOperation(scheduledAt, operation), counters...)
}

func (b *benchmark) recordResult(finished operationResult, counters ...*operationCounter) {
	for _, counter := range counters {
		counter.recordOperation(finished.verdict, finished.latency)
		if finished.hasDeadHolder() {
			counter.mutex.Lock()
			counter.operations.DeadHolderCount++
			counter.mutex.Unlock()
		}
	}
	if finished.err != nil {
		b.updateResult(func(result *Result) { result.addExample(finished.verdict, finished.err.Error()) })
	}
}
