package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize/english"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
)

// concurrentDeleteCount lets the deletes of a group share its fsyncs, and hides the round trips of a distant client.
const concurrentDeleteCount = 64

type treeRemovalReport struct {
	ListedCount   int   `json:"listed_count"`
	ByteCount     int64 `json:"byte_count"` // Of the listed documents.
	DeletedCount  int64 `json:"deleted_count"`
	ReplacedCount int64 `json:"replaced_count"` // Stored again since the listing, and therefore kept.
}

type listedVersion struct {
	name    string
	version client.Version
}

// deleter is the part of client.Client that deleteVersions uses.
type deleter interface {
	Delete(ctx context.Context, name string, options client.DeleteOptions) error
	StatRecord(ctx context.Context, name string) (client.Record, error)
}

// runRecursiveRemove deletes exactly the versions of one complete listing, so it spares whatever is stored meanwhile.
func runRecursiveRemove(ctx context.Context, app *application, prefix string, isConfirmed bool) error {
	prefix = filetree.NormalizePrefix(prefix)
	if err := client.ValidateName(prefix + "*"); err != nil {
		return newUsageError("PREFIX is %q, expected a bucket or bucket/directory", prefix)
	}
	return app.runWithClient(ctx, func(archive *client.Client) error {
		var report treeRemovalReport
		var versions []listedVersion
		for record, err := range archive.List(ctx, client.ListOptions{Prefix: prefix, RecordsOnly: true}) {
			if err != nil {
				return fmt.Errorf("nothing is deleted, because the listing is incomplete: %w", err)
			}
			versions, report.ByteCount = append(versions, listedVersion{record.Name, record.Version}), report.ByteCount+record.Size
		}
		report.ListedCount = len(versions)
		listed := fmt.Sprintf("%s (%s)", english.Plural(report.ListedCount, "document", ""), units.Size(report.ByteCount))
		if report.ListedCount == 0 {
			return newEmptyPrefixError(prefix)
		} else if !isConfirmed {
			return newUsageError("nothing is deleted: add --yes to delete the only copy of %s below %q", listed, prefix)
		}
		deleteErr := deleteVersions(ctx, app, archive, versions, &report)
		err := app.printResult(report, "Deleted %d of %s below %s.", report.DeletedCount, listed, prefix)
		if deleteErr == nil && report.ReplacedCount > 0 {
			return newExitError(exitFailure, errorIncomplete, "%d documents were stored again meanwhile, and are kept", report.ReplacedCount)
		}
		return errors.Join(deleteErr, err)
	})
}

// deleteVersions starts no further delete after a failure, but lets the running ones end, so that their outcomes are known.
func deleteVersions(ctx context.Context, app *application, archive deleter, versions []listedVersion, report *treeRemovalReport) error {
	var deletedCount, replacedCount atomic.Int64
	var hasUnknownOutcome atomic.Bool
	bar := app.startProgressBar(func() progressState {
		count := deletedCount.Load()
		return progressState{count, int64(len(versions)), fmt.Sprintf("%d of %d documents", count, len(versions))}
	})
	err := concurrency.VisitItems(ctx, versions, concurrentDeleteCount, func(_ context.Context, _ int, listed listedVersion) error {
		err := archive.Delete(ctx, listed.name, client.DeleteOptions{Precondition: client.RequireRecordedVersion(listed.version)})
		if errors.Is(err, client.ErrPreconditionFailed) { // That is also the answer if another client has deleted the document.
			if _, err = archive.StatRecord(ctx, listed.name); err == nil {
				replacedCount.Add(1)
				return nil
			}
		}
		if err == nil || errors.Is(err, client.ErrNotFound) {
			deletedCount.Add(1)
			return nil
		}
		if errors.Is(err, client.ErrOutcomeUnknown) {
			hasUnknownOutcome.Store(true)
		}
		return err
	})
	bar.removeBar()
	report.DeletedCount, report.ReplacedCount = deletedCount.Load(), replacedCount.Load()
	if err == nil {
		return nil
	}
	code, class := classifyError(err, "")
	if hasUnknownOutcome.Load() {
		code, class.exit = errorCode(client.CodeOutcomeUnknown.String()), exitOutcomeUnknown
	}
	return newExitError(class.exit, code, "%w: remove that cause, and run the command again for the rest", err)
}
