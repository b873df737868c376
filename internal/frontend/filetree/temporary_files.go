package filetree

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"sync"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/base/fsutil"
)

// leftoverWorkerCount bounds the concurrent lookups for the leftovers of one directory.
const leftoverWorkerCount = 32

// temporaryNamePattern matches the files in which a download keeps a document until it is complete. It captures the exportID.
var temporaryNamePattern = regexp.MustCompile(`^\.custody-([0-9a-f]{12})[0-9a-f]{12}\.partial$`)

// exportID identifies one run of Export.
type exportID string

func drawNamePart() string {
	var random [6]byte
	rand.Read(random[:])
	return hex.EncodeToString(random[:])
}

func (id exportID) getTemporaryName(suffix string) string {
	return ".custody-" + string(id) + suffix + ".partial"
}

// getLockName returns the name of the empty file in its directory that an export locks while it runs.
func (id exportID) getLockName() string { return id.getTemporaryName("000000000000") }

// drawTemporaryPath returns a path beside path that no other export and no document has.
func (id exportID) drawTemporaryPath(path string) string {
	return filepath.Join(filepath.Dir(path), id.getTemporaryName(drawNamePart()))
}

// isRunning reports whether the export that wrote into directory still has its lock, there or further up.
func (id exportID) isRunning(directory string) bool {
	directory, _ = filepath.Abs(directory)
	for child := ""; directory != child; child, directory = directory, filepath.Dir(directory) {
		if file, err := os.OpenFile(filepath.Join(directory, id.getLockName()), os.O_RDWR, 0); err == nil {
			defer file.Close()
			return errors.Is(fsutil.TryLockFile(file), fsutil.ErrLocked)
		}
	}
	return false
}

// lockTemporaryFiles keeps other exports from removing them. If it cannot, such a removal makes a document fail.
func (j *exporter) lockTemporaryFiles() (release func()) {
	file, err := j.createFile(j.id.getLockName())
	if err != nil {
		return func() {}
	}
	_ = fsutil.TryLockFile(file)
	return func() { _, _ = file.Close(), j.root.Remove(j.id.getLockName()) }
}

// prepareDirectory returns when the leftovers in directory, which may take the space of the next file, have been removed once.
func (j *exporter) prepareDirectory(ctx context.Context, directory string) {
	removal, _ := j.leftoverRemovals.LoadOrStore(directory, &sync.Once{})
	removal.(*sync.Once).Do(func() { j.removeLeftovers(ctx, directory) })
}

// removeLeftovers deletes the temporary files that killed exports have left in a directory. They hold plaintext.
func (j *exporter) removeLeftovers(ctx context.Context, directory string) {
	opened, err := j.root.Open(directory + string(filepath.Separator) + ".") // The open of a FIFO would block.
	if err != nil {
		return
	}
	defer opened.Close()
	var workers errgroup.Group
	workers.SetLimit(leftoverWorkerCount)
	for err == nil {
		var entries []os.DirEntry
		entries, err = opened.ReadDir(directoryPageSize)
		for _, entry := range entries {
			match := temporaryNamePattern.FindStringSubmatch(entry.Name())
			if !entry.Type().IsRegular() || match == nil {
				continue
			}
			path, owner := filepath.Join(directory, entry.Name()), exportID(match[1])
			if owner == partialFileID {
				j.partialDirectories.Store(directory, nil)
			}
			if owner != j.id && !isResumable(owner, entry) && !owner.isRunning(filepath.Join(j.Directory, directory)) {
				workers.Go(func() error {
					j.removeLeftover(ctx, path)
					return nil
				})
			}
		}
	}
	_ = workers.Wait() // A worker returns no error.
}

// removeLeftover keeps a file with a temporary name that is that of a document, or that a download still has.
func (j *exporter) removeLeftover(ctx context.Context, path string) {
	if _, isDocument := j.temporaryNamedDocuments.Load(path); !isDocument && j.isKnownAbsent(ctx, j.Prefix+filepath.ToSlash(path)) {
		removeUnlockedFile(j.root, path)
	}
}

// isKnownAbsent reports whether the archive confirms that it has no document of a name. The file of one may be its last copy.
func (j *exporter) isKnownAbsent(ctx context.Context, name string) bool {
	if client.ValidateName(name) != nil {
		return true
	}
	group := j.archive.GetGroup(name)
	if _, hasFailed := j.unansweredGroups.Load(group); hasFailed {
		return false
	}
	_, err := j.archive.StatRecord(ctx, name)
	isAbsent := errors.Is(err, client.ErrNotFound)
	if err != nil && !isAbsent {
		j.unansweredGroups.Store(group, nil)
	}
	return isAbsent
}
