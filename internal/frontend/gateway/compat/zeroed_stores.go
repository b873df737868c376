package compat

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// ZeroCounter counts the zeros with which the written bytes begin.
type ZeroCounter struct {
	size, leadingZeroCount int64
}

func (c *ZeroCounter) Write(data []byte) (int, error) {
	if c.leadingZeroCount == c.size {
		c.leadingZeroCount += int64(len(data) - len(bytes.TrimLeft(data, "\x00")))
	}
	c.size += int64(len(data))
	return len(data), nil
}

// checkZeroedStore returns an error if a store of contents would replace every remaining byte of name by zero.
// s3fs 1.90 stores a file that it has not downloaded after truncate(2), and with use_cache after a rename.
// A program that rewrites a file empties it first, and so passes. contents must have been read to the end.
func (g *Guard) checkZeroedStore(ctx context.Context, name string, contents *ZeroCounter) error {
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
