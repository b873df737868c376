package stream

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"custody/internal/protocol"
)

// RequestRead sends a read request and returns the reply, or the peer's Error.
//
// The body yields header.Length bytes, which is zero for a redirect, and is bound to ctx. Its error
// matches ErrAborted if the holder stopped: with CodeSuperseded because the copy moved, or with
// CodeMissing or CodeCorrupt. The caller must close the body before it consults IsReusable.
func (c *Conn) RequestRead(ctx context.Context, request *protocol.ReadRequest) (*protocol.ReadHeader, io.ReadCloser, error) {
	stopWatching := c.watchContext(ctx)
	header, err := c.exchangeReadHeaders(request)
	if err != nil {
		stopWatching()
		if ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", err, context.Cause(ctx))
		}
		return nil, nil, err
	}
	c.isBusy = true
	return header, &readBody{bodyReader{conn: c, remaining: header.Length}, stopWatching}, nil
}

func (c *Conn) exchangeReadHeaders(request *protocol.ReadRequest) (*protocol.ReadHeader, error) {
	if err := c.writeMessages(request); err != nil {
		return nil, err
	}
	c.setReadTimeout(replyTimeoutFactor * c.stallTimeout)
	header, err := protocol.CastReply[*protocol.ReadHeader](c.readMessage())
	if err == nil && (header.Length < 0 || header.Length > header.Size || header.Size > protocol.MaxObjectSize) {
		return nil, c.rejectInput("read header announces %d of %d bytes, expected a range within %d",
			header.Length, header.Size, protocol.MaxObjectSize)
	}
	return header, err
}

type readBody struct {
	bodyReader
	stopWatching func() // Nil once closed.
}

func (b *readBody) Close() error {
	if b.stopWatching != nil {
		b.stopWatching()
		b.stopWatching = nil
		b.conn.isBusy = b.remaining > 0
	}
	return nil
}

// Redirect answers a ReadRequest with the location of another holder.
func (c *Conn) Redirect(location protocol.Location) error {
	c.isBusy = false
	return c.writeMessages(&protocol.ReadHeader{Location: location})
}

// ServeRead answers a ReadRequest with header and the header.Length bytes of source. pace may be nil.
//
// If source fails before its first byte, nothing is sent, isAnswered is false, and the caller must answer again.
// If it fails later, the reader learns the error's protocol.Code. In both cases err is the source's error.
func (c *Conn) ServeRead(ctx context.Context, header *protocol.ReadHeader, source Source, pace Pacer) (isAnswered bool, err error) {
	writer := c.newBodyWriter(ctx, header, pace)
	defer writer.releaseBuffer()
	sourceErr := writer.writeBody(header.Length, source)
	if sourceErr != nil && writer.remaining == header.Length {
		return false, sourceErr
	}
	c.isBusy = false
	return true, cmp.Or(sourceErr, writer.flush())
}
