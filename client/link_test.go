package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// downloadPages returns the longest time for one of 200 pages of 256 KiB, which share a link of bytesPerSecond.
// stalledCount earlier downloads get no reply.
func downloadPages(t *testing.T, bytesPerSecond int64, stalledCount int) (longest, total time.Duration) {
	const pageSize, packetSize = 256 << 10, 8 << 10
	var receivedByteCount atomic.Uint64
	windows := newDownloadWindows(receivedByteCount.Load)
	window := windows.pages
	window.size, windows.documents.size = maxWindowSize, maxWindowSize // Earlier downloads were small.
	for range stalledCount {
		_, finish := window.startDownload(t.Context())
		defer finish()
	}
	link, durations, begin := make(chan struct{}, 1), make(chan time.Duration, 200), time.Now()
	var downloads sync.WaitGroup
	for range cap(durations) {
		downloads.Go(func() {
			_, finish := window.startDownload(t.Context())
			defer finish()
			startedAt := time.Now()
			for range pageSize / packetSize {
				link <- struct{}{}
				time.Sleep(packetSize * time.Second / time.Duration(bytesPerSecond))
				receivedByteCount.Add(packetSize)
				<-link
			}
			durations <- time.Since(startedAt)
		})
	}
	downloads.Wait()
	for range cap(durations) {
		longest = max(longest, <-durations)
	}
	return longest, time.Since(begin)
}

func TestDownloadsDoNotQueueOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if longest, _ := downloadPages(t, 2e6/8, 0); longest > DefaultTimeout/3 {
			t.Errorf("a page took %s at 2 Mbit/s, expected at most %s", longest, DefaultTimeout/3)
		}
	})
}

func TestStalledDownloadsDoNotBlockOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, total := downloadPages(t, 100e6, minDownloadWindowSize); total > 3*idleCheckInterval {
			t.Errorf("the pages took %s beside stalled downloads, expected at most %s", total, 3*idleCheckInterval)
		}
	})
}

func TestOutageDoesNotMultiplyTheDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageSeconds = 5
		window := newDownloadWindows(func() uint64 { return 0 }).batches
		startedCount := 0
		for begin := time.Now(); time.Since(begin) < outageSeconds*idleCheckInterval; startedCount++ {
			_, finish := window.startDownload(t.Context())
			defer finish()
		}
		if limit := outageSeconds*minDownloadWindowSize + 1; startedCount > limit {
			t.Errorf("%d downloads began during the outage, expected at most %d", startedCount, limit)
		}
	})
}

// Each first reply is prompt, although the bodies that follow fill the link.
func TestWindowDoesNotGrowOnAVerySlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const documentSize, packetSize, bytesPerSecond = 100_000, 1000, 256_000 / 8
		var receivedByteCount atomic.Uint64
		var lateCount atomic.Int64
		window, link := newDownloadWindows(receivedByteCount.Load).documents, make(chan struct{}, 1)
		var downloads sync.WaitGroup
		for range 16 {
			downloads.Go(func() {
				markReply, finish := window.startDownload(t.Context())
				defer finish()
				defer time.AfterFunc(DefaultTimeout/3, func() { lateCount.Add(1) }).Stop()
				for range documentSize / packetSize {
					link <- struct{}{}
					time.Sleep(packetSize * time.Second / bytesPerSecond)
					receivedByteCount.Add(packetSize)
					<-link
					markReply()
				}
			})
		}
		downloads.Wait()
		if count := lateCount.Load(); count > 0 {
			t.Errorf("%d downloads of 3 s each took over %s, expected none", count, DefaultTimeout/3)
		}
	})
}
