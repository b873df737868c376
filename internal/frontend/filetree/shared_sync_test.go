package filetree

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"custody/test/testassert"
)

// scriptedFileSystem ends each sync with the next value of its channel.
type scriptedFileSystem chan error

func (scriptedFileSystem) ContainsFile(*os.File) bool { return true }

func (scriptedFileSystem) GetUnwrittenSize() (int64, error) { return 0, nil }

func (s scriptedFileSystem) SyncFiles() error { return <-s }

type busyFileSystem struct{ scriptedFileSystem }

func (busyFileSystem) GetUnwrittenSize() (int64, error) { return maxUnwrittenSize + 1, nil }

func TestNoSyncIsSharedBehindTheWritesOfOtherPrograms(t *testing.T) {
	syncs := startSharedSync(busyFileSystem{})
	defer syncs.drainQueue()
	for index := range 2 * minSharedFileCount {
		if syncs.acceptsFile(nil, 1) {
			t.Fatalf("acceptsFile is true for file %d", index)
		}
	}
}

func TestFileWaitsForASyncThatStartsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system, results := make(scriptedFileSystem), make(chan error, 3)
		syncs := startSharedSync(system)
		defer syncs.drainQueue()
		for range cap(results) {
			syncs.runAfterSync(func(err error) { results <- err })
			synctest.Wait()
		}
		for syncCount, expectedCount := range []int{0, 1, 3} {
			if syncCount > 0 {
				system <- nil
			}
			if synctest.Wait(); len(results) != expectedCount {
				t.Errorf("%d files are durable after %d syncs, expected %d", len(results), syncCount, expectedCount)
			}
		}
	})
}

func TestFailedSyncFailsEveryAcceptedFile(t *testing.T) {
	system, results, errWriteFailed := make(scriptedFileSystem, 1), make(chan error), errors.New("the write failed")
	system <- errWriteFailed
	close(system)
	syncs := startSharedSync(system)
	defer syncs.drainQueue()
	for index := range minSharedFileCount + 2 {
		if isAccepted := syncs.acceptsFile(nil, 1); isAccepted != (index >= minSharedFileCount) {
			t.Fatalf("acceptsFile is %t for file %d", isAccepted, index)
		}
	}
	for range 2 {
		syncs.runAfterSync(func(err error) { results <- err })
		testassert.RequireErrorIs(t, <-results, errWriteFailed)
	}
	if syncs.acceptsFile(nil, 1) {
		t.Error("acceptsFile is true after a failed sync")
	}
}
