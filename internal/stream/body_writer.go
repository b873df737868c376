package stream

import (
	"context"
	"encoding/binary"
	"io"
	"sync"

	"custody/internal/protocol"
)

const (
	// bufferSize bounds a write, a message, and the memory of one outgoing stream.
	bufferSize      = 128 << 10
	chunkHeaderSize = 4
	abortFlag       = 1 << 31
	// minChunkSize keeps a nearly full buffer from splitting a small object.
	minChunkSize = 8 << 10
)

// PacedWriteSize is the largest byteCount that a Pacer is asked for. It is small
// enough that streams which share a slow link each make visible progress.
const PacedWriteSize = 16 << 10

// Pacer blocks until byteCount more bytes may be sent, or returns an error if ctx ends first.
type Pacer func(ctx context.Context, byteCount int) error

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// bodyWriter collects a message and its bodies into large writes. Sources read straight into its buffer.
type bodyWriter struct {
	conn    *Conn
	pace    Pacer               // Optional.
	onWrite func(byteCount int) // Optional.
	storage *[bufferSize]byte
	pending []byte // A prefix of storage.
}

func (c *Conn) newBodyWriter(message protocol.Message, pace Pacer, onWrite func(int)) *bodyWriter {
	storage := bufferPool.Get().(*[bufferSize]byte)
	return &bodyWriter{conn: c, pace: pace, onWrite: onWrite, storage: storage, pending: appendMessage(storage[:0], message)}
}

func (w *bodyWriter) releaseBuffer() { bufferPool.Put(w.storage) }

// writeBody appends size bytes of source. If source fails, it ends the body early and returns sourceErr.
func (w *bodyWriter) writeBody(ctx context.Context, source io.Reader, size int64) (sourceErr, connErr error) {
	for size > 0 {
		if int64(bufferSize-len(w.pending)) < chunkHeaderSize+min(size, minChunkSize) {
			if err := w.flush(ctx); err != nil {
				return nil, err
			}
		}
		start := len(w.pending) + chunkHeaderSize
		chunk := w.storage[start : start+int(min(size, int64(bufferSize-start)))]
		if err := fillChunk(source, chunk); err != nil {
			w.pending = binary.BigEndian.AppendUint32(w.pending, abortFlag|uint32(protocol.GetCode(err)))
			return err, nil
		}
		w.pending = binary.BigEndian.AppendUint32(w.pending, uint32(len(chunk)))[:start+len(chunk)]
		size -= int64(len(chunk))
	}
	return nil, nil
}

// fillChunk differs from io.ReadFull in keeping an error that accompanies the last bytes,
// which is how a source may report that they failed verification.
func fillChunk(source io.Reader, chunk []byte) error {
	for len(chunk) > 0 {
		count, err := source.Read(chunk)
		chunk = chunk[count:]
		if err == io.EOF && len(chunk) > 0 {
			return io.ErrUnexpectedEOF
		}
		if err != nil && err != io.EOF {
			return err
		}
	}
	return nil
}

func (w *bodyWriter) flush(ctx context.Context) error {
	for data := w.pending; len(data) > 0; {
		count := len(data)
		if w.pace != nil {
			count = min(count, PacedWriteSize)
			if err := w.pace(ctx, count); err != nil {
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
