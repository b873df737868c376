package stream

import (
	"io"

	"custody/internal/protocol"
)

// BatchReader is an incoming transfer.
type BatchReader struct {
	labels []protocol.Label // Of the objects that NextObject has not yet returned.
	body   bodyReader
}

// ReceiveBatch begins to read the transfer that header opened. The caller must call Finish.
func (c *Conn) ReceiveBatch(header *protocol.StreamHeader) *BatchReader {
	return &BatchReader{labels: header.Labels, body: bodyReader{conn: c}}
}

// NextObject returns the bytes of the next label, and must be called at most once per label.
// It discards the rest of the previous object. The reader's error matches ErrAborted if the
// sender skipped the object; after any other error the whole transfer has failed.
func (r *BatchReader) NextObject() io.Reader {
	r.body = bodyReader{conn: r.body.conn, remaining: max(r.labels[0].Size, 0), err: r.getFailure()}
	r.labels = r.labels[1:]
	return &r.body
}

// getFailure skips to the end of the current object and returns the failure of the connection, if any.
func (r *BatchReader) getFailure() error {
	if err := r.body.discardRest(); err != nil {
		return err
	}
	if r.body.conn.isBroken.Load() {
		return protocol.NewError(protocol.CodeUnreachable, "data connection to %s is broken", r.body.conn.socket.RemoteAddr())
	}
	return nil
}

// Finish sends the final reply, an Outcome or an Error, and discards the unread objects.
// rejected lists the indexes of the objects that arrived whole and failed their digest check.
func (r *BatchReader) Finish(reply protocol.Message, rejected []int) error {
	conn := r.body.conn
	messages := []protocol.Message{reply}
	if len(rejected) > 0 {
		messages = []protocol.Message{&protocol.RejectedObjects{Indexes: rejected}, reply}
	}
	if err := conn.writeMessages(messages...); err != nil {
		return err
	}
	for len(r.labels) > 0 {
		r.NextObject()
	}
	conn.isBusy = false
	return r.getFailure()
}
