package cli

import (
	"context"
	"fmt"

	"custody/client"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
)

// treeReport is the result of import and export.
type treeReport struct {
	FileCount      int64 `json:"file_count"`
	CopiedCount    int64 `json:"copied_count"`
	UnchangedCount int64 `json:"unchanged_count"`
	FailedCount    int64 `json:"failed_count"`
	ByteCount      int64 `json:"byte_count"`
}

// fileFailure is the JSON form of one file's failure.
type fileFailure struct {
	Path  string      `json:"path"`
	Error errorReport `json:"error"`
}

// treeCopy prints the progress and the failures of an import or export.
type treeCopy struct {
	app     *application
	tracker *filetree.Tracker
	bar     *progressBar

	// The class that all failures share, and otherwise the general one.
	exit exitCode
	code errorCode
}

// runTreeCopy runs copyTree and prints its summary, which starts with verb.
func (a *application) runTreeCopy(ctx context.Context, verb string, copyTree func(*client.Client, *filetree.Tracker) error) error {
	return a.runWithClient(ctx, func(archive *client.Client) error {
		job := &treeCopy{app: a}
		job.tracker = filetree.NewTracker(job.printFailure)
		job.bar = a.startProgressBar(job.getProgress)
		copyErr := copyTree(archive, job.tracker)
		job.bar.removeBar()

		summary := job.tracker.GetSummary()
		err := a.printResult(
			treeReport{summary.FoundCount, summary.CopiedCount, summary.UnchangedCount, summary.FailedCount, summary.ByteCount},
			"%s %d of %d files (%s); %d unchanged, %d failed.",
			verb, summary.CopiedCount, summary.FoundCount, units.Size(summary.ByteCount), summary.UnchangedCount, summary.FailedCount)
		switch {
		case ctx.Err() != nil:
			return newExitError(exitFailure, errorInterrupted, "interrupted: run the command again to resume")
		case copyErr != nil:
			return copyErr
		case summary.FailedCount > 0:
			return newExitError(job.exit, job.code,
				"%d of %d files failed: remove the causes listed above, and run the command again", summary.FailedCount, summary.FoundCount)
		case summary.FoundCount == 0:
			a.printNotice("warning: the source has no files: check that it names a directory, and its spelling")
		}
		return err
	})
}

func (j *treeCopy) getProgress() progressState {
	summary := j.tracker.GetSummary()
	count := summary.GetProcessedCount()
	return progressState{count, summary.FoundCount, fmt.Sprintf("%d of %d files, %s", count, summary.FoundCount, units.Size(summary.ByteCount))}
}

func (j *treeCopy) printFailure(path string, err error) {
	code, class := classifyError(err, "")
	j.recordClass(code, class.exit)
	if j.app.isJSON {
		_ = newJSONEncoder(j.bar).Encode(fileFailure{path, errorReport{Code: code, Message: err.Error()}})
	} else {
		fmt.Fprintf(j.bar, "failed: %s: %s\n", escapeText(path), escapeText(err.Error()))
	}
}

// recordClass keeps exit code 4 or 5 only while every failure is one that a retry may remove.
func (j *treeCopy) recordClass(code errorCode, exit exitCode) {
	if j.code != "" && j.code != code {
		code = errorIncomplete
	}
	if exit < exitRefused || j.exit == exitFailure {
		j.code, j.exit = code, exitFailure
	} else {
		j.code, j.exit = code, max(j.exit, exit)
	}
}
