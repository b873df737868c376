package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"custody/internal/protocol"
)

const (
	// bufferSize bounds a write, a message, and the memory of one outgoing stream.
	bufferSize      = 128 << 10
	chunkHeaderSize = 4
	abortFlag       = 1 << 31
)

// PacedWriteSize is the largest byteCount that a Pacer is asked for. It is small
// enough that streams which share a slow link each make visible progress.
const PacedWriteSize = 16 << 10

// Pacer blocks until byteCount more bytes may be sent, or returns an error if ctx ends first.
type Pacer func(ctx context.Context, byteCount int) error

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Source writes the bytes of one body to destination.
type Source func(destination io.Writer) error

// bodyWriter collects a message and its bodies into large writes.
type bodyWriter struct {
	ctx       context.Context
	conn      *Conn
	pace      Pacer               // Optional.
	onWrite   func(byteCount int) // Optional.
	storage   *[bufferSize]byte
	pending   []byte // A prefix of storage.
	remaining int64  // Bytes of the current body.
	err       error  // The failure of the connection.
}

func (c *Conn) newBodyWriter(ctx context.Context, message protocol.Message, pace Pacer) *bodyWriter {
	storage := bufferPool.Get().(*[bufferSize]byte)
	return &bodyWriter{ctx: ctx, conn: c, pace: pace, storage: storage, pending: appendMessage(storage[:0], message)}
}

func (w *bodyWriter) releaseBuffer() { bufferPool.Put(w.storage) }

// writeBody appends a body of size bytes. If source fails, it ends the body early and returns
// the source's error. A failure of the connection is recorded in w.err instead.
func (w *bodyWriter) writeBody(size int64, source Source) error {
	w.remaining = size
	err := source(w)
	if err == nil && w.remaining > 0 {
		err = fmt.Errorf("source ended after %d bytes, expected %d", size-w.remaining, size)
	}
	if w.remaining > 0 && w.reserveSpace(chunkHeaderSize) {
		w.pending = binary.BigEndian.AppendUint32(w.pending, abortFlag|uint32(protocol.GetCode(err)))
	}
	if w.err != nil {
		return nil
	}
	return err
}

// Write appends data to the current body.
func (w *bodyWriter) Write(data []byte) (written int, err error) {
	if int64(len(data)) > w.remaining {
		return 0, fmt.Errorf("source wrote %d bytes, expected at most %d more", len(data), w.remaining)
	}
	for len(data) > 0 && w.reserveSpace(chunkHeaderSize+1) {
		count := min(len(data), bufferSize-len(w.pending)-chunkHeaderSize)
		w.pending = append(binary.BigEndian.AppendUint32(w.pending, uint32(count)), data[:count]...)
		w.remaining -= int64(count)
		data, written = data[count:], written+count
	}
	return written, w.err
}

// reserveSpace flushes unless byteCount bytes fit, and reports whether the connection is intact.
func (w *bodyWriter) reserveSpace(byteCount int) bool {
	if w.err == nil && bufferSize-len(w.pending) < byteCount {
		w.err = w.flush()
	}
	return w.err == nil
}

func (w *bodyWriter) flush() error {
	if w.err != nil {
		return w.err
	}
	for data := w.pending; len(data) > 0; {
		count := len(data)
		if w.pace != nil {
			count = min(count, PacedWriteSize)
			if err := w.pace(w.ctx, count); err != nil {
				return w.conn.convertFailure(err)
			}
		}
		if err := w.conn.write(data[:count]); err != nil {
			return err
		}
		if w.onWrite != nil {
			w.onWrite(count)
		}
		data = data[count:]
	}
	w.pending = w.storage[:0]
	return nil
}
