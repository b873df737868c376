package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
	"custody/internal/protocol"
)

const skipLinksHelp = "ignore symbolic links, which otherwise count as failures"

// treeReport is the result of import and export.
type treeReport struct {
	FileCount        int64 `json:"file_count"`
	CopiedCount      int64 `json:"copied_count"`
	UnchangedCount   int64 `json:"unchanged_count"`
	ConflictCount    int64 `json:"conflict_count"`
	UnreadableCount  int64 `json:"unreadable_count"`
	SkippedLinkCount int64 `json:"skipped_link_count"`
	SkippedCount     int64 `json:"skipped_count"` // Only with --repair-only.
	FailedCount      int64 `json:"failed_count"`
	ByteCount        int64 `json:"byte_count"`
	UnprotectedCount int64 `json:"unprotected_count,omitempty"` // Only if an import's wait for parity has failed.
}

// fileFailure is the JSON form of one file's failure.
type fileFailure struct {
	Path  string      `json:"path"`
	Error errorReport `json:"error"`
}

// newCopyPrinter returns the printer of the summary of an import or export, which starts with verb.
func (a *application) newCopyPrinter(verb string) func(filetree.Summary) error {
	return func(summary filetree.Summary) error {
		counts := summary.Counts
		report := treeReport{
			FileCount: summary.FoundCount - counts[filetree.OutcomeSkippedLink], ByteCount: summary.ByteCount, UnprotectedCount: summary.UnprotectedCount,
			CopiedCount: counts[filetree.OutcomeCopied], UnchangedCount: counts[filetree.OutcomeUnchanged],
			ConflictCount: counts[filetree.OutcomeDifferent], UnreadableCount: counts[filetree.OutcomeUnreadable],
			SkippedLinkCount: counts[filetree.OutcomeSkippedLink], SkippedCount: counts[filetree.OutcomeSkipped], FailedCount: counts[filetree.OutcomeFailed],
		}
		if report.SkippedLinkCount > 0 && !a.isJSON {
			a.printNotice("Skipped %d symbolic links.", report.SkippedLinkCount)
		}
		if report.SkippedCount > 0 && !a.isJSON {
			a.printNotice("Skipped %d files whose documents are deleted, replaced or were never stored.", report.SkippedCount)
		}
		return a.printResult(report, "%s %d of %d files (%s); %d unchanged, %d in conflict, %d unreadable, %d failed.",
			verb, report.CopiedCount, report.FileCount, units.Size(report.ByteCount),
			report.UnchangedCount, report.ConflictCount, report.UnreadableCount, report.FailedCount)
	}
}

func newEmptyPrefixError(prefix string) error {
	hint := ""
	if norm.NFC.String(prefix) != norm.NFD.String(prefix) {
		hint = " and its Unicode normalization (NFC or NFD)"
	}
	return protocol.NewError(protocol.CodeNotFound, "no document is below %q: check that it is a bucket or directory, and its spelling%s", prefix, hint)
}

// treeJob prints the progress, the failures and the summary of an import, export or verification.
type treeJob struct {
	app          *application
	restarts     bool // A second run begins again instead of resuming.
	printSummary func(filetree.Summary) error
	emptyErr     error // The result if the source has nothing. Nil makes that a warning.
	// unfinishedExit, if not zero, is the exit code of a job that gives up while files are under way.
	unfinishedExit exitCode
	// checksHoldersFirst is set if an unreachable holder is reported after local work, during which the link is idle.
	checksHoldersFirst bool

	tracker                 *filetree.Tracker
	bar                     *progressBar
	failureCount, lostCount int64

	// The class that all failures share, and otherwise the general one.
	exit exitCode
	code errorCode
}

func (j *treeJob) runJob(ctx context.Context, processTree func(context.Context, *client.Client, *filetree.Tracker) error) error {
	return j.app.runWithClient(ctx, func(archive *client.Client) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		j.tracker = filetree.NewTracker(func(path string, err error) {
			j.printFailure(path, err)
			if j.checksHoldersFirst && client.GetCode(err) == client.CodeHolderUnreachable {
				return
			}
			if linkErr := archive.CheckLink(err); linkErr != nil {
				cancel(linkErr) // Each remaining file would wait for its own timeout.
			}
		})
		j.bar = j.app.startProgressBar(j.getProgress)
		j.tracker.OnWarning = j.bar.printWarning
		treeErr := processTree(ctx, archive, j.tracker)
		j.bar.removeBar()

		summary := j.tracker.GetSummary()
		err := j.printSummary(summary)
		switch cause := context.Cause(ctx); {
		case client.GetCode(cause) == client.CodeUnreachable:
			j.recordClass(errorCode(client.CodeUnreachable.String()), cmp.Or(j.unfinishedExit, exitRefused))
			return newExitError(j.exit, j.code, "%w: check the network connection, and run the command again", cause)
		case ctx.Err() != nil && j.restarts:
			return newExitError(exitFailure, errorInterrupted, "interrupted: another run starts from the beginning, so a longer PREFIX checks a part")
		case ctx.Err() != nil:
			return newExitError(exitFailure, errorInterrupted, "interrupted: run the command again to resume")
		case treeErr != nil && j.failureCount > 0:
			code, class := classifyError(treeErr, "")
			j.recordClass(code, class.exit)
			return newExitError(j.exit, j.code, "%d of %d files failed, for the causes listed above. Also: %w", j.failureCount, summary.FoundCount, treeErr)
		case treeErr != nil:
			return treeErr
		case j.lostCount > 0:
			return newExitError(j.exit, j.code, "%d of %d files failed, and %d of those documents are lost: %s",
				j.failureCount, summary.FoundCount, j.lostCount, lossAdvice)
		case j.code == errorCode(client.CodeHolderUnreachable.String()):
			return newExitError(j.exit, j.code, "%d of %d files failed, because their holders do not answer: run the command again later", j.failureCount, summary.FoundCount)
		case j.failureCount > 0:
			return newExitError(j.exit, j.code,
				"%d of %d files failed: remove the causes listed above, and run the command again", j.failureCount, summary.FoundCount)
		case summary.FoundCount == 0 && j.emptyErr != nil:
			return j.emptyErr
		case summary.FoundCount == 0:
			j.app.printNotice("warning: the source has no files: check that it names a directory, and its spelling")
		}
		return err
	})
}

func (j *treeJob) getProgress() progressState {
	summary := j.tracker.GetSummary()
	count := summary.GetProcessedCount()
	if waiting := summary.UnprotectedCount; waiting > 0 {
		return progressState{count - waiting, count, fmt.Sprintf("%d of %d files await their parity", waiting, count)}
	}
	return progressState{count, summary.FoundCount, fmt.Sprintf("%d of %d files, %s", count, summary.FoundCount, units.Size(summary.ByteCount))}
}

func (j *treeJob) printFailure(path string, err error) {
	code, class := classifyError(err, "")
	if j.failureCount++; client.IsLoss(client.GetCode(err)) {
		j.lostCount++
		code, class.exit = errorCode(client.GetCode(err).String()), exitFailure
	}
	j.recordClass(code, class.exit)
	j.app.printFileFailure(j.bar, path, code, err)
}

func (a *application) printFileFailure(destination io.Writer, path string, code errorCode, err error) {
	if a.isJSON {
		_ = newJSONEncoder(destination).Encode(fileFailure{path, errorReport{Code: code, Message: err.Error()}})
	} else {
		fmt.Fprintf(destination, "failed: %s: %s\n", escapeText(path), escapeText(err.Error()))
	}
}

// recordClass keeps exit code 4 or 5 only while every failure is one that a retry may remove.
func (j *treeJob) recordClass(code errorCode, exit exitCode) {
	if j.code != "" && j.code != code {
		code = errorIncomplete
	}
	if exit < exitRefused || j.exit == exitFailure {
		j.code, j.exit = code, exitFailure
	} else {
		j.code, j.exit = code, max(j.exit, exit)
	}
}
