package client

import (
	"context"
	"io"

	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// write is the caller's side of the store of one object. Once it has ended, it does not retain the object's bytes.
type write struct {
	client *Client
	state  *operation.Write // May be used only inside the events of client.
	ended  chan struct{}    // Closed once info and err are set.
	info   Info
	err    error
	// acceptsIdentical is set for the unconditional store of a depositor.
	acceptsIdentical bool
}

func (c *Client) newWrite(ctx context.Context, object *sealedObject, options *PutOptions) *write {
	w := &write{
		client: c, ended: make(chan struct{}), info: Info{Name: object.name, ObjectID: object.id, Attributes: object.header.Attributes},
		acceptsIdentical: c.session.GetSelf().Role == protocol.RoleDepositor && options.Precondition == Precondition{},
	}
	w.state = operation.NewWrite(object.item, &writeBody{ctx, object, options.OnSent}, func() {
		w.info.Version, w.err = w.state.GetResult()
		close(w.ended)
	})
	return w
}

// waitForResult abandons the write if ctx ends or the client is closed.
func (w *write) waitForResult(ctx context.Context) (Info, error) {
	if _, err := awaitValue(ctx, w.client, w.ended); err != nil && !w.client.session.RunEvent(w.state.Abandon) {
		w.info.Version, w.err = w.state.GetResult()
	}
	if w.acceptsIdentical && GetCode(w.err) == CodeDenied {
		w.compareExisting(ctx)
	}
	if w.err != nil {
		return Info{}, addContextError(ctx, w.err)
	}
	return w.info, nil
}

// compareExisting makes a denied write succeed if the existing document has the same contents.
// It reads that document in full, because the caller may destroy its original after a success.
func (w *write) compareExisting(ctx context.Context) {
	reader, err := w.client.Get(ctx, w.info.Name, GetOptions{})
	if err == nil {
		defer reader.Close()
		if reader.Fingerprint != w.info.Fingerprint {
			return
		}
		_, err = reader.WriteTo(io.Discard)
	}
	switch code := GetCode(err); code {
	case CodeOK:
		w.info, w.err = reader.Info, nil
	case CodeDenied, CodeNotFound:
	default:
		w.err = classifyError(code, err, "the document exists, and cannot be compared")
	}
}

// resolveOutcome finds out whether a write whose waitForResult has returned was applied.
// If it returns neither isApplied nor an error, the write can never be applied.
func (w *write) resolveOutcome(ctx context.Context) (info Info, isApplied bool, err error) {
	if GetCode(w.err) == CodeOutcomeUnknown {
		type resolution struct {
			version Version
			err     error
		}
		resolutions := make(chan resolution, 1)
		w.client.session.RunEvent(func() {
			w.state.ResolveOutcome(func() {
				version, err := w.state.GetResult()
				resolutions <- resolution{version, err}
			})
		})
		resolved, err := awaitValue(ctx, w.client, resolutions)
		if err != nil {
			return Info{}, false, operation.NewUnknownOutcomeError(err)
		}
		w.info.Version, w.err = resolved.version, resolved.err
	}
	switch GetCode(w.err) {
	case CodeOK:
		return w.info, true, nil
	case CodeOutcomeUnknown:
		return Info{}, false, w.err
	default:
		return Info{}, false, nil
	}
}

// writeBody writes a sealed object once for each attempt, and stops when ctx ends.
type writeBody struct {
	ctx    context.Context
	object *sealedObject
	onSent func(byteCount int64) // Optional.
}

func (b *writeBody) WriteTo(destination io.Writer) (int64, error) {
	var source io.Reader = &contextReader{b.ctx, b.object.newReader()}
	if b.onSent != nil {
		source = &countingReader{source: source, report: b.onSent}
	}
	return copyPooled(destination, source)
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
