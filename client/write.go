package client

import (
	"context"
	"io"
	"sync"

	"custody/internal/protocol"
)

// write is the store of one object. Its caller may stop waiting at any time: once ctx has ended
// no further attempt sends the object, so a write that is not in doubt by then is never applied.
type write struct {
	ctx    context.Context
	object *sealedObject
	onSent func(byteCount int64)
	done   chan struct{} // Closed by finishWrite.

	mutex sync.Mutex
	// doubt is set from the moment that a stream may carry the object until the group reports the result.
	doubt   *doubt
	version Version // Not zero once the write is applied.
	err     error   // The latest failure.
}

// doubt locates a write in the request that may have committed it.
type doubt struct {
	request *storeRequest
	index   int
}

func newWrite(ctx context.Context, object *sealedObject, options *PutOptions) *write {
	return &write{ctx: ctx, object: object, onSent: options.OnSent, done: make(chan struct{})}
}

func (w *write) isAbandoned() bool { return w.ctx.Err() != nil }

// sendObject marks the write as in doubt and copies its bytes, unless the write is abandoned.
func (w *write) sendObject(destination io.Writer, origin *doubt) error {
	if err := w.beginDoubt(origin); err != nil {
		return err
	}
	var source io.Reader = &contextReader{w.ctx, w.object.newReader()}
	if w.onSent != nil {
		source = &countingReader{source: source, report: w.onSent}
	}
	_, err := copyPooled(destination, source)
	return err
}

func (w *write) beginDoubt(origin *doubt) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.ctx.Err(); err != nil {
		return err
	}
	if w.version != 0 {
		// The group reported the key as applied, and has discarded it since.
		return protocol.NewError(protocol.CodeAlreadyApplied, "the write has created version %d", w.version)
	}
	w.doubt = origin
	return nil
}

// recordFailure remembers a failure that does not tell whether the write was applied.
func (w *write) recordFailure(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = err
}

// clearDoubt records that no stream so far has committed or can commit.
func (w *write) clearDoubt() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.doubt = nil
}

// recordResult records the group's decision, and reports whether another request should try again.
// index locates the write in the request that has outcome.
func (w *write) recordResult(outcome *protocol.Outcome, index int) (isRetriable bool) {
	code, version := outcome.Codes[index], Version(outcome.Transfer)
	if code == protocol.CodeAlreadyApplied && index < len(outcome.EarlierVersions) {
		code, version = CodeOK, outcome.EarlierVersions[index]
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.version != 0 {
		return false
	}
	w.doubt, w.err = nil, newWriteError(code, w.object.item.Precondition)
	if code == CodeOK {
		w.version = version
	}
	return code == CodeSuperseded || code == CodeCorrupt
}

func (w *write) getDoubt() *doubt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.doubt
}

func (w *write) finishWrite() {
	w.object.body.discardContents()
	close(w.done)
}

// waitForResult waits until the write has finished or is abandoned.
func (w *write) waitForResult() (Info, error) {
	select {
	case <-w.done:
	case <-w.ctx.Done():
	}
	return w.getResult()
}

// getResult requires that the write has finished or is abandoned.
func (w *write) getResult() (Info, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.version != 0 {
		return Info{Name: w.object.name, ObjectID: w.object.id, Version: w.version, Attributes: w.object.header.Attributes}, nil
	}
	err := w.err
	if err == nil {
		err = protocol.NewError(CodeNoMajority, "group %d has not recorded the store", w.object.group)
	}
	err = addContextError(w.ctx, err)
	if w.doubt != nil {
		err = newUnknownOutcomeError(err)
	}
	return Info{}, err
}

// resolveOutcome finds out whether a write whose caller has returned was applied.
// If it returns neither isApplied nor an error, the write can never be applied.
func (w *write) resolveOutcome(ctx context.Context) (info Info, isApplied bool, err error) {
	if w.getDoubt() != nil {
		select {
		case <-w.done:
		case <-ctx.Done():
			return Info{}, false, newUnknownOutcomeError(ctx.Err())
		}
	}
	if origin := w.getDoubt(); origin != nil {
		outcome, err := origin.request.cancelTransfer(ctx)
		switch {
		case err != nil:
			return Info{}, false, newUnknownOutcomeError(err)
		case outcome != nil:
			w.recordResult(outcome, origin.index)
		default:
			w.clearDoubt()
		}
	}
	info, err = w.getResult()
	return info, err == nil, nil
}

// countingReader reports the cumulative number of bytes read.
type countingReader struct {
	source    io.Reader
	report    func(byteCount int64)
	byteCount int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.byteCount += int64(count)
	r.report(r.byteCount)
	return count, err
}
