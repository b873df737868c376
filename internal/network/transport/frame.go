package transport

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"custody/internal/protocol"
)

// A frame is one byte of frameKind, a 24-bit big-endian length, and a body of that length.
const (
	frameHeaderSize = 4
	frameLengthBits = 24
	frameLengthMask = 1<<frameLengthBits - 1
)

// frameKind is part of the wire format. Only frameMessage has a body.
type frameKind uint8

const (
	// frameMessage holds a protocol.Envelope on a control connection, and a protocol.Payload on a data connection.
	frameMessage frameKind = iota
	// frameServing tells the acceptor of a control connection that the dialler serves requests on it.
	// A diagnostic command that uses a peer's certificate does not send it.
	frameServing
	// frameGoAway states that its sender sends no more requests on the control connection and awaits no reply.
	frameGoAway
	// frameProbe precedes an exchange on a data connection. The acceptor echoes it at once.
	frameProbe
	// frameProgress tells the sender of a relayed upload that its receiver has read further bytes.
	frameProgress
	// frameVersion is the only answer to a caller of another wire version, and is the same in every release.
	// Its length field holds the sender's wire version.
	frameVersion frameKind = 254
)

func appendVersionFrame(output []byte) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(frameVersion)<<frameLengthBits|protocol.WireVersion)
}

func appendSignal(output []byte, kind frameKind) []byte {
	return binary.BigEndian.AppendUint32(output, uint32(kind)<<frameLengthBits)
}

// appendMessage appends a frameMessage. After an error the result has the contents of output.
func appendMessage(output []byte, value msgp.Marshaler) ([]byte, error) {
	start := len(output)
	extended, err := value.MarshalMsg(appendSignal(output, frameMessage))
	if err != nil {
		return output, protocol.NewError(protocol.CodeInvalid, "encode message: %v", err)
	}
	length := len(extended) - start - frameHeaderSize
	if length > protocol.MaxMessageSize {
		return output, newOversizeError(length)
	}
	binary.BigEndian.PutUint32(extended[start:], uint32(length))
	return extended, nil
}

// readFrame reads one frame, and decodes the body of a frameMessage into value.
func readFrame(reader io.Reader, value msgp.Unmarshaler) (frameKind, error) {
	return readFrameWith(reader, func(body []byte) error { return protocol.DecodeFrame(body, value) })
}

// readRequestFrame is readFrame for a connection on which sender may send requests. It does not decode those that Authorize denies.
func readRequestFrame(reader io.Reader, sender protocol.Caller, value msgp.Unmarshaler) (frameKind, error) {
	return readFrameWith(reader, func(body []byte) error { return protocol.DecodeRequestFrame(body, sender, value) })
}

func readFrameWith(reader io.Reader, decode func(body []byte) error) (frameKind, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, err
	}
	kind, length := parseFrameHeader(header[:])
	switch {
	case kind == frameVersion:
		return 0, newWireVersionError(length)
	case kind > frameProgress || kind != frameMessage && length > 0:
		return 0, protocol.NewError(protocol.CodeInvalid, "invalid frame of kind %d and length %d", kind, length)
	case kind != frameMessage:
		return kind, nil
	case length > protocol.MaxMessageSize:
		return 0, newOversizeError(length)
	}
	body := smallBuffers.acquireBuffer()
	defer body.releaseBuffer()
	// The buffer grows with the bytes that have arrived, because a header proves nothing.
	for start := 0; start < length; start = len(body.bytes) {
		end := min(length, max(4*start, maxRecordSize))
		body.bytes = slices.Grow(body.bytes, end-start)[:end]
		if _, err := io.ReadFull(reader, body.bytes[start:]); err != nil {
			return 0, err
		}
	}
	return frameMessage, decode(body.bytes)
}

// hasBufferedFrame reports whether readFrame can return without waiting for the network.
func hasBufferedFrame(reader *bufio.Reader) bool {
	if reader.Buffered() < frameHeaderSize {
		return false
	}
	header, _ := reader.Peek(frameHeaderSize)
	_, length := parseFrameHeader(header)
	return reader.Buffered() >= frameHeaderSize+length
}

func parseFrameHeader(header []byte) (kind frameKind, length int) {
	value := binary.BigEndian.Uint32(header)
	return frameKind(value >> frameLengthBits), int(value & frameLengthMask)
}

func newOversizeError(length int) error {
	return protocol.NewError(protocol.CodeInvalid, "message of %d bytes exceeds the limit of %d", length, protocol.MaxMessageSize)
}

func newUnexpectedFrameError(kind frameKind) error {
	return protocol.NewError(protocol.CodeInvalid, "unexpected frame of kind %d", kind)
}
