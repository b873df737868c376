package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/frontend/fixity"
	"custody/internal/protocol"
)

// VerifyOptions are the parameters of Verify.
type VerifyOptions struct {
	Prefix    string
	Directory string           // The tree to compare the documents with, or empty.
	SkipLinks bool             // A symbolic link in Directory is no failure.
	Manifest  *fixity.Manifest // The checksums to compare the documents with, or nil. It excludes Directory.
}

type verifier struct {
	VerifyOptions
	archive *client.Client
	tracker *Tracker
	// waiter has the compared documents that have only one copy. It is nil without a comparison, or without parity.
	waiter *client.ProtectionWaiter

	// The following fields are empty without Directory.
	listed      map[client.ObjectID]bool
	directories map[string]bool // The form NFC of each directory that has a document.
	spellings   *spellingIndex
	// unmatched has the client.Info of each document without a file that may have one in another spelling, by name.
	unmatched sync.Map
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
	options.Prefix = NormalizePrefix(options.Prefix)
	job := &verifier{
		VerifyOptions: options, archive: archive, tracker: tracker,
		listed: map[client.ObjectID]bool{}, directories: map[string]bool{}, spellings: newSpellingIndex(options.Directory, options.Prefix),
	}
	if (job.Directory != "" || job.Manifest != nil) && archive.UsesParity() {
		job.waiter = archive.NewProtectionWaiter()
	}
	ctx, stopJob := context.WithCancelCause(ctx)
	defer stopJob(nil)
	readDocuments := job.readDocuments
	if job.Manifest != nil {
		readDocuments = job.compareWithManifest
	}
	err := readDocuments(ctx, newBulkDownloader(ctx, archive, stopJob))
	if err == nil && job.Directory != "" {
		err = job.findAbsentFiles(ctx)
	}
	for _, info := range job.unmatched.Range {
		tracker.recordSuccess(OutcomeExtra, info.(client.Info).Size)
	}
	err = cmp.Or(context.Cause(ctx), err, tracker.checkOutcomes(ctx))
	if tracker.isPartial.Store(err != nil); err != nil {
		return err
	}
	return job.awaitProtection(ctx)
}

func (j *verifier) addAwaitedVersion(record client.Record) {
	if j.waiter != nil && !record.IsProtected {
		j.waiter.Add(record.Info)
	}
}

// awaitProtection precedes the success of a comparison, after which the user may delete the originals.
// A bulk load publishes new names before their parity, and the tool that finishes an interrupted one may skip them.
func (j *verifier) awaitProtection(ctx context.Context) error {
	summary := j.tracker.GetSummary()
	if j.waiter == nil || summary.Counts[OutcomeUnchanged]+summary.Counts[OutcomeExtra]+summary.Counts[OutcomeSkippedLink] < summary.FoundCount {
		return nil
	}
	j.tracker.waiter.Store(j.waiter)
	stranded, err := j.waiter.Wait(ctx)
	switch {
	case len(stranded) > 0:
		err = protocol.NewError(client.CodeHolderUnreachable, "%d of their holders have failed since the read", len(stranded))
	case err == nil, errors.Is(err, client.ErrNoParity): // Each write has warned of that.
		return nil
	case client.GetCode(err) == client.CodeDenied:
		err = protocol.NewError(client.CodeOverloaded, "a witness of an earlier release lets no reader await their parity")
	}
	return fmt.Errorf("%d documents are intact, but would not survive the loss of one peer, so keep the originals and run the command again: %w", j.waiter.GetPendingCount()+int64(len(stranded)), err)
}

// listRecords also lists the other spellings of the prefix, below which an import finds the documents of its files too.
func (j *verifier) listRecords(ctx context.Context) iter.Seq2[client.Record, error] {
	prefixes := []string{j.Prefix}
	if j.Directory != "" {
		prefixes = listSpellings(j.Prefix)
	}
	return func(yield func(client.Record, error) bool) {
		for _, prefix := range prefixes {
			for record, err := range j.archive.List(ctx, client.ListOptions{Prefix: prefix, ContinueOnError: true, RecordsOnly: true}) {
				if !yield(record, err) {
					return
				}
			}
		}
	}
}

func (j *verifier) readDocuments(ctx context.Context, bulk *bulkDownloader) error {
	defer bulk.finishReads(ctx)
	for record, err := range j.listRecords(ctx) {
		if err != nil {
			bulk.stopIfLinkIsDead(err)
			return err
		}
		j.tracker.foundCount.Add(1)
		if j.Directory != "" {
			j.addListedDocument(record.Info)
			j.addAwaitedVersion(record)
		}
		bulk.queueRead(ctx, record, (*client.Reader).Verify, func(ctx context.Context, info client.Info, err error) {
			_, relative := splitName(info.Name, j.Prefix)
			if err != nil {
				j.tracker.recordFailure(ctx, classifyReadError(err), info.Name, err)
			} else if outcome, err := j.compareWithFile(info, relative); outcome == OutcomeExtra && hasOtherSpellings(info.Name) {
				j.unmatched.Store(info.Name, info)
			} else {
				j.recordOutcome(ctx, info, outcome, err)
			}
		})
	}
	return nil
}

func (j *verifier) addListedDocument(info client.Info) {
	j.listed[info.ObjectID] = true
	j.spellings.addName(info.Name)
	name := norm.NFC.String(info.Name)
	for end := strings.LastIndex(name, "/"); end >= 0 && !j.directories[name[:end+1]]; end = strings.LastIndex(name[:end], "/") {
		j.directories[name[:end+1]] = true
	}
}

// findAbsentFiles reports each file and empty directory that no listed document accounts for.
func (j *verifier) findAbsentFiles(ctx context.Context) error {
	walk := walker{root: j.Directory, skipsLinks: j.SkipLinks, tracker: j.tracker}
	walk.isDocument = func(relative string) bool { return j.listed[j.archive.GetObjectID(j.Prefix+relative)] }
	walk.onEntry = func(entry treeEntry) error {
		name, err := j.spellings.claimName(entry.Path)
		if unmatched, isFound := j.unmatched.LoadAndDelete(name); isFound {
			outcome, err := j.compareWithFile(unmatched.(client.Info), entry.Path)
			j.recordOutcome(ctx, unmatched.(client.Info), outcome, err)
		}
		switch {
		case entry.IsImplied, j.directories[norm.NFC.String(j.Prefix+entry.Path)]:
		case err != nil:
			walk.recordFailure(ctx, OutcomeFailed, entry.Path, err)
		case !j.listed[j.archive.GetObjectID(name)]:
			walk.recordFailure(ctx, OutcomeAbsent, entry.Path, protocol.NewError(client.CodeNotFound, "document %q does not exist", name))
		}
		return nil
	}
	return walk.walkTree(ctx)
}

func (j *verifier) recordOutcome(ctx context.Context, info client.Info, outcome Outcome, err error) {
	if err != nil {
		j.tracker.recordFailure(ctx, outcome, info.Name, err)
	} else {
		j.tracker.recordSuccess(outcome, info.Size)
	}
}

// compareWithFile compares the contents of a document with the file at relative, a path with slashes.
func (j *verifier) compareWithFile(info client.Info, relative string) (Outcome, error) {
	path, isDirectory, _ := getLocalPath(relative, info.Size)
	switch {
	case j.Directory == "":
		return OutcomeUnchanged, nil
	case path == "": // No file can have the name.
		return OutcomeExtra, nil
	}
	path = filepath.Join(j.Directory, path)
	status, err := os.Stat(path)
	isEqual := err == nil && isDirectory && status.IsDir()
	if err == nil && !isDirectory && status.Mode().IsRegular() && status.Size() == info.Size {
		isEqual, err = matchFile(j.archive, info, os.Open, path)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENAMETOOLONG):
		return OutcomeExtra, nil
	case err != nil:
		return OutcomeFailed, err
	case isEqual:
		return OutcomeUnchanged, nil
	case isDirectory:
		return OutcomeExtra, nil
	}
	return OutcomeDifferent, fmt.Errorf("%s has other contents", path)
}
