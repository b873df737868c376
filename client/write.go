package client

import (
	"context"
	"io"
	"maps"

	"custody/internal/core/operation"
	"custody/internal/protocol"
)

// write is the caller's side of the store of one object. Once it has ended, it does not retain the object's bytes.
type write struct {
	client *Client
	state  *operation.Write // May be used only inside the events of client.
	ended  chan struct{}    // Closed once the fields below are set.
	info   Info
	writeResult
	// acceptsIdentical is set for the unconditional store of a depositor.
	acceptsIdentical bool
	// isConfirmed means that a call with the write's Token has reported success.
	isConfirmed bool
}

// writeResult is a copy of what an operation.Write reports, for use outside the events.
type writeResult struct {
	version     Version
	err         error
	isRepeated  bool
	isProtected bool // At the commit.
	since       *protocol.Position
}

func (c *Client) newWrite(ctx context.Context, object *sealedObject, options *PutOptions) *write {
	w := &write{
		client: c, ended: make(chan struct{}), info: Info{Name: object.name, ObjectID: object.id, Attributes: object.header.Attributes},
		acceptsIdentical: c.session.GetSelf().Role == protocol.RoleDepositor && options.Precondition == Precondition{},
	}
	onSent, isRunning := options.OnSent, true
	if object.header.Attributes.Link.IsManifest() { // Its chunks have reported their bytes.
		onSent = nil
	}
	w.state = operation.NewWrite(object.item, &writeBody{ctx, object, onSent}, func() {
		w.writeResult, isRunning = w.getResult(), false
		close(w.ended)
	})
	if !object.hasDefaultTime && !object.canReplaceKey() {
		return w
	}
	w.state.SetRenewer(func(done func(protocol.StoreItem, io.WriterTo)) {
		keys, hasOutdatedKey := c.keys.SelectByID(object.id), w.state.HasOutdatedKey()
		go func() {
			if hasOutdatedKey {
				keys.AwaitGeneration(object.header.Attributes.KeyGeneration + 1) // Without it the group refuses the write again.
			}
			renewed := object.renewHeader(ctx, keys)
			c.session.RunEvent(func() {
				if isRunning {
					w.info.Attributes = renewed.header.Attributes
				}
				done(renewed.item, &writeBody{ctx, renewed, onSent})
			})
		}()
	})
	return w
}

// submitWrite starts a write that may share its transfer with concurrent ones.
func (c *Client) submitWrite(ctx context.Context, object *sealedObject, options *PutOptions) *write {
	started := c.newWrite(ctx, object, options)
	c.session.RunEvent(func() { c.operations.SubmitWrite(started.state) })
	return started
}

// getResult must run inside an event, or after the last one.
func (w *write) getResult() writeResult {
	version, err := w.state.GetResult()
	return writeResult{version: version, err: explainUnprotected(err), isRepeated: w.state.IsRepeated(), isProtected: w.state.IsProtected(), since: w.state.GetSince()}
}

// waitForResult abandons the write if ctx ends or the client is closed.
func (w *write) waitForResult(ctx context.Context) (Info, error) {
	if _, err := awaitValue(ctx, w.client, w.ended); err != nil && !w.client.session.RunEvent(w.state.Abandon) {
		w.writeResult = w.getResult()
	}
	w.completeInfo(ctx)
	if w.acceptsIdentical && GetCode(w.err) == CodeDenied {
		w.compareExisting(ctx)
	}
	if w.err != nil {
		return Info{}, addContextError(ctx, w.err)
	}
	return w.info, nil
}

// completeInfo makes info describe the version that was stored, which for a repeated key is not this write's object.
func (w *write) completeInfo(ctx context.Context) {
	w.info.Version = w.version
	if w.isRepeated {
		w.info = w.client.describeVersion(ctx, w.info.Name, w.version)
	}
}

// compareExisting makes a denied write succeed if the existing document has the same contents and metadata.
// It reads that document in full, because the caller may destroy its original after a success.
func (w *write) compareExisting(ctx context.Context) {
	if w.client.IsWriteOnly() {
		w.compareDeposit(ctx)
		return
	}
	reader, err := w.client.Get(ctx, w.info.Name, GetOptions{})
	if err == nil {
		defer reader.Close()
		if reader.Fingerprint != w.info.Fingerprint || reader.ContentType != w.info.ContentType || !maps.Equal(reader.Metadata, w.info.Metadata) ||
			reader.IsOfOtherBag(w.info.BagDigest) {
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

// resolveOutcome asks the group about a write whose waitForResult has reported an unknown outcome.
// It returns an error if the outcome stays unknown.
func (w *write) resolveOutcome(ctx context.Context) error {
	results := make(chan writeResult, 1)
	w.client.session.RunEvent(func() { w.state.ResolveOutcome(func() { results <- w.getResult() }) })
	result, err := awaitValue(ctx, w.client, results)
	if err != nil {
		return operation.NewUnknownOutcomeError(err)
	}
	w.writeResult = result
	if GetCode(w.err) == CodeOutcomeUnknown {
		return w.err
	}
	w.completeInfo(ctx)
	return nil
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
