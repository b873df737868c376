package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"custody/internal/protocol"
)

// ErrAborted matches the error of a body that its sender ended early. The error's
// protocol.Code is the sender's reason, and the connection remains usable.
var ErrAborted = errors.New("the sender could not read the object")

// bodyReader reads one body from the socket straight into the caller's buffer.
type bodyReader struct {
	conn           *Conn
	remaining      int64 // Bytes of the body.
	chunkRemaining int64
	err            error
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.err == nil && r.remaining > 0 && r.chunkRemaining == 0 {
		r.err = r.readChunkHeader()
	}
	switch {
	case r.err != nil:
		return 0, r.err
	case r.remaining == 0:
		return 0, io.EOF
	}
	var count int
	count, r.err = r.conn.readSome(buffer[:min(int64(len(buffer)), r.chunkRemaining)])
	r.remaining -= int64(count)
	r.chunkRemaining -= int64(count)
	return count, r.err
}

func (r *bodyReader) readChunkHeader() error {
	header := r.conn.header[:chunkHeaderSize]
	for filled := 0; filled < len(header); {
		count, err := r.conn.readSome(header[filled:])
		if err != nil {
			return err
		}
		filled += count
	}
	value := binary.BigEndian.Uint32(header)
	if value&abortFlag != 0 {
		r.remaining = 0
		code := max(protocol.Code(value), protocol.CodeInternal)
		return fmt.Errorf("%w: %w", ErrAborted, protocol.NewError(code, "%s", code))
	}
	if value == 0 || int64(value) > r.remaining {
		return r.conn.rejectInput("chunk has %d bytes, expected 1 to %d", value, r.remaining)
	}
	r.chunkRemaining = int64(value)
	return nil
}

// discardRest skips to the end of the body. It returns only a failure of the connection.
func (r *bodyReader) discardRest() error {
	if r.remaining == 0 {
		return nil
	}
	if _, err := io.Copy(io.Discard, r); !errors.Is(err, ErrAborted) {
		return err
	}
	return nil
}
