package filetree

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"custody/client"
)

// exportWorkerCount is the number of goroutines that compare documents with existing files.
const exportWorkerCount = 64

type exporter struct {
	archive *client.Client
	reader  *client.BulkReader
	prefix  string
	root    *os.Root // Confines every operation to the output directory, also through symbolic links.
	tracker *Tracker
	paths   *pathClaims // Nil if the file system distinguishes letter case.
}

// Export writes each document below a prefix to its relative path in directory, which it creates if necessary.
// A file appears only when it is complete. Export reports the failure of a document to tracker and continues.
// An error means that it stopped early or that the listing was incomplete.
func Export(ctx context.Context, archive *client.Client, prefix, directory string, tracker *Tracker) error {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	job := &exporter{archive: archive, prefix: normalizePrefix(prefix), root: root, tracker: tracker}
	if job.ignoresLetterCase() {
		job.paths = newPathClaims()
	}
	job.reader = archive.NewBulkReader(ctx)
	documents := make(chan client.Record, exportWorkerCount)
	var workers sync.WaitGroup
	for range exportWorkerCount {
		workers.Go(func() { job.exportDocuments(ctx, documents) })
	}
	err = job.listDocuments(ctx, documents)
	workers.Wait()
	job.reader.Close()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (j *exporter) listDocuments(ctx context.Context, documents chan<- client.Record) error {
	defer close(documents)
	for record, err := range j.archive.List(ctx, client.ListOptions{Prefix: j.prefix, ContinueOnError: true}) {
		if err != nil {
			return err
		}
		j.tracker.foundCount.Add(1)
		documents <- record
	}
	return nil
}

func (j *exporter) exportDocuments(ctx context.Context, documents <-chan client.Record) {
	for record := range documents {
		if ctx.Err() == nil {
			j.exportDocument(ctx, record)
		}
	}
}

// exportDocument queues the read of a document unless its file is up to date.
func (j *exporter) exportDocument(ctx context.Context, record client.Record) {
	path, isDirectory, err := getLocalPath(record.Name[len(j.prefix):], record.Size)
	if err == nil && !isDirectory && j.paths != nil {
		err = j.paths.claimPath(path)
	}
	name := record.Name
	switch {
	case err != nil:
		j.recordResult(ctx, name, 0, err)
	case isDirectory:
		j.recordResult(ctx, name, 0, j.root.MkdirAll(path, directoryMode))
	case j.isUnchanged(path, record.Info):
		j.tracker.unchangedCount.Add(1)
	default:
		j.reader.Get(record, func(reader *client.Reader, err error) {
			var size int64
			if err == nil {
				size, err = j.writeDocument(ctx, path, reader)
			}
			j.recordResult(ctx, name, size, err)
		})
	}
}

// writeDocument reads the document again if it is overwritten before reader has ended.
func (j *exporter) writeDocument(ctx context.Context, path string, reader *client.Reader) (size int64, err error) {
	if err := j.replaceFile(path, reader); client.GetCode(err) != client.CodeSuperseded {
		return reader.Size, err
	}
	info, err := readVersion(ctx, j.archive, reader.Name, client.GetOptions{}, func(current *client.Reader) error {
		return j.replaceFile(path, current)
	})
	return info.Size, err
}

// recordResult ignores the failures that an interruption causes: those documents count as not processed.
func (j *exporter) recordResult(ctx context.Context, name string, size int64, err error) {
	if err == nil {
		j.tracker.recordCopy(size)
	} else if ctx.Err() == nil {
		j.tracker.recordFailure(name, err)
	}
}

// getLocalPath converts the part of a name after the prefix. An empty document
// whose name ends in a slash is how S3 tools represent a directory.
func getLocalPath(relative string, size int64) (path string, isDirectory bool, err error) {
	if relative == "" && size == 0 {
		return ".", true, nil
	}
	if size == 0 {
		relative, isDirectory = strings.CutSuffix(relative, "/")
	}
	if path, err = filepath.Localize(relative); err != nil || path == "." {
		return "", false, errors.New(`the name has a segment that is empty, ".", ".." or not a valid file name: read it with 'custody get'`)
	}
	return path, isDirectory, nil
}

func (j *exporter) isUnchanged(path string, info client.Info) bool {
	status, err := j.root.Lstat(path)
	if err != nil || !status.Mode().IsRegular() || status.Size() != info.Size {
		return false
	}
	file, err := j.root.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	isEqual, _ := j.archive.MatchContents(info, file)
	return isEqual
}

// ignoresLetterCase tests the output directory. If it cannot, the result is true, which at worst refuses a document.
func (j *exporter) ignoresLetterCase() bool {
	const probePath = ".custody-case.partial"
	probe, err := j.createFile(probePath)
	if err != nil {
		return true
	}
	_, err = j.root.Lstat(strings.ToUpper(probePath))
	_, _ = probe.Close(), j.root.Remove(probePath)
	return !errors.Is(err, fs.ErrNotExist)
}

// replaceFile does not call fsync: after a power loss the next run finds and replaces a damaged file.
func (j *exporter) replaceFile(path string, contents io.Reader) error {
	// The temporary name depends only on path, so the next run reuses what a killed one left behind.
	digest := sha256.Sum256([]byte(path))
	temporaryPath := filepath.Join(filepath.Dir(path), fmt.Sprintf(".custody-%x.partial", digest[:12]))
	file, err := j.createFile(temporaryPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	if err = errors.Join(err, file.Close()); err == nil {
		err = j.root.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = j.root.Remove(temporaryPath)
	}
	return err
}

// createFile never opens an existing file, which could be a hard link to a file outside the directory.
func (j *exporter) createFile(path string) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := j.root.OpenFile(path, flags, fileMode)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = j.root.MkdirAll(filepath.Dir(path), directoryMode)
	case errors.Is(err, fs.ErrExist):
		err = j.root.Remove(path)
	default:
		return file, err
	}
	if err != nil {
		return nil, err
	}
	return j.root.OpenFile(path, flags, fileMode)
}
