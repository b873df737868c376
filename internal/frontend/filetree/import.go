package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

const (
	importWorkerCount = 32
	// maxStatCount is the number of files in a group up to which single lookups cost less than a listing.
	maxStatCount = 4
)

// ImportOptions are the parameters of Import.
type ImportOptions struct {
	Directory string
	Prefix    string // A bucket, or a bucket and a directory.
	Overwrite bool   // Replace the documents that have other contents.
	SkipLinks bool   // A symbolic link is no failure.
	// Force implies Overwrite, and also stores the files that the archive already has, which replaces copies on unreachable peers.
	Force bool
}

var errDocumentConflict = protocol.NewError(client.CodePreconditionFailed,
	"the document exists with other contents: choose another prefix, or as a writer pass --overwrite to replace its only copy")

// Validate checks the options without network access.
func (o ImportOptions) Validate() error {
	if err := client.ValidateName(normalizePrefix(o.Prefix) + "*"); err != nil {
		return fmt.Errorf("prefix %q is not a valid bucket or bucket/directory: %w", o.Prefix, errors.Unwrap(err))
	}
	status, err := os.Stat(o.Directory)
	if err == nil && !status.IsDir() {
		err = fmt.Errorf("%s is not a directory: store a single file with 'custody put'", o.Directory)
	}
	return err
}

type importer struct {
	ImportOptions
	archive *client.Client
	writer  *client.BulkWriter
	checker *client.CopyChecker
	tracker *Tracker
}

// Import stores each regular file below a directory under the prefix and its relative path.
// It reports the failure of a file to tracker and continues. An error means that it stopped early.
func Import(ctx context.Context, archive *client.Client, options ImportOptions, tracker *Tracker) error {
	err := options.Validate()
	if err == nil {
		options.Directory, err = resolveDirectory(options.Directory)
	}
	if err != nil {
		return err
	}
	options.Prefix = normalizePrefix(options.Prefix)
	job := &importer{ImportOptions: options, archive: archive, writer: archive.NewBulkWriter(ctx), checker: archive.NewCopyChecker(ctx), tracker: tracker}
	paths := newPartitionedPaths(archive.GetGroupCount())
	defer paths.Close()
	if err := job.collectPaths(ctx, paths); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(importWorkerCount)
	for group := range archive.GetGroupCount() {
		workers.Go(func() error {
			relatives, err := paths.readPaths(group)
			job.importGroup(ctx, client.GroupID(group), relatives)
			return err
		})
	}
	err = workers.Wait()
	job.writer.Flush()
	return errors.Join(err, ctx.Err())
}

// collectPaths sorts the files by witness group, so that batches are full.
func (j *importer) collectPaths(ctx context.Context, paths *partitionedPaths) error {
	walk := walker{root: j.Directory, skipsLinks: j.SkipLinks, tracker: j.tracker}
	walk.onFile = func(relative string) error {
		if err := client.ValidateName(j.Prefix + relative); err != nil {
			walk.recordFailure(ctx, OutcomeFailed, relative, err)
			return nil
		}
		j.tracker.foundCount.Add(1)
		return paths.addPath(int(j.archive.GetGroup(j.Prefix+relative)), relative)
	}
	return walk.walkDirectory(ctx, "")
}

func (j *importer) importGroup(ctx context.Context, group client.GroupID, relatives []string) {
	if len(relatives) == 0 || ctx.Err() != nil {
		return
	}
	stored, lookupErr := j.findStored(ctx, group, relatives)
	for _, relative := range relatives {
		err := lookupErr
		if err == nil && ctx.Err() == nil {
			err = j.importFile(ctx, relative, stored)
		}
		if err != nil {
			j.recordFailure(ctx, OutcomeFailed, relative, err)
		}
	}
	j.writer.FlushGroup(group)
}

// storedDocuments is what one group records about the files of an import.
type storedDocuments struct {
	records      map[string]*client.Record // By relative path.
	isRecovering bool                      // The group can confirm no absence.
}

func (j *importer) findStored(ctx context.Context, group client.GroupID, relatives []string) (stored storedDocuments, err error) {
	if j.Force {
		return stored, nil
	}
	if len(relatives) <= maxStatCount {
		stored, err = j.collectRecords(relatives, func(yield func(client.Record, error) bool) {
			for _, relative := range relatives {
				if !yield(j.archive.StatRecord(ctx, j.Prefix+relative)) {
					return
				}
			}
		})
	}
	// Only a listing has the fingerprints of unrecovered records.
	if len(relatives) > maxStatCount || stored.isRecovering {
		stored, err = j.collectRecords(relatives, j.archive.ListGroup(ctx, group, client.ListOptions{Prefix: j.Prefix, RecordsOnly: true}))
	}
	j.checker.CheckRecords(slices.Collect(maps.Values(stored.records)))
	return stored, err
}

func (j *importer) collectRecords(relatives []string, records iter.Seq2[client.Record, error]) (storedDocuments, error) {
	isImported := make(map[string]bool, len(relatives))
	for _, relative := range relatives {
		isImported[relative] = true
	}
	stored := storedDocuments{records: map[string]*client.Record{}}
	for record, err := range records {
		switch client.GetCode(err) {
		case client.CodeOK:
			if relative := record.Name[len(j.Prefix):]; isImported[relative] {
				stored.records[relative] = &record
			}
		case client.CodeNotFound:
		case client.CodeUnrecovered:
			stored.isRecovering = true
		default:
			return storedDocuments{}, err
		}
	}
	return stored, nil
}

// importFile queues a file, or records why it is not stored.
func (j *importer) importFile(ctx context.Context, relative string, stored storedDocuments) error {
	file, err := openWalkedFile(j.getLocalPath(relative))
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	name, record := j.Prefix+relative, stored.records[relative]
	if err := client.ValidateSize(name, status.Size()); err != nil {
		return err
	}
	isEqual := false
	if record != nil && record.Size == status.Size() {
		isEqual, err = j.archive.MatchContents(record.Info, io.NewSectionReader(file, 0, record.Size+1))
		if err = cmp.Or(err, fsutil.CheckUnmodified(file, status)); err != nil {
			return err
		}
	}
	switch {
	case record != nil && !isEqual && !j.Overwrite:
		j.recordFailure(ctx, OutcomeDifferent, relative, errDocumentConflict)
	case isEqual && record.Damage == client.CodeOK:
		j.tracker.recordSuccess(OutcomeUnchanged, 0)
	case isEqual && record.Damage == client.CodeHolderUnreachable:
		j.recordFailure(ctx, OutcomeUnreadable, relative, fmt.Errorf("%w: keep the file, and retry later or, as a writer, pass --force", record.CheckDamage()))
	default:
		options := client.PutOptions{Precondition: j.getPrecondition(record), Metadata: encodeModificationTime(status.ModTime())}
		if isEqual { // A repair retains the attributes, which have outlasted the copy.
			options.ContentType, options.CustomETag, options.Checksums = record.ContentType, record.CustomETag, record.Checksums
			if len(record.Metadata) > 0 {
				options.Metadata = record.Metadata
			}
		}
		source := fsutil.NewSnapshotReader(file, status)
		options.Finalize = func(*client.Attributes) error { return source.CheckSnapshot() }
		j.writer.Put(name, source, options, func(info client.Info, err error) { j.recordStore(ctx, relative, info, err) })
	}
	return nil
}

// getPrecondition protects a document that another client stores after the lookup. record is nil if there was none.
func (j *importer) getPrecondition(record *client.Record) client.Precondition {
	switch {
	case j.Force || j.Overwrite:
		return client.Precondition{}
	case record == nil:
		return client.RequireAbsence()
	}
	return client.RequireRecordedVersion(record.Version)
}

func (j *importer) recordStore(ctx context.Context, relative string, info client.Info, err error) {
	switch {
	case err == nil:
		j.tracker.recordSuccess(OutcomeCopied, info.Size)
	case errors.Is(err, client.ErrPreconditionFailed):
		j.compareWithConcurrentStore(ctx, relative)
	case client.GetCode(err) == client.CodeUnrecovered && !j.Force && !j.Overwrite:
		j.recordFailure(ctx, OutcomeFailed, relative, fmt.Errorf("%w: retry after the recovery, or as a writer pass --overwrite to replace any document of that name", err))
	default:
		j.recordFailure(ctx, OutcomeFailed, relative, err)
	}
}

func (j *importer) compareWithConcurrentStore(ctx context.Context, relative string) {
	record, err := j.archive.Stat(ctx, j.Prefix+relative)
	isEqual := false
	if err == nil {
		isEqual, err = matchFile(j.archive, record.Info, openWalkedFile, j.getLocalPath(relative))
	}
	switch {
	case err != nil:
		j.recordFailure(ctx, OutcomeFailed, relative, err)
	case !isEqual:
		j.recordFailure(ctx, OutcomeDifferent, relative, errDocumentConflict)
	case record.Damage != client.CodeOK:
		j.recordFailure(ctx, OutcomeUnreadable, relative, record.CheckDamage())
	default:
		j.tracker.recordSuccess(OutcomeUnchanged, 0)
	}
}

func (j *importer) recordFailure(ctx context.Context, outcome Outcome, relative string, err error) {
	j.tracker.recordFailure(ctx, outcome, j.getLocalPath(relative), err)
}

func (j *importer) getLocalPath(relative string) string {
	return filepath.Join(j.Directory, filepath.FromSlash(relative))
}
