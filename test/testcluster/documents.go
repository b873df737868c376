package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/test/testassert"
)

const readConcurrency = 32

// Documents maps names to contents.
type Documents map[string][]byte

// GenerateDocuments returns count distinct documents of size bytes, named "PREFIX/0" and so on.
func GenerateDocuments(prefix string, count, size int) Documents {
	documents := Documents{}
	for index := range count {
		name := fmt.Sprintf("%s/%d", prefix, index)
		documents[name] = bytes.Repeat([]byte(name+"\n"), size/len(name)+1)[:size]
	}
	return documents
}

// ListNames returns the names in sorted order.
func (d Documents) ListNames() []string { return slices.Sorted(maps.Keys(d)) }

// PutDocuments stores documents in batches, and expects every store to be committed. Like "import --no-wait", it does not wait for parity.
func (c *Cluster) PutDocuments(documents Documents) {
	c.t.Helper()
	var mutex sync.Mutex
	var firstErr error
	writer := c.Client.NewUnconfirmedBulkWriter(c.t.Context())
	for name, contents := range documents {
		writer.Put(name, bytes.NewReader(contents), client.PutOptions{}, func(_ client.Info, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if firstErr == nil {
				firstErr = err
			}
		})
	}
	writer.Flush()
	testassert.RequireNoError(c.t, firstErr)
}

// StatDocument returns the record of a document that exists.
func (c *Cluster) StatDocument(name string) client.Record {
	c.t.Helper()
	record, err := c.Client.StatRecord(c.t.Context(), name)
	testassert.RequireNoError(c.t, err)
	return record
}

// ReadDocument returns the contents of a document, or the error of Get or Read.
func ReadDocument(ctx context.Context, archive *client.Client, name string, options client.GetOptions) ([]byte, error) {
	reader, err := archive.Get(ctx, name, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// ExpectDocuments reads every document, and waits while reads are refused. Any other answer fails the test at once.
func (c *Cluster) ExpectDocuments(documents Documents) {
	c.t.Helper()
	readers, ctx := errgroup.WithContext(c.t.Context())
	readers.SetLimit(readConcurrency)
	for name, expected := range documents {
		readers.Go(func() error { return c.checkDocument(ctx, name, expected) })
	}
	testassert.RequireNoError(c.t, readers.Wait())
}

func (c *Cluster) checkDocument(ctx context.Context, name string, expected []byte) (err error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	var contents []byte
	refusal := testbed.WaitUntil(ctx, func() error {
		if contents, err = ReadDocument(ctx, c.Client, name, client.GetOptions{}); errors.Is(err, client.ErrRefused) {
			return err
		}
		return nil
	})
	if err = cmp.Or(refusal, err); err == nil && !bytes.Equal(contents, expected) {
		return fmt.Errorf("read of %s returned %.40q (%d bytes), expected %.40q (%d bytes)", name, contents, len(contents), expected, len(expected))
	}
	return err
}
