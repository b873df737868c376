package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"custody/internal/network/fanout"
	"custody/internal/protocol"
)

const (
	// The downlink is idle if it has delivered fewer than idleByteCount bytes in the last idleCheckInterval.
	idleByteCount     = 16 << 10
	idleCheckInterval = time.Second

	minDownloadWindowSize = 2
	// A download counts as queued if its first reply takes longer. Much more would make pings and requests time out.
	minQueuedDownloadDuration = time.Second
	// congestionPeriod covers the timeout of a ping, and the shorter waits that follow its failure.
	congestionPeriod = 10 * time.Second
)

// linkMonitor tells when a client has last received anything.
type linkMonitor struct {
	getReceivedByteCount func() uint64

	mutex      sync.Mutex
	byteCount  uint64
	receivedAt time.Time // When byteCount was first seen.
}

// sampleSilence returns for how long no byte has arrived. The result is only as precise as the calls are frequent.
func (m *linkMonitor) sampleSilence() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := m.getReceivedByteCount(); count != m.byteCount || m.receivedAt.IsZero() {
		m.byteCount, m.receivedAt = count, time.Now()
	}
	return time.Since(m.receivedAt)
}

// CheckLink returns an error with CodeUnreachable if failure, the result of a call, may be due to a dead link: no peer has
// sent anything for Options.Timeout. A caller with many further documents can then stop, instead of waiting for each timeout.
func (c *Client) CheckLink(failure error) error {
	// The pacer has watched the link throughout that call, whereas sampleSilence may only begin to measure now.
	if errors.Is(failure, fanout.ErrNotReached) && !errors.Is(failure, context.Canceled) && !errors.Is(failure, context.DeadlineExceeded) {
		return protocol.NewError(CodeUnreachable, "no peer has answered for %s, or the link has stayed congested", c.options.Timeout)
	}
	if class := getErrorClass(failure); (errors.Is(class, ErrRefused) || errors.Is(class, ErrOutcomeUnknown)) && c.link.sampleSilence() >= c.options.Timeout {
		return protocol.NewError(CodeUnreachable, "no peer has answered for %s", c.options.Timeout)
	}
	return nil
}

// downloadWindows has one window for each kind of download, because quick ones of one kind would admit too many of another.
type downloadWindows struct{ pages, batches, documents downloadWindow }

func newDownloadWindows(getReceivedByteCount func() uint64) downloadWindows {
	newWindow := func() downloadWindow {
		return downloadWindow{newTransferWindow(minDownloadWindowSize, minQueuedDownloadDuration), getReceivedByteCount}
	}
	return downloadWindows{newWindow(), newWindow(), newWindow()}
}

// isCongested reports whether a reply may have waited behind the client's own downloads recently.
func (w downloadWindows) isCongested() bool {
	start := time.Now().Add(-congestionPeriod)
	return w.pages.hasShrunkSince(start) || w.batches.hasShrunkSince(start) || w.documents.hasShrunkSince(start)
}

// downloadWindow limits the pages or documents that the listings and BulkReaders of a client request at a time to what
// its downlink delivers promptly. More would delay the replies to its own pings, and healthy peers would seem unreachable.
type downloadWindow struct {
	*transferWindow
	getReceivedByteCount func() uint64
}

// startDownload waits for a slot. The caller must call markReply when the first reply has arrived, and finish in any case.
// A download loses its slot while the link is idle, because it then waits for a peer, and must not delay others.
func (w downloadWindow) startDownload(ctx context.Context) (markReply, finish func()) {
	w.restartAfterPause(idleCheckInterval)
	if w.acquireSlot(ctx) != nil {
		return func() {}, func() {}
	}
	startedAt, replied, finished := time.Now(), make(chan struct{}), make(chan struct{})
	var repliedAt time.Time // May be read once finished is closed.
	initialByteCount := w.getReceivedByteCount()
	go func() {
		for byteCount := initialByteCount; ; {
			select {
			case <-finished:
				w.releaseSlotWithin(startedAt, repliedAt, getGrowthLimit(w.getReceivedByteCount()-initialByteCount, time.Since(startedAt)))
				return
			case <-time.After(idleCheckInterval):
			}
			previousCount := byteCount
			if byteCount = w.getReceivedByteCount(); byteCount-previousCount < idleByteCount {
				w.releaseIdleSlot()
				select {
				case <-replied:
					return
				default:
					<-replied
					w.reacquireSlot()
					byteCount = w.getReceivedByteCount()
				}
			}
		}
	}()
	markReply = sync.OnceFunc(func() { repliedAt = time.Now(); close(replied) })
	return markReply, func() { markReply(); close(finished) }
}

// getGrowthLimit returns the window size at which each download still gets idleByteCount per idleCheckInterval,
// if the link has delivered byteCount bytes during a download of that duration. A prompt download limits nothing.
func getGrowthLimit(byteCount uint64, duration time.Duration) float64 {
	if duration <= minQueuedDownloadDuration {
		return maxWindowSize
	}
	return float64(byteCount) / idleByteCount * float64(idleCheckInterval) / float64(duration)
}
