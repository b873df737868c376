package client

import (
	"bytes"
	"context"
	"io"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// sealedReader reads a range of one version of a sealed object, from whichever peer holds it.
type sealedReader struct {
	client  *Client
	ctx     context.Context
	object  target
	viaPeer PeerID

	version  Version // Zero until the first reply fixes it.
	position int64
	end      int64
	body     io.ReadCloser // Nil between requests.
}

// readHeader requests the first length bytes, and reads up to prefetchSize of them, which it returns as prefix.
func (r *sealedReader) readHeader(length int64) (prefix []byte, header *sealing.Header, err error) {
	if err := r.selectRange(0, length); err != nil {
		return nil, nil, err
	}
	prefix = make([]byte, min(r.end, prefetchSize))
	if _, err := io.ReadFull(r, prefix); err != nil {
		return nil, nil, err
	}
	header, err = r.client.keys.ReadHeader(r.object.id, bytes.NewReader(prefix))
	return prefix, header, err
}

// selectRange makes the reader yield the bytes from start up to end. It keeps a request that is already for them.
func (r *sealedReader) selectRange(start, end int64) error {
	if start == r.position && end == r.end {
		return nil
	}
	r.closeBody()
	if r.position, r.end = start, end; start == end {
		return nil
	}
	return r.openBody(r.client.newRetrier())
}

func (r *sealedReader) openBody(retrier *retrier) error {
	search := copySearch{
		client: r.client, group: r.object.group, retrier: retrier,
		request: &protocol.ReadRequest{Object: r.object.id, Offset: r.position, Length: r.end - r.position},
	}
	header, body, err := search.openCopy(r.ctx, r.viaPeer)
	switch {
	case r.version != 0 && GetCode(err) == CodeNotFound:
		return protocol.NewError(CodeSuperseded, "version %d was deleted during the read", r.version)
	case err != nil:
		return err
	case r.version != 0 && header.Location.Copy.Version != r.version:
		_ = body.Close()
		return protocol.NewError(CodeSuperseded, "version %d was overwritten during the read", r.version)
	}
	r.version, r.body, r.end = header.Location.Copy.Version, body, r.position+header.Length
	return nil
}

// Read resumes a broken stream at its offset; if the copy is damaged, the new request says so.
// It returns io.EOF only at the end of the range.
func (r *sealedReader) Read(buffer []byte) (int, error) {
	var retrier *retrier
	for r.position < r.end && len(buffer) > 0 {
		if r.body == nil {
			if retrier == nil {
				retrier = r.client.newRetrier()
			}
			if !retrier.waitForBackoff(r.ctx) {
				return 0, addContextError(r.ctx, protocol.NewError(CodeHolderUnreachable, "the stream from the holder ended at byte %d", r.position))
			}
			if err := r.openBody(retrier); err != nil {
				return 0, err
			}
		}
		count, err := r.body.Read(buffer)
		if r.position += int64(count); err != nil || r.position == r.end {
			r.closeBody()
		}
		if count > 0 {
			return count, nil
		}
	}
	if r.position == r.end {
		return 0, io.EOF
	}
	return 0, nil
}

func (r *sealedReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close()
		r.body = nil
	}
}
