package stream

import (
	"io"

	"custody/internal/protocol"
)

// ColumnReader reads the answers to one ColumnRequest.
type ColumnReader struct {
	exchange       Exchange
	maxLength      int64
	remainingCount int // The columns that NextColumn has not yet returned.
	body           bodyReader
	err            error // The failure of the exchange.
}

// RequestColumns buffers request, which the first NextColumn sends. The caller must call Close.
func RequestColumns(exchange Exchange, request *protocol.ColumnRequest) *ColumnReader {
	reader := &ColumnReader{exchange: exchange, maxLength: protocol.MaxObjectSize, remainingCount: len(request.Columns), err: exchange.WriteMessage(request)}
	if request.Length >= 0 {
		reader.maxLength = min(request.Length, protocol.MaxObjectSize)
	}
	return reader
}

// NextColumn discards the rest of the previous body, and returns the answer for the next column. It must be called at most once per column.
// The error is the peer's refusal of that column, or else the failure of the exchange, which every later call returns too.
//
// The body yields header.Length bytes, which is zero for a redirect. Its error matches ErrAborted if the holder stopped:
// with CodeSuperseded because the copy moved, or with CodeMissing or CodeCorrupt.
func (r *ColumnReader) NextColumn() (header *protocol.ColumnHeader, body io.Reader, err error) {
	if r.err == nil {
		r.err = r.body.discardRest()
	}
	if r.err != nil {
		return nil, nil, r.err
	}
	r.remainingCount--
	message, err := r.exchange.ReadMessage()
	header, err = protocol.CastReply[*protocol.ColumnHeader](message, err)
	if isReusableRefusal(message) {
		return nil, nil, err
	}
	if err == nil && (header.Length < 0 || header.Length > r.maxLength) {
		err = protocol.NewError(protocol.CodeInvalid, "column header announces %d bytes, expected 0 to %d", header.Length, r.maxLength)
	}
	if err != nil {
		r.err = err
		return nil, nil, err
	}
	r.body = bodyReader{input: r.exchange, remaining: header.Length}
	return header, &r.body, nil
}

// Close ends the exchange, and keeps its connection for reuse if every answer has been read.
func (r *ColumnReader) Close() {
	if r.err == nil && r.remainingCount == 0 && r.body.remaining == 0 && r.body.discardRest() == nil {
		r.exchange.Release()
	}
	r.exchange.Close()
}

// ServeColumn is ServeRead for one column of a ColumnRequest.
func ServeColumn(exchange Exchange, header *protocol.ColumnHeader, source Source) (isAnswered bool, err error) {
	return serveBody(exchange, header, header.Length, source)
}
