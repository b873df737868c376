package stream

import (
	"io"

	"custody/internal/protocol"
)

// RequestRead sends a read request and returns the reply, or the peer's Error.
//
// The body yields header.Length bytes, which is zero for a redirect, and must be closed. Its error matches
// ErrAborted if the holder stopped: with CodeSuperseded because the copy moved, or with CodeMissing or CodeCorrupt.
func RequestRead(exchange Exchange, request *protocol.ReadRequest) (*protocol.ReadHeader, io.ReadCloser, error) {
	if err := exchange.WriteMessage(request); err != nil {
		exchange.Close()
		return nil, nil, err
	}
	message, err := exchange.ReadMessage()
	if isReusableRefusal(message) {
		exchange.Release()
	}
	header, err := castReadHeader(message, err, protocol.MaxObjectSize)
	if err != nil {
		exchange.Close()
		return nil, nil, err
	}
	return header, &readBody{bodyReader{input: exchange, remaining: header.Length}, exchange}, nil
}

// isReusableRefusal reports whether message is an Error after which the peer keeps the connection open.
func isReusableRefusal(message protocol.Message) bool {
	refusal, isRefusal := message.(*protocol.Error)
	return isRefusal && refusal.Code != protocol.CodeDenied
}

// castReadHeader converts a reply to a ReadHeader that announces at most maxLength bytes.
func castReadHeader(message protocol.Message, err error, maxLength int64) (*protocol.ReadHeader, error) {
	header, err := protocol.CastReply[*protocol.ReadHeader](message, err)
	if err == nil && (header.Length < 0 || header.Length > min(header.Size, maxLength) || header.Size > protocol.MaxObjectSize) {
		return nil, protocol.NewError(protocol.CodeInvalid, "read header announces %d of %d bytes, expected at most %d of %d",
			header.Length, header.Size, maxLength, protocol.MaxObjectSize)
	}
	return header, err
}

type readBody struct {
	bodyReader
	exchange Exchange
}

func (b *readBody) Close() error {
	if b.remaining == 0 {
		b.exchange.Release()
	}
	b.exchange.Close()
	return nil
}

// ServeRead answers a ReadRequest with header and the header.Length bytes of source, and returns the source's error.
//
// If source fails before its first byte, nothing is sent, isAnswered is false, and the caller must answer again.
// If it fails later, the reader learns the error's protocol.Code.
func ServeRead(exchange Exchange, header *protocol.ReadHeader, source Source) (isAnswered bool, err error) {
	return serveBody(exchange, header, header.Length, source)
}

func serveBody(exchange Exchange, header protocol.Message, length int64, source Source) (isAnswered bool, err error) {
	writer := bodyWriter{output: exchange, preamble: header}
	if err = writer.writeBody(length, source); err != nil && writer.preamble != nil {
		return false, err
	}
	if writer.writePreamble() {
		exchange.Release()
	}
	return true, err
}
