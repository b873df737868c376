package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"custody/internal/protocol"
)

const abortFlag = 1 << 31

// ErrAborted matches the error of a body that its sender ended early. The error's
// protocol.Code is the sender's reason, and the exchange can continue.
var ErrAborted = errors.New("the sender could not read the object")

// Source writes the bytes of one body to destination.
type Source func(destination io.Writer) error

// bodyWriter writes consecutive bodies. Each Write is one chunk.
type bodyWriter struct {
	output    Exchange
	preamble  protocol.Message    // Optional. It is withheld until the first chunk, and is nil once written.
	onWrite   func(byteCount int) // Optional.
	remaining int64               // Bytes of the current body.
	err       error               // The failure of output.
	header    [4]byte
}

// writeBody writes a body of size bytes. If source fails, it ends the body early and
// returns the source's error. A failure of the output is recorded in w.err instead.
func (w *bodyWriter) writeBody(size int64, source Source) error {
	w.remaining = size
	err := source(w)
	if w.err != nil {
		return nil
	}
	if w.remaining > 0 {
		if err == nil {
			err = fmt.Errorf("source ended after %d bytes, expected %d", size-w.remaining, size)
		}
		if w.preamble == nil {
			w.writeHeader(abortFlag | uint32(protocol.GetCode(err)))
		}
	}
	return err
}

func (w *bodyWriter) Write(data []byte) (count int, err error) {
	if int64(len(data)) > w.remaining {
		return 0, fmt.Errorf("source wrote %d bytes, expected at most %d more", len(data), w.remaining)
	}
	if len(data) > 0 && w.writeHeader(uint32(len(data))) {
		count, w.err = w.output.Write(data)
		w.remaining -= int64(count)
		if w.onWrite != nil {
			w.onWrite(count)
		}
	}
	return count, w.err
}

// writePreamble reports whether the output is intact.
func (w *bodyWriter) writePreamble() bool {
	if w.preamble != nil {
		w.preamble, w.err = nil, w.output.WriteMessage(w.preamble)
	}
	return w.err == nil
}

// writeHeader reports whether the output is intact.
func (w *bodyWriter) writeHeader(value uint32) bool {
	if w.writePreamble() {
		_, w.err = w.output.Write(binary.BigEndian.AppendUint32(w.header[:0], value))
	}
	return w.err == nil
}

// bodyReader reads one body straight into the caller's buffer.
type bodyReader struct {
	input          io.Reader
	remaining      int64 // Bytes of the body. Zero once the body is complete or aborted.
	chunkRemaining int64
	err            error
	header         [4]byte
}

func (r *bodyReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil && r.remaining > 0 && r.chunkRemaining == 0 {
		r.err = r.readChunkHeader()
	}
	switch {
	case r.err != nil:
		return 0, r.err
	case r.remaining == 0:
		return 0, io.EOF
	}
	count, r.err = r.input.Read(buffer[:min(int64(len(buffer)), r.chunkRemaining)])
	r.remaining -= int64(count)
	r.chunkRemaining -= int64(count)
	return count, r.err
}

func (r *bodyReader) readChunkHeader() error {
	if _, err := io.ReadFull(r.input, r.header[:]); err != nil {
		return err
	}
	value := binary.BigEndian.Uint32(r.header[:])
	if value&abortFlag != 0 {
		r.remaining = 0
		code := max(protocol.Code(value), protocol.CodeInternal)
		return fmt.Errorf("%w: %w", ErrAborted, protocol.NewError(code, "%s", code))
	}
	if value == 0 || int64(value) > r.remaining {
		return protocol.NewError(protocol.CodeInvalid, "chunk has %d bytes, expected 1 to %d", value, r.remaining)
	}
	r.chunkRemaining = int64(value)
	return nil
}

// discardRest skips to the end of the body. It returns the failure of the input, if there was one.
func (r *bodyReader) discardRest() error {
	if r.remaining > 0 {
		_, _ = io.Copy(io.Discard, r) // r.err records the failure.
	}
	if errors.Is(r.err, ErrAborted) {
		return nil
	}
	return r.err
}
