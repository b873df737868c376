// Package history records what clients send and get back, and checks that the record is linearizable.
package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"custody/client"
)

// absent is the value of a name that has no document. Stored values are never empty.
const absent = ""

const (
	checkTimeout = time.Minute
	// maxListedCount bounds the operations that the error of Check lists.
	maxListedCount = 60
)

// access is one operation on a register: a write of value, or a read that returned it.
type access struct {
	isWrite bool
	value   string
	// needsDocument marks a delete that succeeded, which it can only if the name exists.
	needsDocument bool
	isDeferred    bool // See deferUnknownWrites.
}

// register also counts the deferred writes that have been sent and have not taken effect.
type register struct {
	value                                 string
	deferredPutCount, deferredDeleteCount int
}

var registerModel = porcupine.Model{
	Init: func() any { return register{value: absent} },
	Step: func(state, input, _ any) (bool, any) {
		next, operation := state.(register), input.(access)
		switch {
		case operation.isDeferred && operation.value == absent:
			next.deferredDeleteCount++
		case operation.isDeferred:
			next.deferredPutCount++
		case operation.needsDocument && next.value == absent:
			next.deferredPutCount--
		case operation.isWrite:
			next.value = operation.value
		case operation.value == absent && next.value != absent:
			next.value = absent
			next.deferredDeleteCount--
		default:
			return next.value == operation.value, next
		}
		return next.deferredPutCount >= 0 && next.deferredDeleteCount >= 0, next
	},
}

// deferUnknownWrites keeps the search from trying every subset of the writes with an unknown outcome. A put whose value nobody has read
// can matter only to a successful delete, and such a delete only to a "not found". Each becomes a credit, from its start on, for that operation.
func deferUnknownWrites(operations []porcupine.Operation) []porcupine.Operation {
	isRead := map[string]bool{}
	for _, operation := range operations {
		if input := operation.Input.(access); !input.isWrite && input.value != absent {
			isRead[input.value] = true
		}
	}
	operations = slices.Clone(operations)
	for index, operation := range operations {
		if input := operation.Input.(access); operation.Return == math.MaxInt64 && !isRead[input.value] {
			input.isDeferred = true
			operations[index].Input, operations[index].Return = input, operation.Call
		}
	}
	return operations
}

// Recorder is the history of some names that start absent. It is safe for concurrent use.
type Recorder struct {
	origin time.Time

	mutex      sync.Mutex
	operations map[string][]porcupine.Operation
	values     map[string]string // One copy of each distinct value, however many reads return it.
	failures   []error
}

// NewRecorder returns an empty history.
func NewRecorder() *Recorder {
	return &Recorder{origin: time.Now(), operations: map[string][]porcupine.Operation{}, values: map[string]string{}}
}

// Put stores value, which must not be empty, and records the result.
func (r *Recorder) Put(ctx context.Context, archive *client.Client, name, value string) error {
	finish := r.BeginPut(name, value)
	_, err := archive.Put(ctx, name, strings.NewReader(value), client.PutOptions{})
	finish(err)
	return err
}

// Delete removes a document and records the result.
func (r *Recorder) Delete(ctx context.Context, archive *client.Client, name string) error {
	finish := r.BeginDelete(name)
	err := archive.Delete(ctx, name, client.DeleteOptions{})
	finish(err)
	return err
}

// Get reads a document and records the result.
func (r *Recorder) Get(ctx context.Context, archive *client.Client, name string, options client.GetOptions) error {
	finish := r.BeginGet(name)
	var contents bytes.Buffer
	reader, err := archive.Get(ctx, name, options)
	if err == nil {
		_, err = io.Copy(&contents, reader)
		reader.Close()
	}
	if ctx.Err() == nil {
		finish(contents.String(), err)
	}
	return err
}

// BeginPut records the start of a put that the caller makes, and returns the function that records its result.
func (r *Recorder) BeginPut(name, value string) func(error) {
	start := time.Since(r.origin)
	return func(err error) { r.recordResult(name, start, access{isWrite: true, value: value}, err) }
}

// BeginDelete is like BeginPut for a delete.
func (r *Recorder) BeginDelete(name string) func(error) {
	start := time.Since(r.origin)
	return func(err error) { r.recordResult(name, start, access{isWrite: true, needsDocument: err == nil}, err) }
}

// BeginGet is like BeginPut for a read.
func (r *Recorder) BeginGet(name string) func(contents string, err error) {
	start := time.Since(r.origin)
	return func(contents string, err error) {
		if err == nil && contents == absent {
			err = fmt.Errorf("get %s returned an empty document", name)
		}
		r.recordResult(name, start, access{value: contents}, err)
	}
}

// recordResult omits a refused operation, so that any effect of it makes the history illegal.
func (r *Recorder) recordResult(name string, start time.Duration, operation access, err error) {
	end := int64(time.Since(r.origin))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
	case errors.Is(err, client.ErrNotFound):
		operation = access{value: absent}
	case errors.Is(err, client.ErrOutcomeUnknown) && operation.isWrite:
		end = math.MaxInt64
	case errors.Is(err, client.ErrRefused):
		return
	default:
		r.failures = append(r.failures, err)
		return
	}
	if _, isKnown := r.values[operation.value]; !isKnown {
		r.values[operation.value] = operation.value
	}
	operation.value = r.values[operation.value]
	r.operations[name] = append(r.operations[name], porcupine.Operation{Input: operation, Call: int64(start), Return: end})
}

// CountOperations returns the number of operations that were not refused.
func (r *Recorder) CountOperations() (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, operations := range r.operations {
		count += len(operations)
	}
	return count
}

// Check fails if the history of a name is not linearizable, or if an operation failed in an undocumented way.
func (r *Recorder) Check() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.failures) > 0 {
		return fmt.Errorf("%d operations were neither answered nor refused; the first: %w", len(r.failures), r.failures[0])
	}
	for _, name := range slices.Sorted(maps.Keys(r.operations)) {
		if result := porcupine.CheckOperationsTimeout(registerModel, deferUnknownWrites(r.operations[name]), checkTimeout); result != porcupine.Ok {
			return fmt.Errorf("the check of the history of %s gave %s:\n%s", name, result, formatOperations(r.operations[name]))
		}
	}
	return nil
}

// formatOperations lists operations in the order of their results, without repeated reads.
func formatOperations(operations []porcupine.Operation) string {
	distinct := slices.CompactFunc(slices.Clone(operations), func(left, right porcupine.Operation) bool { return left.Input == right.Input })
	var text strings.Builder
	for _, operation := range distinct[:min(len(distinct), maxListedCount)] {
		described := operation.Input.(access)
		fmt.Fprintf(&text, "%s to %s: is_write=%t value=%.40q\n", time.Duration(operation.Call), time.Duration(operation.Return), described.isWrite, described.value)
	}
	return text.String()
}
