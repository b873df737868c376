package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// A holder wipes a replaced version while it is being read. S3 clients take the early end of a response for a network
// error, request the rest without a condition, and so join two versions. A download is therefore held in memory until
// it is complete. If that takes too long or too much memory, its continuation is refused instead.

const (
	holdChunkSize         = 256 << 10
	brokenDownloadTimeout = 2 * time.Minute
	// unnoticedBreakTimeout covers a client whose consumer is paused, and which meets the break only when it reads again.
	unnoticedBreakTimeout  = 24 * time.Hour
	maxBrokenDownloadCount = 1024
	// overloadRetryDelay covers a read that its holder already or still counts while it is not in the downloadTable.
	overloadRetryDelay = time.Second
)

// download is the body of one GetObject response.
type download struct {
	backend   *backend
	caller    callerID
	reader    *client.Reader
	source    io.Reader // The held bytes, and then the rest of reader.
	heldSize  int64     // Acquired from backend.heldBytes.
	sentSize  int64
	hasFailed bool // source has ended early.
	response  *responseWriter
}

// startDownload holds the contents of reader until they end or deadline passes. It closes reader if it fails.
func (b *backend) startDownload(current *call, reader *client.Reader, deadline time.Time) (*download, error) {
	d := &download{backend: b, caller: current.caller, reader: reader, response: current.response}
	b.downloads.addDownload(reader.Name)
	var err error
	switch isConditional := current.readConditions.ifMatch != "" || current.ifRange != ""; {
	case !isConditional && b.downloads.refuseContinuation(current.caller, reader):
		err = gofakes3.ErrorMessagef(gofakes3.ErrPreconditionFailed,
			"the object was replaced during a download by this client, which this request may continue: send If-Match, or wait for %s", brokenDownloadTimeout)
	case !isConditional && b.descriptions.isUnexpected(current, reader):
		err = gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed,
			"this request may continue the download of an earlier version: start the download again, list the object, or send If-Match")
	default:
		err = d.holdContents(deadline)
	}
	if err != nil {
		_ = d.Close()
		return nil, err
	}
	b.descriptions.recordDownload(current, &reader.Info)
	b.observedLookups.recordLookup(current, http.StatusOK) // The next request of the caller can precede the end of this one.
	return d, nil
}

func (d *download) holdContents(deadline time.Time) error {
	var chunks []io.Reader
	for d.heldSize < d.reader.Length && time.Now().Before(deadline) {
		size := min(d.reader.Length-d.heldSize, holdChunkSize)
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

// getBreakTimeout returns for how long the caller may continue a download that is being closed, or zero.
func (d *download) getBreakTimeout() time.Duration {
	isIncomplete := d.sentSize > 0 && d.sentSize < d.reader.Length
	switch {
	case d.caller.isRclone() && (d.response.hasStalled || d.hasFailed):
		return unnoticedBreakTimeout
	case d.response.hasStalled:
		return recentVersionAge // Every read by the caller is affected, not only that of the rest.
	case d.hasFailed, d.caller.isRclone() && isIncomplete:
		return brokenDownloadTimeout
	}
	return 0 // Other clients close a response early on purpose, and read the next version without a condition.
}

func (d *download) Close() error {
	if timeout := d.getBreakTimeout(); timeout > 0 {
		d.backend.downloads.recordBreak(d.caller, d.reader, d.sentSize, timeout)
	}
	d.backend.heldBytes.Release(d.heldSize)
	d.backend.downloads.removeDownload(d.reader.Name)
	return d.reader.Close()
}

// downloadTable has the running downloads, and those that have recently ended early. The zero value is ready for use.
type downloadTable struct {
	mutex   sync.Mutex
	running map[string]*runningDownloads // By name.
	broken  []brokenDownload
}

type runningDownloads struct {
	count int
	ended chan struct{} // Closed and replaced when one of them ends.
}

type brokenDownload struct {
	caller              callerID
	object              client.ObjectID
	version             client.Version
	start, sentEnd, end int64 // Offsets in the object.
	expiresAt           time.Time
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

// recordBreak drops the breaks that expire first if the table is full.
func (t *downloadTable) recordBreak(caller callerID, reader *client.Reader, sentSize int64, timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredBreaks()
	if len(t.broken) >= maxBrokenDownloadCount {
		slices.SortFunc(t.broken, func(a, b brokenDownload) int { return b.expiresAt.Compare(a.expiresAt) })
		t.broken = t.broken[:maxBrokenDownloadCount/2]
	}
	t.broken = append(t.broken, brokenDownload{
		caller: caller, object: reader.ObjectID, version: reader.Version, expiresAt: time.Now().Add(timeout),
		start: reader.Offset, sentEnd: reader.Offset + sentSize, end: reader.Offset + reader.Length,
	})
}

func (t *downloadTable) removeExpiredBreaks() {
	now := time.Now()
	t.broken = slices.DeleteFunc(t.broken, func(broken brokenDownload) bool { return now.After(broken.expiresAt) })
}

// refuseContinuation reports whether the bytes of reader could be joined with those of another version.
// The client has then noticed the break, which therefore expires soon.
func (t *downloadTable) refuseContinuation(caller callerID, reader *client.Reader) (isRefused bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for index := range t.broken {
		broken := &t.broken[index]
		if broken.object != reader.ObjectID || broken.caller != caller || broken.version == reader.Version || now.After(broken.expiresAt) {
			continue
		}
		// rclone requests exactly the rest. boto3 requests the whole object, and writes it
		// over its partial file without truncating that, or appends it to a pipe.
		isRest := max(broken.start, 1) <= reader.Offset && reader.Offset <= broken.sentEnd && reader.Offset+reader.Length >= min(broken.end, reader.Size)
		if isRest || !caller.isRclone() {
			broken.expiresAt, isRefused = now.Add(min(broken.expiresAt.Sub(now), brokenDownloadTimeout)), true
		}
	}
	return isRefused
}
