package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"custody/client"
	"custody/internal/frontend/gateway/compat"
)

// A holder wipes a replaced version while it is being read. S3 clients take the early end of a response for a network
// error, request the rest without a condition, and so join two versions. A download is therefore held in memory until
// it is complete. If that takes too long or too much memory, the guard refuses its continuation instead.

const (
	holdChunkSize = 256 << 10
	maxHeldLength = 256 << 20
	// overloadRetryDelay covers a read that its holder already or still counts while it is not in the downloadTable.
	overloadRetryDelay = time.Second
)

// download is the body of one GetObject response.
type download struct {
	backend   *backend
	request   compat.Request // A copy, because the handler clears the call.
	reader    *client.Reader
	source    io.Reader // The held bytes, and then the rest of reader.
	heldSize  int64     // Acquired from backend.heldBytes.
	sentSize  int64
	hasFailed bool // source has ended early.
	response  *responseWriter
}

// startDownload holds the contents of reader until they end or deadline passes. It closes reader if it fails.
func (b *backend) startDownload(current *call, reader *client.Reader, deadline time.Time) (*download, error) {
	d := &download{backend: b, request: current.guarded, reader: reader, response: current.response}
	b.downloads.addDownload(reader.Name)
	var err error
	if !current.isConditionalRead() {
		err = b.guard.CheckDownload(&current.guarded, reader)
	}
	if err == nil {
		err = d.holdContents(deadline)
	}
	if err != nil {
		_ = d.Close()
		return nil, err
	}
	b.guard.RecordDownload(&current.guarded, &reader.Info)
	return d, nil
}

func (d *download) holdContents(deadline time.Time) error {
	var chunks []io.Reader
	heldLength := d.reader.Length
	if heldLength > maxHeldLength { // Its first bytes still decide the status of the response.
		heldLength = holdChunkSize
	}
	for d.heldSize < heldLength && time.Now().Before(deadline) {
		size := min(heldLength-d.heldSize, holdChunkSize)
		if !d.backend.heldBytes.TryAcquire(size) {
			break
		}
		d.heldSize += size
		chunk := make([]byte, size)
		if _, err := io.ReadFull(d.reader, chunk); err != nil {
			return err
		}
		chunks = append(chunks, bytes.NewReader(chunk))
	}
	d.source = io.MultiReader(append(chunks, d.reader)...)
	return nil
}

func (d *download) Read(buffer []byte) (int, error) {
	count, err := d.source.Read(buffer)
	d.sentSize += int64(count)
	// The request is cancelled if the client has closed the connection.
	d.hasFailed = err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled)
	return count, err
}

func (d *download) describeEnd() compat.DownloadEnd {
	return compat.DownloadEnd{SentSize: d.sentSize, HasFailed: d.hasFailed, HasStalled: d.response.hasStalled}
}

func (d *download) Close() error {
	d.backend.guard.RecordDownloadEnd(&d.request, d.reader, d.describeEnd())
	d.backend.heldBytes.Release(d.heldSize)
	d.backend.downloads.removeDownload(d.reader.Name)
	return d.reader.Close()
}

// downloadTable has the running downloads. The zero value is ready for use.
type downloadTable struct {
	mutex   sync.Mutex
	running map[string]*runningDownloads // By name.
}

type runningDownloads struct {
	count int
	ended chan struct{} // Closed and replaced when one of them ends.
}

func (t *downloadTable) addDownload(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[string]*runningDownloads{}
	}
	if t.running[name] == nil {
		t.running[name] = &runningDownloads{ended: make(chan struct{})}
	}
	t.running[name].count++
}

func (t *downloadTable) removeDownload(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	downloads := t.running[name]
	close(downloads.ended)
	downloads.ended = make(chan struct{})
	if downloads.count--; downloads.count == 0 {
		delete(t.running, name)
	}
}

// awaitOtherDownload waits until a download of name ends. It returns false if none is running, or if ctx ends.
func (t *downloadTable) awaitOtherDownload(ctx context.Context, name string) bool {
	t.mutex.Lock()
	var ended chan struct{}
	if downloads := t.running[name]; downloads != nil {
		ended = downloads.ended
	}
	t.mutex.Unlock()
	if ended == nil {
		return false
	}
	select {
	case <-ended:
		return true
	case <-ctx.Done():
		return false
	}
}

// awaitAllDownloads waits until no download of name is running, for at most timeout.
func (t *downloadTable) awaitAllDownloads(ctx context.Context, name string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for isRunning := true; isRunning; {
		isRunning = t.awaitOtherDownload(ctx, name)
	}
}
