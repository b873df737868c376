package blobstore

import (
	"math/rand/v2"
	"os"
	"path/filepath"

	"custody/internal/base/fsutil"
)

const (
	ballastFileName = "ballast"
	maxBallastSize  = 256 << 10
	// ballastStepSize covers the writes of one wipe of one label page, also with copy-on-write.
	ballastStepSize = 32 << 10
)

// ballastFile occupies disk space, which a wipe on a full file system releases for its own writes.
// It exists while the label file is in use, and is never read. It is guarded by allocator.mutex.
type ballastFile struct {
	path           string
	size, fullSize int64
}

func newBallastFile(directory string, quotaBytes int64) ballastFile {
	ballast := ballastFile{path: filepath.Join(directory, ballastFileName), fullSize: getBallastSize(quotaBytes)}
	if information, err := os.Stat(ballast.path); err == nil {
		ballast.size = information.Size()
	}
	return ballast
}

func getBallastSize(quotaBytes int64) int64 {
	if quotaBytes == 0 {
		return maxBallastSize
	}
	return min(fsutil.AlignDown(quotaBytes/512, fsutil.PageSize), maxBallastSize)
}

// extendFile appends as many of the missing bytes as fit. They are a fixed sequence that no file system can compress.
func (b *ballastFile) extendFile() {
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	contents := make([]byte, b.fullSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	for err == nil && b.size < b.fullSize { // A file system may refuse the whole of a write of which only a part fits.
		end := fsutil.AlignDown(b.size, fsutil.PageSize) + fsutil.PageSize
		if _, err = file.WriteAt(contents[b.size:end], b.size); err == nil {
			b.size = end
		}
	}
	if b.size == 0 {
		_ = os.Remove(b.path) // An empty file that remains has no effect.
	}
}

// truncateFile removes the file if size is 0.
func (b *ballastFile) truncateFile(size int64) (err error) {
	if size == 0 {
		err = os.RemoveAll(b.path)
	} else {
		err = os.Truncate(b.path, size)
	}
	if err == nil {
		b.size = size
	}
	return err
}

// resizeBallast gives the ballast its full size, or removes it from an empty store. After a failure the next call tries again. It requires mutex.
func (a *allocator) resizeBallast() {
	targetSize := a.ballast.fullSize
	if a.labels.busyBytes == 0 {
		targetSize = 0
	}
	if a.ballast.size < targetSize {
		a.ballast.extendFile()
	} else if a.ballast.size > targetSize {
		_ = a.ballast.truncateFile(targetSize)
	}
}

// retryWithBallast repeats write while it fails for lack of space and a further part of the ballast can be released.
// Another process may take a released part first.
func (a *allocator) retryWithBallast(write func() error) error {
	for {
		if err := write(); !fsutil.IsNoSpace(err) || !a.shrinkBallast() {
			return err
		}
	}
}

func (a *allocator) shrinkBallast() (hasShrunk bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ballast.size > 0 && a.ballast.truncateFile(max(a.ballast.size-ballastStepSize, 0)) == nil
}
