package stream

import (
	"io"

	"custody/internal/protocol"
)

// BatchReader is an incoming transfer.
type BatchReader struct {
	exchange Exchange
	labels   []protocol.Label // Of the objects that NextObject has not yet returned.
	body     bodyReader
}

// ReceiveBatch begins to read the transfer that header opened. The caller must call Finish.
func ReceiveBatch(exchange Exchange, header *protocol.StreamHeader) *BatchReader {
	return &BatchReader{exchange: exchange, labels: listBodies(header)}
}

// NextObject returns the bytes of the next label, and must be called at most once per label. The
// reader's error matches ErrAborted if the sender skipped the object. Call EndObject afterwards.
func (r *BatchReader) NextObject() io.Reader {
	r.body = bodyReader{input: r.exchange, remaining: max(r.labels[0].Size, 0), err: r.EndObject()}
	r.labels = r.labels[1:]
	return &r.body
}

// EndObject discards the rest of the current object. After an error the whole transfer has failed.
func (r *BatchReader) EndObject() error { return r.body.discardRest() }

// Finish sends the final reply, an Outcome or an Error. rejected lists
// the indexes of the objects that arrived whole and failed their digest check.
func (r *BatchReader) Finish(reply protocol.Message, rejected []int) {
	if len(rejected) > 0 && r.exchange.WriteMessage(&protocol.RejectedObjects{Indexes: rejected}) != nil {
		return
	}
	if r.exchange.WriteMessage(reply) == nil && len(r.labels) == 0 && r.body.remaining == 0 && r.EndObject() == nil {
		r.exchange.Release()
	}
}
