package testcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/internal/base/concurrency"
	"custody/test/testassert"
)

const (
	// peersPerCore bounds the peer processes of the tests that run at once. Most of them are idle.
	peersPerCore = 24
	// maxCoreCount keeps the fsyncs of all peers within what one disk sustains.
	maxCoreCount     = 16
	slotPollInterval = 50 * time.Millisecond
)

var (
	slotCount = peersPerCore * min(runtime.GOMAXPROCS(0), maxCoreCount)
	// reservationQueue admits the tests of this process in the order of their arrival, so that only one of them polls.
	reservationQueue = semaphore.NewWeighted(1)
)

// ReservePeers waits until the machine has capacity for count more peer processes, and keeps it until the test ends.
// Start calls it; a test that starts peers by other means calls it itself. A test must reserve only once.
func ReservePeers(t testing.TB, count int) {
	t.Helper()
	skipIfShort(t)
	if runtime.GOOS != "linux" {
		t.Skip("real-process tests need the loopback addresses and signals of Linux")
	}
	testassert.RequireNoError(t, reservationQueue.Acquire(t.Context(), 1))
	defer reservationQueue.Release(1)
	// Only the owner of this lock collects slots. Two processes with half of their slots each would deadlock.
	admission, err := acquireLocks(t.Context(), "admission", 1, 1)
	defer releaseLocks(admission)
	testassert.RequireNoError(t, err)
	slots, err := acquireLocks(t.Context(), "slot", min(count, slotCount), slotCount)
	t.Cleanup(func() { releaseLocks(slots) })
	testassert.RequireNoError(t, err)
}

// acquireLocks waits until it owns requiredCount of the lockCount locks of one kind. It also returns those that it owns after an error.
// One "go test" runs each package in its own child process, so a lock is an abstract socket named after that parent.
// The kernel releases it when its owner exits.
func acquireLocks(ctx context.Context, kind string, requiredCount, lockCount int) (locks []io.Closer, err error) {
	for ; err == nil; err = concurrency.SleepFor(ctx, slotPollInterval) {
		for index := 0; index < lockCount && len(locks) < requiredCount; index++ {
			lock, err := net.Listen("unix", fmt.Sprintf("@custody-test-%d-%s-%d", os.Getppid(), kind, index))
			if err == nil {
				locks = append(locks, lock)
			} else if !errors.Is(err, syscall.EADDRINUSE) {
				return locks, err
			}
		}
		if len(locks) == requiredCount {
			break
		}
	}
	return locks, err
}

func releaseLocks(locks []io.Closer) {
	for _, lock := range locks {
		_ = lock.Close()
	}
}
