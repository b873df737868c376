package client

import (
	"cmp"
	"context"
	"errors"
	"io"

	"custody/internal/core/operation"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// sealedReader reads a range of one version of a sealed object, from whichever peer holds it, or by decoding.
// It is the operation.Downloader of its read, and runs each exchange with a holder on the goroutine of its caller.
type sealedReader struct {
	client  *Client
	ctx     context.Context
	object  target
	viaPeer PeerID
	noWait  bool

	read         *operation.Read // Nil before the first request. It may be used only inside events.
	steps        chan readStep   // The read requests one exchange at a time.
	nextExchange *exchangeHandle // Nil once RequestCopy has used it.
	// retryCause is the reason for which the next request repeats an earlier one, or nil.
	retryCause error
	// startsNewCall is set if the next request is the first of a call of Reader.Read, which has a deadline of its own.
	startsNewCall bool

	version  Version // Zero until the first reply fixes it.
	position int64
	end      int64
	body     io.ReadCloser   // Nil between requests.
	exchange *exchangeHandle // Of body, unless that is decoded.
	openErr  error           // Of the latest request.

	hasDecoded bool
}

// readStep is an exchange to run or, if runExchange is nil, the result of a request.
type readStep struct {
	runExchange func()
	header      *protocol.ReadHeader
	decoding    *operation.Decoding // Nil if the holder sends the bytes.
	err         error
}

// confirmVersion asks only the witnesses for the current version. It returns zero if they record the copy as damaged.
func (r *sealedReader) confirmVersion() (Version, error) {
	if err := r.client.checkActive(r.ctx); err != nil {
		return 0, addContextError(r.ctx, err)
	}
	r.steps = make(chan readStep, 1)
	r.client.session.RunEvent(func() {
		r.prepareRead()
		r.read.Confirm(func(header *protocol.ReadHeader, err error) { r.steps <- readStep{header: header, err: err} })
	})
	step := r.awaitStep()
	if step.err != nil || step.header.Location.Damage != CodeOK {
		return 0, addContextError(r.ctx, step.err)
	}
	return step.header.Location.Copy.Version, nil
}

// selectRange makes the reader yield the bytes from start up to end. It keeps a request that is already for them.
func (r *sealedReader) selectRange(start, end int64) error {
	if start == r.position && end == r.end {
		return nil
	}
	r.closeBody()
	r.position, r.end = start, end
	if start == end {
		return nil
	}
	return r.openBody()
}

// discardVersion makes the next request read the current version, within the same deadline.
func (r *sealedReader) discardVersion() {
	r.version, r.position, r.end = 0, 0, 0
	r.retryCause = protocol.NewError(CodeSuperseded, "the document was overwritten during each attempt")
}

// rejectBytes reports whether cause is a failed authentication, and other peers may have the right bytes. The range is then empty.
func (r *sealedReader) rejectBytes(cause error) (mayRetry bool) {
	if GetCode(cause) != CodeCorrupt || r.openErr != nil {
		return false
	}
	r.closeBody()
	r.position, r.end, mayRetry = 0, 0, r.read == nil // Without a read, a batch has supplied the bytes.
	if r.read != nil {
		r.client.session.RunEvent(func() { mayRetry = r.read.RejectBytes(cause) })
	}
	return mayRetry
}

func (r *sealedReader) openBody() (err error) {
	defer func() { r.openErr = err }()
	if err := r.client.checkActive(r.ctx); err != nil {
		return addContextError(r.ctx, cmp.Or(r.retryCause, err))
	}
	// All goroutines of the client share the event loop, so the allocations for the first exchange precede the event.
	r.steps = make(chan readStep, 2) // A cancellation may follow a request for an exchange.
	r.nextExchange = newExchangeHandle(r.ctx)
	r.exchange = r.nextExchange
	r.client.session.RunEvent(r.startRequest)
	step := r.awaitStep()
	for ; step.runExchange != nil; step = r.awaitStep() {
		step.runExchange()
	}
	if step.decoding != nil {
		r.closeBody()
		r.body, step.err = r.client.openDecodedBody(step.decoding)
		r.hasDecoded = true
	} else if step.err == nil && r.body != nil && step.header.Location.IsStriped {
		r.body = r.client.watchBody(r.body, r.exchange, step.header.Location.Holder, r.isDecodable)
	}
	if step.err != nil {
		r.closeBody()
		if IsLoss(GetCode(step.err)) && errors.Is(step.err, operation.ErrUndecodable) && !errors.Is(step.err, operation.ErrWrongParity) && r.client.isAwaitingShards(r.ctx, r.object) {
			step.err = protocol.NewError(CodeHolderUnreachable, "absent peers may have its shards or a former copy: %v", step.err)
		}
		return addContextError(r.ctx, step.err)
	}
	r.version, r.end = step.header.Location.Copy.Version, r.position+step.header.Length
	return nil
}

func (r *sealedReader) isDecodable(ctx context.Context) bool {
	record, err := r.client.fetchRecord(ctx, r.object)
	return err == nil && record.IsDecodable
}

// startRequest must run as an event.
func (r *sealedReader) startRequest() {
	r.prepareRead()
	r.read.Open(operation.Range{Offset: r.position, Length: r.end - r.position, Version: r.version}, r.retryCause, r.queueResult)
	r.retryCause, r.startsNewCall = nil, false
}

func (r *sealedReader) prepareRead() {
	if timeout := r.client.getTimeout(r.ctx); r.read == nil {
		r.read = r.client.operations.NewRead(operation.ReadOptions{Object: r.object.id, ViaPeer: r.viaPeer, NoWait: r.noWait, Timeout: timeout, Downloader: r})
	} else if r.startsNewCall {
		r.read.RenewDeadline(timeout)
	}
}

func (r *sealedReader) queueResult(header *protocol.ReadHeader, err error) {
	r.steps <- readStep{header: header, decoding: r.read.GetDecoding(), err: err}
}

func (r *sealedReader) awaitStep() readStep {
	step, err := awaitValue(r.ctx, r.client, r.steps)
	switch {
	case err == nil:
		return step
	case r.client.session.RunEvent(r.read.Cancel):
		return <-r.steps
	default:
		return readStep{err: err}
	}
}

// RequestCopy implements operation.Downloader.
func (r *sealedReader) RequestCopy(peer PeerID, request *protocol.ReadRequest, done func(*protocol.ReadHeader, error)) operation.Exchange {
	exchange := r.nextExchange
	r.nextExchange = nil
	if exchange == nil {
		exchange = newExchangeHandle(r.ctx)
	}
	r.steps <- readStep{runExchange: func() {
		if r.exchange != exchange {
			r.closeBody() // The read may have rejected the reply of the previous exchange.
		}
		header, body, err := r.client.requestRead(transport.WithAnnouncement(exchange.ctx, peer, request.Announcement), peer, request)
		r.body, r.exchange = body, exchange
		if err != nil || header.Length == 0 {
			r.closeBody()
		}
		r.client.session.RunEvent(func() {
			if err != nil && r.ctx.Err() != nil {
				r.read.Cancel() // The peer is not at fault.
			}
			done(header, err)
		})
	}}
	return exchange
}

// RequestColumn implements operation.Downloader.
func (r *sealedReader) RequestColumn(peer PeerID, request *protocol.ColumnRequest, done func(*protocol.ColumnHeader, error)) operation.Exchange {
	return r.client.startColumnExchange(r.ctx, peer, request, func(header *protocol.ColumnHeader, err error) {
		if err != nil && r.ctx.Err() != nil {
			err = protocol.NewError(CodeInvalid, "the read has ended") // The peer is not at fault, and no other request can succeed.
		}
		done(header, err)
	})
}

// Read resumes a broken stream at its offset; if the copy is damaged, the new request says so.
// It returns io.EOF only at the end of the range.
func (r *sealedReader) Read(buffer []byte) (int, error) {
	for r.position < r.end && len(buffer) > 0 {
		if r.ctx.Err() != nil {
			r.closeBody() // Buffered bytes would otherwise delay the refusal.
		}
		if r.body == nil {
			if err := r.openBody(); err != nil {
				return 0, err
			}
			continue
		}
		count, err := r.body.Read(buffer)
		r.position += int64(count)
		if r.position == r.end {
			r.closeBody()
		} else if err != nil {
			r.handleBrokenBody(err)
		}
		if count > 0 {
			return count, nil
		}
	}
	if r.position == r.end {
		return 0, io.EOF
	}
	return 0, nil
}

func (r *sealedReader) handleBrokenBody(cause error) {
	decoded, isDecoded := r.body.(*decodedBody)
	r.closeBody()
	if errors.Is(r.ctx.Err(), context.Canceled) {
		return
	}
	r.retryCause = protocol.NewError(CodeHolderUnreachable, "the stream ended at byte %d: %v", r.position, cause)
	if isDecoded {
		r.client.session.RunEvent(func() { decoded.reportFailure(r.read, cause) })
	}
}

func (r *sealedReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close()
	}
	if r.exchange != nil {
		r.exchange.Cancel()
	}
	r.body, r.exchange = nil, nil
}
