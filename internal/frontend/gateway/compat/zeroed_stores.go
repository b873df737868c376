package compat

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"io"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// zeroCounter counts the zeros with which source begins.
type zeroCounter struct {
	source                 io.Reader
	size, leadingZeroCount int64
}

func (r *zeroCounter) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.leadingZeroCount == r.size {
		r.leadingZeroCount += int64(count - len(bytes.TrimLeft(buffer[:count], "\x00")))
	}
	r.size += int64(count)
	return count, err
}

// checkZeroedStore returns an error if a store of contents would replace every remaining byte of name by zero.
// s3fs 1.90 stores a file that it has not downloaded after truncate(2), and with use_cache after a rename.
// A program that rewrites a file empties it first, and so passes. contents must have been read to the end.
func (g *Guard) checkZeroedStore(ctx context.Context, name string, contents *zeroCounter) error {
	if contents.leadingZeroCount == 0 {
		return nil
	}
	switch record, err := g.client.StatRecord(ctx, name); {
	case errors.Is(err, client.ErrNotFound):
		return nil
	case err != nil || contents.leadingZeroCount < min(contents.size, record.Size) || hasOnlyZeros(&record.Attributes):
		return err
	}
	return gofakes3.ErrorMessage(ErrOperationAborted, "s3fs would replace the contents of the object by zeros; empty or delete it first")
}

func hasOnlyZeros(attributes *client.Attributes) bool {
	digest, zeros := md5.New(), make([]byte, min(attributes.Size, 64<<10))
	for size := attributes.Size; size > 0; size -= int64(len(zeros)) {
		digest.Write(zeros[:min(size, int64(len(zeros)))])
	}
	return [md5.Size]byte(digest.Sum(nil)) == attributes.MD5
}
