package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"custody/client"
	"custody/internal/protocol"
)

// VerifyOptions are the parameters of Verify.
type VerifyOptions struct {
	Prefix    string
	Directory string // The tree to compare the documents with, or empty.
	SkipLinks bool   // A symbolic link in Directory is no failure.
}

type verifier struct {
	VerifyOptions
	archive *client.Client
	tracker *Tracker
	listed  map[client.ObjectID]bool // Empty without Directory.
}

// Verify reads and authenticates every document below a prefix, and writes no file. It reports each problem
// to tracker and continues. An error means that it stopped early or that the listing was incomplete.
func Verify(ctx context.Context, archive *client.Client, options VerifyOptions, tracker *Tracker) error {
	if options.Directory != "" {
		var err error
		if options.Directory, err = resolveDirectory(options.Directory); err != nil {
			return err
		}
	}
	options.Prefix = normalizePrefix(options.Prefix)
	job := &verifier{VerifyOptions: options, archive: archive, tracker: tracker, listed: map[client.ObjectID]bool{}}
	if err := job.readDocuments(ctx); err != nil || job.Directory == "" {
		return cmp.Or(ctx.Err(), err)
	}
	walk := walker{root: job.Directory, skipsLinks: job.SkipLinks, tracker: tracker}
	walk.onFile = func(relative string) error {
		if name := job.Prefix + relative; !job.listed[archive.GetObjectID(name)] {
			walk.recordFailure(ctx, OutcomeAbsent, relative, protocol.NewError(client.CodeNotFound, "document %q does not exist", name))
		}
		return nil
	}
	return walk.walkDirectory(ctx, "")
}

func (j *verifier) readDocuments(ctx context.Context) error {
	bulk := newBulkDownloader(ctx, j.archive)
	defer bulk.finishReads(ctx)
	for record, err := range j.archive.List(ctx, client.ListOptions{Prefix: j.Prefix, ContinueOnError: true, RecordsOnly: true}) {
		if err != nil {
			return err
		}
		j.tracker.foundCount.Add(1)
		if j.Directory != "" {
			j.listed[record.ObjectID] = true
		}
		bulk.queueRead(ctx, record, func(reader *client.Reader) error {
			_, err := reader.WriteTo(io.Discard)
			return err
		}, func(ctx context.Context, info client.Info, err error) {
			if err != nil {
				j.tracker.recordFailure(ctx, OutcomeUnreadable, info.Name, err)
			} else if outcome, err := j.compareWithFile(info); err != nil {
				j.tracker.recordFailure(ctx, outcome, info.Name, err)
			} else {
				j.tracker.recordSuccess(outcome, info.Size)
			}
		})
	}
	return nil
}

func (j *verifier) compareWithFile(info client.Info) (Outcome, error) {
	path, isDirectory, _ := getLocalPath(info.Name[len(j.Prefix):], info.Size)
	switch {
	case j.Directory == "" || isDirectory:
		return OutcomeUnchanged, nil
	case path == "": // No file can have the name.
		return OutcomeExtra, nil
	}
	path = filepath.Join(j.Directory, path)
	status, err := os.Stat(path)
	isEqual := false
	if err == nil && status.Mode().IsRegular() && status.Size() == info.Size {
		isEqual, err = matchFile(j.archive, info, os.Open, path)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENAMETOOLONG):
		return OutcomeExtra, nil
	case err != nil:
		return OutcomeFailed, err
	case !isEqual:
		return OutcomeDifferent, fmt.Errorf("%s has other contents", path)
	}
	return OutcomeUnchanged, nil
}
