package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"custody/client"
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
	// Force also stores the files that the archive already has, which replaces copies on unreachable peers.
	Force bool
}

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
	tracker *Tracker
}

// Import stores each regular file below a directory under the prefix and its relative path.
// It reports the failure of a file to tracker and continues. An error means that it stopped early.
func Import(ctx context.Context, archive *client.Client, options ImportOptions, tracker *Tracker) error {
	if err := options.Validate(); err != nil {
		return err
	}
	options.Prefix = normalizePrefix(options.Prefix)
	job := &importer{ImportOptions: options, archive: archive, writer: archive.NewBulkWriter(ctx), tracker: tracker}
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
	err := workers.Wait()
	job.writer.Flush()
	return errors.Join(err, ctx.Err())
}

// collectPaths sorts the files by witness group, so that batches are full.
func (j *importer) collectPaths(ctx context.Context, paths *partitionedPaths) error {
	walk := walker{root: j.Directory}
	walk.onFailure = func(relative string, err error) {
		j.tracker.foundCount.Add(1)
		j.recordFailure(ctx, relative, err)
	}
	walk.onFile = func(relative string) error {
		if err := client.ValidateName(j.Prefix + relative); err != nil {
			walk.onFailure(relative, err)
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
			err = j.importFile(ctx, relative, stored[relative])
		}
		if err != nil {
			j.recordFailure(ctx, relative, err)
		}
	}
	j.writer.FlushGroup(group)
}

// findStored returns, by relative path, the documents that the files may equal.
// It omits those that can never be read: damaged ones, and those on a retired peer.
func (j *importer) findStored(ctx context.Context, group client.GroupID, relatives []string) (map[string]*client.Info, error) {
	if j.Force {
		return nil, nil
	}
	stored := make(map[string]*client.Info, len(relatives))
	for _, relative := range relatives {
		stored[relative] = nil
	}
	records := j.archive.ListGroup(ctx, group, client.ListOptions{Prefix: j.Prefix})
	if len(relatives) <= maxStatCount {
		records = func(yield func(client.Record, error) bool) {
			for _, relative := range relatives {
				if !yield(j.archive.Stat(ctx, j.Prefix+relative)) {
					return
				}
			}
		}
	}
	for record, err := range records {
		switch client.GetCode(err) {
		case client.CodeOK:
			relative := record.Name[len(j.Prefix):]
			if _, isImported := stored[relative]; isImported && record.Damage == client.CodeOK && !j.archive.IsPeerRetired(record.Holder) {
				stored[relative] = &record.Info
			}
		case client.CodeNotFound, client.CodeUnrecovered:
		default:
			return nil, err
		}
	}
	return stored, nil
}

// importFile queues a file unless it equals stored, which may be nil.
func (j *importer) importFile(ctx context.Context, relative string, stored *client.Info) error {
	file, err := os.Open(j.getLocalPath(relative))
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	name := j.Prefix + relative
	if err := client.ValidateSize(name, status.Size()); err != nil {
		return err
	}
	if stored != nil && stored.Size == status.Size() {
		if isEqual, _ := j.archive.MatchContents(*stored, file); isEqual {
			j.tracker.unchangedCount.Add(1)
			return nil
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
	}
	j.writer.Put(name, file, client.PutOptions{}, func(info client.Info, err error) {
		if err != nil {
			j.recordFailure(ctx, relative, err)
		} else {
			j.tracker.recordCopy(info.Size)
		}
	})
	return nil
}

// recordFailure ignores the failures that an interruption causes: those files count as not processed.
func (j *importer) recordFailure(ctx context.Context, relative string, err error) {
	if ctx.Err() == nil {
		j.tracker.recordFailure(j.getLocalPath(relative), err)
	}
}

func (j *importer) getLocalPath(relative string) string {
	return filepath.Join(j.Directory, filepath.FromSlash(relative))
}
