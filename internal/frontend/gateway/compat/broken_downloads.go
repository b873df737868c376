package compat

import (
	"slices"
	"sync"
	"time"

	"custody/client"
)

const (
	// brokenDownloadTimeout covers the automatic retries of a client that has noticed the break.
	brokenDownloadTimeout = 2 * time.Minute
	// unnoticedBreakTimeout covers a client whose consumer is paused, and which meets the break only when it reads again.
	unnoticedBreakTimeout  = 24 * time.Hour
	maxBrokenDownloadCount = 1024
)

// DownloadEnd describes how the body of a GetObject response has ended.
type DownloadEnd struct {
	SentSize   int64
	HasFailed  bool // The archive's bytes have ended early.
	HasStalled bool // The client has stopped reading, and the gateway has closed the connection.
}

// getBreakTimeout returns for how long caller may continue its download of reader, or zero.
func (e DownloadEnd) getBreakTimeout(caller callerID, reader *client.Reader) time.Duration {
	isIncomplete := e.SentSize > 0 && e.SentSize < reader.Length
	switch {
	case caller.isRclone() && (e.HasStalled || e.HasFailed):
		return unnoticedBreakTimeout
	case e.HasStalled:
		return recentVersionAge // Every read by the caller is affected, not only that of the rest.
	case e.HasFailed, caller.isRclone() && isIncomplete:
		return brokenDownloadTimeout
	}
	return 0 // Other clients close a response early on purpose, and read the next version without a condition.
}

// brokenDownloadTable has the downloads that have recently ended early. The zero value is ready for use.
type brokenDownloadTable struct {
	mutex  sync.Mutex
	broken []brokenDownload
}

type brokenDownload struct {
	caller              callerID
	object              client.ObjectID
	version             client.Version
	start, sentEnd, end int64 // Offsets in the object.
	expiresAt           time.Time
}

// recordBreak drops the breaks that expire first if the table is full.
func (t *brokenDownloadTable) recordBreak(caller callerID, reader *client.Reader, sentSize int64, timeout time.Duration) {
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

func (t *brokenDownloadTable) removeExpiredBreaks() {
	now := time.Now()
	t.broken = slices.DeleteFunc(t.broken, func(broken brokenDownload) bool { return now.After(broken.expiresAt) })
}

// refuseContinuation reports whether the bytes of reader could be joined with those of another version.
// The client has then noticed the break, which therefore expires soon.
func (t *brokenDownloadTable) refuseContinuation(caller callerID, reader *client.Reader) (isRefused bool) {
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
