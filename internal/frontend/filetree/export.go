package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

const (
	// exportWorkerCount is the number of goroutines that compare documents with existing files.
	exportWorkerCount = 64
	// maxSkippedCount is the number of skipped documents about which a worker asks the holders at a time.
	maxSkippedCount = 512
	// maxTimeRounding is the resolution of FAT. A smaller change of a modification time causes no warning.
	maxTimeRounding = 2 * time.Second
)

var errFileConflict = protocol.NewError(client.CodePreconditionFailed,
	"the file exists with other contents: move it away, or pass --overwrite to replace it")

// ExportOptions are the parameters of Export.
type ExportOptions struct {
	Prefix    string
	Directory string
	Overwrite bool // Replace the files that have other contents.
}

type exporter struct {
	ExportOptions
	id          exportID
	archive     *client.Client
	reader      *bulkDownloader
	checker     *client.CopyChecker
	root        *os.Root // Confines every operation to the output directory, also through symbolic links.
	tracker     *Tracker
	paths       *pathClaims // Nil if the file system distinguishes letter case.
	syncs       *sharedSync // Nil if each file needs its own fsync.
	directories sync.Map    // The paths below root of the directories that lead to an exported entry.
	// realDirectories has the paths below root that were found to be directories, and no symbolic links.
	realDirectories sync.Map
	// temporaryNamedDocuments has the paths of the documents that are named like a temporary file.
	temporaryNamedDocuments sync.Map
	leftoverRemovals        sync.Map // A *sync.Once for each directory below root.
	partialDirectories      sync.Map // The directories below root in which removeLeftovers has seen a partialFile.
	claimedSpellings        sync.Map // The results of findSpelling that differ from the names of their documents.
	directorySpellings      sync.Map // For each directory with other spellings, the function that returns its choice.
	unansweredGroups        sync.Map // The groups that failed a lookup of isKnownAbsent.

	attributes               attributeChanges
	bags                     *exportedBags
	stopExport               context.CancelCauseFunc
	timeWarning, modeWarning sync.Once
}

// Export writes each document below a prefix to its relative path in a directory, which it creates if necessary.
// A file appears only when it is complete. When Export returns, the file and its line in the attribute file are durable.
// Export reports the failure of a document to tracker, and continues unless the disk is full.
// An error means that it stopped early, that the listing was incomplete, or that an attribute file is not written.
func Export(ctx context.Context, archive *client.Client, options ExportOptions, tracker *Tracker) error {
	if err := fsutil.CreateDirectory(options.Directory, directoryMode); err != nil {
		return err
	}
	var err error
	if options.Directory, err = resolveDirectory(options.Directory); err != nil {
		return err
	}
	root, err := os.OpenRoot(options.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	options.Prefix = NormalizePrefix(options.Prefix)
	ctx, stopExport := context.WithCancelCause(ctx)
	defer stopExport(nil)
	job := &exporter{ExportOptions: options, id: exportID(drawNamePart()), archive: archive, checker: archive.NewCopyChecker(ctx), root: root, tracker: tracker}
	job.stopExport, job.attributes.partitions = stopExport, newPartitionedPaths(attributePartitionCount)
	defer job.attributes.partitions.Close()
	job.bags = newExportedBags()
	job.prepareDirectory(ctx, ".")
	defer job.lockTemporaryFiles()()
	if job.ignoresLetterCase() {
		job.paths = newPathClaims()
	}
	if system, err := fsutil.OpenFileSystem(options.Directory); err == nil {
		defer system.Close()
		job.syncs = startSharedSync(system)
	}
	job.reader = newBulkDownloader(ctx, archive, stopExport)
	documents := make(chan client.Record, exportWorkerCount)
	var workers sync.WaitGroup
	for range exportWorkerCount {
		workers.Go(func() { job.exportDocuments(ctx, documents) })
	}
	err = job.listDocuments(ctx, documents)
	workers.Wait()
	job.reader.finishReads(ctx)
	job.syncs.drainQueue()
	return cmp.Or(context.Cause(ctx), job.writeAttributeFiles(ctx), job.finishDirectories(ctx, ctx.Err() == nil && err == nil), err, tracker.checkOutcomes(ctx))
}

func (j *exporter) listDocuments(ctx context.Context, documents chan<- client.Record) error {
	var waiting []client.Record
	defer func() {
		for _, record := range waiting {
			documents <- record
		}
		close(documents)
	}()
	for record, err := range j.archive.List(ctx, client.ListOptions{Prefix: j.Prefix, ContinueOnError: true, RecordsOnly: true}) {
		if err != nil {
			j.reader.stopIfLinkIsDead(err)
			return err
		}
		if j.tracker.foundCount.Add(1); j.noteListedDocument(record) {
			waiting = append(waiting, record)
		} else {
			documents <- record
		}
	}
	return nil
}

func (j *exporter) exportDocuments(ctx context.Context, documents <-chan client.Record) {
	var skipped []*client.Record
	for record := range documents {
		if ctx.Err() == nil && j.exportDocument(ctx, record) {
			skipped = append(skipped, &record)
		}
		if len(skipped) == maxSkippedCount {
			j.checkSkipped(ctx, skipped)
			skipped = nil
		}
	}
	j.checkSkipped(ctx, skipped)
}

// checkSkipped counts a document as unchanged only if its holder has it: otherwise the file is the last copy.
func (j *exporter) checkSkipped(ctx context.Context, records []*client.Record) {
	j.checker.CheckRecords(records)
	for _, record := range records {
		if err := record.CheckDamage(); err != nil {
			j.tracker.recordFailure(ctx, OutcomeUnreadable, record.Name, fmt.Errorf("%w: keep the file, which has its contents", err))
		} else {
			j.tracker.recordSuccess(OutcomeUnchanged, 0)
		}
	}
}

// exportDocument queues the read of a document or records its outcome, unless its file is up to date.
func (j *exporter) exportDocument(ctx context.Context, record client.Record) (isUpToDate bool) {
	relative, spellingErr := j.findSpelling(ctx, record.Name[len(j.Prefix):])
	path, isDirectory, err := getLocalPath(relative, record.Size)
	if err = cmp.Or(err, spellingErr); err == nil && hasAttributeFileName(path) {
		if bag, _ := j.findEnclosingBag(filepath.Dir(path)); bag == "" {
			err = errors.New("the name is that of the file with the directory's content types and metadata: read it with 'custody get', or export the whole bag that has it")
		}
	}
	if err == nil && !isDirectory {
		err = j.claimPath(ctx, path)
	}
	switch {
	case err != nil:
		j.recordResult(ctx, path, record.Info, err)
	case isDirectory:
		j.recordResult(ctx, path, record.Info, j.exportDirectory(ctx, path, record.Info))
	case j.isUnchanged(path, record.Info):
		j.addParents(path) // An interrupted run may have written the file.
		j.removePartialFile(ctx, path)
		status, err := j.root.Lstat(path)
		if err == nil {
			err = j.recordAttributes(path, record.Info, status.ModTime().Equal(getModificationTime(record.Info)), false)
		}
		if err != nil {
			j.recordResult(ctx, path, record.Info, err)
		}
		return err == nil
	case j.hasConflict(path):
		j.recordResult(ctx, path, record.Info, errFileConflict)
	default:
		j.queueDownload(ctx, record, path)
	}
	return false
}

func (j *exporter) exportDirectory(ctx context.Context, path string, info client.Info) error {
	if err := j.checkDirectory(path); err != nil {
		return err
	}
	j.prepareDirectory(ctx, filepath.Dir(path))
	if err := j.root.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	return j.recordAttributes(path, info, false, false)
}

// claimPath fails if another document may have the same file.
func (j *exporter) claimPath(ctx context.Context, path string) error {
	if temporaryNamePattern.MatchString(filepath.Base(path)) {
		j.temporaryNamedDocuments.Store(path, nil)
	}
	if err := j.checkDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if j.prepareDirectory(ctx, filepath.Dir(path)); j.paths == nil {
		return nil
	}
	return j.paths.claimPath(path)
}

// checkDirectory fails if a symbolic link leads to a directory below root, whose files would then have two paths.
func (j *exporter) checkDirectory(path string) error {
	if _, isKnown := j.realDirectories.Load(path); isKnown || path == "." {
		return nil
	}
	if err := j.checkDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	status, err := j.root.Lstat(path)
	if err == nil && status.Mode()&fs.ModeSymlink != 0 {
		return fmt.Errorf("%s is a symbolic link, which is not followed: replace it by a directory", filepath.Join(j.Directory, path))
	} else if err == nil {
		j.realDirectories.Store(path, nil)
	}
	return nil
}

func (j *exporter) hasConflict(path string) bool {
	_, err := j.root.Lstat(path)
	return err == nil && !j.Overwrite
}

func (j *exporter) recordResult(ctx context.Context, path string, info client.Info, err error) {
	switch {
	case err == nil:
		j.addParents(path)
		j.tracker.recordSuccess(OutcomeCopied, info.Size)
	case errors.Is(err, errFileConflict):
		j.tracker.recordFailure(ctx, OutcomeDifferent, info.Name, err)
	default:
		j.tracker.recordFailure(ctx, OutcomeFailed, info.Name, err)
	}
	if fsutil.IsNoSpace(err) { // Each remaining document would be downloaded, and then fail too.
		j.stopExport(errors.New("the export has stopped, because a disk is full: free some space, and run the command again to resume"))
	}
}

func (j *exporter) addParents(path string) {
	for isKnown := false; !isKnown; {
		path = filepath.Dir(path)
		_, isKnown = j.directories.LoadOrStore(path, nil)
	}
}

// finishDirectories makes the names of the files durable.
func (j *exporter) finishDirectories(ctx context.Context, removesLeftovers bool) error {
	var workers errgroup.Group
	workers.SetLimit(exportWorkerCount)
	for path := range j.directories.Range {
		workers.Go(func() error {
			if removesLeftovers {
				j.removeLeftovers(ctx, path.(string))
			}
			return fsutil.SyncDirectory(filepath.Join(j.Directory, path.(string)))
		})
	}
	return workers.Wait()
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

// isUnchanged reports whether the file durably has the contents of a document. Another program may have written it without an fsync.
func (j *exporter) isUnchanged(path string, info client.Info) bool {
	status, err := j.root.Lstat(path)
	if err != nil || !status.Mode().IsRegular() || status.Size() != info.Size {
		return false
	}
	isEqual, _ := matchFile(j.archive, info, j.root.Open, path)
	return isEqual && j.syncFile(path) == nil
}

func (j *exporter) syncFile(path string) (err error) {
	for _, flag := range []int{os.O_RDONLY, os.O_WRONLY} { // Windows synchronizes only a file that is open for writing.
		var file *os.File
		if file, err = j.root.OpenFile(path, flag, 0); err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if !errors.Is(err, fs.ErrPermission) {
			break
		}
	}
	return err
}

// ignoresLetterCase tests the output directory. If it cannot, the result is true, which at worst refuses a document.
func (j *exporter) ignoresLetterCase() bool {
	probePath := j.id.drawTemporaryPath(".")
	probe, err := j.createFile(probePath)
	if err != nil {
		return true
	}
	_, err = j.root.Lstat(strings.ToUpper(probePath))
	_, _ = probe.Close(), j.root.Remove(probePath)
	return !errors.Is(err, fs.ErrNotExist)
}

// queueDownload makes the contents of a file durable before they get their name. finishDirectories makes the name durable.
func (j *exporter) queueDownload(ctx context.Context, record client.Record, path string) {
	temporaryPath := j.id.drawTemporaryPath(path)
	var written writtenFile
	j.reader.queueRead(ctx, record, func(reader *client.Reader) (err error) {
		written, err = j.writeFile(temporaryPath, path, reader)
		return err
	}, func(ctx context.Context, info client.Info, err error) {
		finish := func(err error) {
			if err == nil {
				err = j.renameFile(temporaryPath, path, info)
			}
			if err != nil {
				_ = j.root.Remove(temporaryPath)
			} else {
				j.addParents(path)
				j.removePartialFile(ctx, path)
				err = j.recordAttributes(path, info, written.hasExactTime, true)
			}
			j.recordResult(ctx, path, info, err)
		}
		if err != nil || written.isDurable {
			finish(err)
		} else {
			j.syncs.runAfterSync(finish)
		}
	})
}

type writtenFile struct{ isDurable, hasExactTime bool }

func (j *exporter) writeFile(temporaryPath, path string, reader *client.Reader) (written writtenFile, err error) {
	file, err := j.createDownload(temporaryPath, path, reader)
	if err != nil {
		return written, err
	}
	written.hasExactTime, err = j.setFileAttributes(file, temporaryPath, getModificationTime(reader.Info))
	if err == nil && !j.syncs.acceptsFile(file, reader.Size) {
		written.isDurable, err = true, file.Sync()
	}
	return written, errors.Join(err, file.Close())
}

// setFileAttributes reads the result back, because a file system may refuse a time, round it or clamp it. None of that fails the file.
func (j *exporter) setFileAttributes(file *os.File, path string, modifiedAt time.Time) (hasExactTime bool, err error) {
	timeErr := fsutil.SetModificationTime(filepath.Join(j.Directory, path), modifiedAt)
	status, err := file.Stat()
	if err != nil {
		return false, err
	}
	if timeErr != nil || status.ModTime().Sub(modifiedAt).Abs() > maxTimeRounding {
		j.timeWarning.Do(func() {
			j.tracker.reportWarning("%s cannot hold some modification times: %s has those that were imported or uploaded", j.Directory, AttributeFileName)
		})
	}
	if warning := getModeWarning(j.Directory, status); warning != "" {
		j.modeWarning.Do(func() { j.tracker.reportWarning("%s", warning) })
	}
	return status.ModTime().Equal(modifiedAt), nil
}

// renameExclusively fails if path exists, or if the file system has neither an exclusive rename nor hard links.
func (j *exporter) renameExclusively(temporaryPath, path string) error {
	directory, err := j.root.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if fsutil.RenameWithoutReplacing(directory, filepath.Base(temporaryPath), filepath.Base(path)) == nil {
		return nil
	}
	if err := j.root.Link(temporaryPath, path); err != nil {
		return err
	}
	return j.root.Remove(temporaryPath)
}

func (j *exporter) renameFile(temporaryPath, path string, info client.Info) error {
	if !j.Overwrite && j.renameExclusively(temporaryPath, path) == nil {
		return nil
	}
	if _, err := j.root.Lstat(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if j.hasConflict(path) && !j.isUnchanged(path, info) { // The file was created during the download.
		return errFileConflict
	}
	return j.root.Rename(temporaryPath, path)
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
