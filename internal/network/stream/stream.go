// Package stream frames the objects that travel on data connections, for peers and clients alike.
//
//	transfer: → StreamHeader, one body per label    ← [RejectedObjects,] Outcome or Error
//	read:     → ReadRequest                         ← ReadHeader and a body, or Error
//	reads:    → ReadBatchRequest                    ← the reply of a read for each object
//	columns:  → ColumnRequest                       ← for each column, ColumnHeader and a body, or Error
//
//	body:  chunks whose lengths add up to the size that the message announced
//	chunk: big-endian length u32 and the bytes; or 0x80000000 plus a protocol.Code, which ends the body early
//
// A sender does not wait for permission, and a receiver may refuse at any time.
// protocol.WireVersion is the format version.
package stream

import (
	"io"

	"custody/internal/protocol"
)

// Exchange is the part of a *transport.Stream that the framing uses. The functions of this
// package end the exchange that they are given: they release its connection for reuse if it is complete.
type Exchange interface {
	io.ReadWriter
	ReadMessage() (protocol.Message, error)
	WriteMessage(protocol.Message) error
	Release()
	Close()
}

// Reply ends an exchange that has no unread input with a message that no body follows.
func Reply(exchange Exchange, message protocol.Message) {
	if exchange.WriteMessage(message) == nil {
		exchange.Release()
	}
}

// listBodies returns a label with the size of each body that follows header.
func listBodies(header *protocol.StreamHeader) []protocol.Label {
	if header.PaddingSize > 0 {
		return []protocol.Label{{Size: header.PaddingSize}}
	}
	return header.Labels
}
