// Package stream is the framing of data connections, for peers and clients alike.
//
// A connection carries one exchange at a time, and can be reused after a complete one:
//
//	transfer: → StreamHeader, one body per label    ← [RejectedObjects,] Outcome or Error
//	read:     → ReadRequest                         ← ReadHeader and a body, or Error
//
// Format version 1. Integers are big-endian.
//
//	message: version u8, length u32, encoded protocol.Payload
//	body:    chunks whose lengths add up to the size that the message announced
//	chunk:   length u32, bytes; or 0x80000000 plus a protocol.Code, which ends the body early
//
// A sender does not wait for permission. A receiver may refuse at any time, and then discards
// input until the sender stops, because closing a socket with unread input can destroy the reply.
package stream
