package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// chunkSpan is the part of one chunk that a read needs.
type chunkSpan struct {
	sealing.ManifestEntry
	chunkStart int64 // The offset of the chunk in its document.
	ByteRange        // Within the document.
}

// listSpans returns the parts of entries that lie in selection.
func listSpans(entries []sealing.ManifestEntry, selection ByteRange) (spans []chunkSpan) {
	var chunkStart int64
	for _, entry := range entries {
		start, end := max(chunkStart, selection.Offset), min(chunkStart+entry.Size, selection.Offset+selection.Length)
		if start < end {
			spans = append(spans, chunkSpan{entry, chunkStart, ByteRange{start, end - start}})
		}
		chunkStart += entry.Size
	}
	return spans
}

// chunkSource opens the chunks of one upload. A chunk never changes, so no read can mix two versions.
type chunkSource struct {
	client   *Client
	document target
	version  Version // Zero if no record names the upload.
	upload   protocol.ChunkPrefix
	noWait   bool
}

func (s chunkSource) openSpan(ctx context.Context, span chunkSpan) (*Reader, error) {
	options := GetOptions{NoWait: s.noWait}
	if span.Length < span.Size {
		options.Offset, options.Length = span.Offset-span.chunkStart, span.Length
	}
	reader, err := s.client.openDocument(ctx, s.document.getChunk(s.upload, span.Index), options, prefetchResult{})
	if err == nil && (reader.Size != span.Size || reader.Fingerprint != span.Fingerprint || reader.Link.IsManifest()) {
		_ = reader.Close()
		return nil, protocol.NewError(CodeCorrupt, "chunk %s is not the one that the manifest lists", reader.ObjectID)
	}
	return reader, err
}

// copySpan reports whether it has decoded any bytes.
func (s chunkSource) copySpan(ctx context.Context, span chunkSpan, consume func(io.Reader) error) (hasDecoded bool, err error) {
	reader, err := s.openSpan(ctx, span)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	err = consume(unwrappedReader{reader})
	return reader.HasDecoded(), err
}

// explainFailure tells the end of the version from the loss of a chunk, and a lost chunk from a stranded one.
func (s chunkSource) explainFailure(ctx context.Context, span chunkSpan, cause error) error {
	switch code := GetCode(cause); code {
	case CodeHolderUnreachable:
		return cmp.Or(s.client.findLoss(ctx, s.document.getChunk(s.upload, span.Index)), cause)
	case CodeNotFound, CodeSuperseded:
		if err := s.checkVersion(ctx); err != nil {
			return err
		}
		_, absence, err := s.client.listChunksFrom(ctx, protocol.ListChunks{Upload: s.upload, Start: protocol.MaxChunkCount - 1}) // It needs no record.
		return cmp.Or(err, absence)
	default:
		return cause
	}
}

// checkVersion returns an error with CodeSuperseded if the version has ended.
func (s chunkSource) checkVersion(ctx context.Context) error {
	if s.version == 0 {
		return nil
	}
	record, err := s.client.fetchRecord(ctx, s.document)
	if GetCode(err) == CodeNotFound || err == nil && record.Label.Version != s.version {
		return protocol.NewError(CodeSuperseded, "version %d: it was overwritten or deleted during the read", s.version)
	}
	return err
}

// mayBeTransient reports whether a repetition of a read may succeed without any repair.
func mayBeTransient(err error) bool {
	code := GetCode(err)
	return errors.Is(getErrorClass(err), ErrRefused) && !IsLoss(code) && code != CodeSuperseded && code != CodeUnrecovered
}

// unwrappedReader omits the verb and the name from the errors of a Reader.
type unwrappedReader struct{ reader *Reader }

func (r unwrappedReader) Read(buffer []byte) (int, error) { return r.reader.readPlaintext(buffer) }

// chunkReader yields the spans in order. It streams the first, and meanwhile fetches as many of the next as it gets buffers for.
type chunkReader struct {
	chunkSource
	ctx        context.Context
	cancel     context.CancelFunc
	quota      bufferQuota
	queue      chan func()   // The fetches that wait for a worker, in order. Nil before the first.
	spans      []chunkSpan   // The unread bytes.
	fetches    []*chunkFetch // Of the first spans. The first may be nil, which then streams.
	current    io.Reader     // The rest of the first span, or nil.
	stream     *Reader       // That of current, or nil.
	hasDecoded bool
}

// fetchReadSize is one sealed package. On a slow link, which many fetches share, a larger read could outlast the timeout of the consumer.
const fetchReadSize = 64 << 10

// chunkFetch is also the io.Reader of its bytes, which yields them as they arrive, and ends early after a failure.
type chunkFetch struct {
	buffer      *chunkBuffer
	plaintext   []byte // The fetch sets it before size, and writes only beyond size.
	size        atomic.Int64
	grown       chan struct{} // Has an element if size may have grown.
	ended       chan struct{} // Closed once size and hasDecoded are final.
	hasDecoded  bool
	yieldedSize int64
}

func (f *chunkFetch) receiveBytes(source io.Reader, length int64) (err error) {
	f.plaintext = f.buffer.getMemory().GetPlaintext()[:length]
	for size := int64(0); size < length && err == nil; {
		var count int
		count, err = source.Read(f.plaintext[size:min(size+fetchReadSize, length)])
		size = f.size.Add(int64(count))
		select {
		case f.grown <- struct{}{}:
		default:
		}
	}
	return err
}

func (f *chunkFetch) Read(buffer []byte) (int, error) {
	for f.size.Load() == f.yieldedSize {
		select {
		case <-f.grown:
		case <-f.ended:
			if f.size.Load() == f.yieldedSize {
				return 0, io.EOF
			}
		}
	}
	count := copy(buffer, f.plaintext[f.yieldedSize:f.size.Load()])
	f.yieldedSize += int64(count)
	return count, nil
}

func newChunkReader(ctx context.Context, source chunkSource, spans []chunkSpan) *chunkReader {
	r := &chunkReader{chunkSource: source, quota: newBufferQuota(maxFetchedChunkCount), spans: spans}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r
}

// Read retries a refusal for Options.Timeout, because among thousands of chunks some holder is always restarting.
func (r *chunkReader) Read(buffer []byte) (int, error) {
	for deadline := time.Now().Add(r.client.options.Timeout); len(r.spans) > 0; {
		count, err := r.readSpan(buffer)
		if count > 0 || len(buffer) == 0 {
			return count, nil
		}
		if err == nil {
			continue
		}
		err = r.explainFailure(r.ctx, r.spans[0], err)
		if !mayBeTransient(err) || r.noWait || time.Now().After(deadline) || concurrency.SleepFor(r.ctx, chunkRetryDelay) != nil || r.client.lifetime.Err() != nil {
			return 0, addContextError(r.ctx, newRangeError([]ByteRange{r.spans[0].ByteRange}, err))
		}
	}
	return 0, io.EOF
}

// readSpan makes one attempt. After a fetch that has failed, the next call streams the rest of the span.
func (r *chunkReader) readSpan(buffer []byte) (count int, err error) {
	if r.current == nil {
		if err := r.openFirstSpan(); err != nil {
			return 0, err
		}
	}
	span := &r.spans[0]
	count, err = r.current.Read(buffer)
	span.Offset, span.Length = span.Offset+int64(count), span.Length-int64(count)
	r.hasDecoded = r.hasDecoded || r.stream != nil && r.stream.HasDecoded()
	if err != nil || span.Length == 0 {
		r.closeFirstSpan()
	}
	if span.Length == 0 {
		r.spans, r.fetches = r.spans[1:], r.fetches[1:]
	}
	if err == io.EOF {
		err = nil
	}
	return count, err
}

func (r *chunkReader) openFirstSpan() (err error) {
	if len(r.fetches) == 0 {
		r.fetches = append(r.fetches, nil)
	}
	r.startFetches()
	if fetch := r.fetches[0]; fetch != nil {
		r.current = fetch
	} else if r.stream, err = r.openSpan(r.ctx, r.spans[0]); err == nil {
		r.current = unwrappedReader{r.stream}
	}
	return err
}

func (r *chunkReader) closeFirstSpan() {
	if r.stream != nil {
		_ = r.stream.Close()
	}
	if len(r.fetches) > 0 && r.fetches[0] != nil {
		<-r.fetches[0].ended
		r.hasDecoded = r.hasDecoded || r.fetches[0].hasDecoded
		r.fetches[0].buffer.releaseBuffer(true)
		r.fetches[0] = nil
	}
	r.current, r.stream = nil, nil
}

func (r *chunkReader) startFetches() {
	for len(r.fetches) < len(r.spans) {
		fetch, span := &chunkFetch{buffer: r.quota.tryAcquireShared(), grown: make(chan struct{}, 1), ended: make(chan struct{})}, r.spans[len(r.fetches)]
		if fetch.buffer == nil {
			return
		}
		r.fetches = append(r.fetches, fetch)
		r.queueFetch(func() {
			defer close(fetch.ended)
			// The stream that follows a failure reports it.
			fetch.hasDecoded, _ = r.copySpan(r.ctx, span, func(plaintext io.Reader) error { return fetch.receiveBytes(plaintext, span.Length) })
		})
	}
}

// queueFetch never blocks, because each fetch has a buffer.
func (r *chunkReader) queueFetch(runFetch func()) {
	if r.queue == nil {
		queue := make(chan func(), maxFetchedChunkCount)
		for range min(maxReadChunkCount, len(r.spans)-1) {
			go func() {
				for runFetch := range queue {
					runFetch()
				}
			}()
		}
		r.queue = queue
	}
	r.queue <- runFetch
}

// Close always returns nil.
func (r *chunkReader) Close() error {
	r.cancel()
	for ; len(r.fetches) > 0; r.fetches = r.fetches[1:] {
		r.closeFirstSpan()
	}
	if r.queue != nil {
		close(r.queue)
		r.queue = nil
	}
	return nil
}

// verifySpans reads every span, whichever fail. Holders that are away cost one timeout together.
// It stops once neither a byte nor a final answer has arrived for that long, as on a dead link.
func (r *chunkReader) verifySpans() error {
	failures, timeout := make([]error, len(r.spans)), r.client.options.Timeout
	var clock progressClock
	for clock.recordProgress(); ; {
		var isIncomplete atomic.Bool
		concurrency.VisitIndexes(context.WithoutCancel(r.ctx), len(r.spans), maxReadChunkCount, func(index int) {
			span := r.spans[index]
			if span.Length == 0 || failures[index] != nil && !mayBeTransient(failures[index]) {
				return
			}
			slot, err := r.quota.acquireBuffer(r.ctx) // It bounds the streams of many documents together.
			if err != nil {
				failures[index] = err
				return
			}
			defer slot.releaseBuffer(true)
			if clock.getIdleDuration() > timeout {
				isIncomplete.Store(true)
				return
			}
			source := r.chunkSource
			source.noWait = failures[index] == nil
			_, err = source.copySpan(r.ctx, span, func(plaintext io.Reader) error {
				_, err := io.CopyBuffer(&clock, plaintext, make([]byte, fetchReadSize))
				return err
			})
			switch failures[index] = r.explainFailure(r.ctx, span, err); {
			case err == nil:
				r.spans[index].Length = 0
			case mayBeTransient(failures[index]):
				isIncomplete.Store(true)
			default:
				clock.recordProgress()
			}
		})
		if !isIncomplete.Load() || clock.getIdleDuration() > timeout || r.client.checkActive(r.ctx) != nil || concurrency.SleepFor(r.ctx, chunkRetryDelay) != nil {
			break
		}
	}
	untriedCount := 0
	var damage rangeDamage
	for index, failure := range failures {
		damage.addFailure(r.spans[index].ByteRange, failure)
		if failure == nil && r.spans[index].Length > 0 {
			untriedCount++
		}
	}
	err := newRangeError(damage.ranges, damage.cause)
	if untriedCount > 0 {
		err = fmt.Errorf("%d chunks are unchecked, because none has arrived for %s: %w", untriedCount, timeout, cmp.Or(err, error(protocol.NewError(CodeUnreachable, "no holder has answered"))))
	}
	return addContextError(r.ctx, err)
}
