package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
)

type verificationReport struct {
	CheckedCount    int64 `json:"checked_count"` // Documents, including the unreadable and the different ones.
	UnreadableCount int64 `json:"unreadable_count"`
	DifferentCount  int64 `json:"different_count"`
	AbsentCount     int64 `json:"absent_count"`
	ExtraCount      int64 `json:"extra_count"`
	FailedCount     int64 `json:"failed_count"`
	ByteCount       int64 `json:"byte_count"`
	IsPartial       bool  `json:"is_partial"` // The counts omit the documents that were not reached.
}

func newVerifyCommand(app *application) *cobra.Command {
	var options filetree.VerifyOptions
	command := &cobra.Command{
		Use:   "verify PREFIX",
		Short: "Read every document in full, and write no file",
		Long: `Read and authenticate every byte of each document named PREFIX/relative/path.

With --against, also compare it with DIRECTORY/relative/path. A file without a document counts as absent.
A document without a file counts as extra, which is no failure.

Each problem is listed on stderr. The exit code is 0 only if there is none, 4 if all of them may pass,
3 if PREFIX has no documents, and otherwise 1. The archive keeps one copy of each document, so it is not a backup.`,
		Example: "  custody verify letters/1921 --against ./scans",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Prefix = arguments[0]; options.Directory == "" && command.Flags().Changed("against") {
				return newUsageError("--against is empty, expected a directory")
			}
			job := treeJob{app: app, restarts: true, printSummary: app.printVerification, emptyErr: newEmptyPrefixError(options.Prefix)}
			return job.runJob(command.Context(), func(ctx context.Context, archive *client.Client, tracker *filetree.Tracker) error {
				return filetree.Verify(ctx, archive, options, tracker)
			})
		},
	}
	command.Flags().StringVar(&options.Directory, "against", "", "compare the documents with the files in this `directory`")
	command.Flags().BoolVar(&options.SkipLinks, "skip-links", false, skipLinksHelp)
	return command
}

func (a *application) printVerification(summary filetree.Summary) error {
	counts := summary.Counts
	report := verificationReport{
		UnreadableCount: counts[filetree.OutcomeUnreadable], DifferentCount: counts[filetree.OutcomeDifferent],
		AbsentCount: counts[filetree.OutcomeAbsent], ExtraCount: counts[filetree.OutcomeExtra],
		FailedCount: counts[filetree.OutcomeFailed], ByteCount: summary.ByteCount, IsPartial: summary.IsPartial,
	}
	report.CheckedCount = counts[filetree.OutcomeUnchanged] + report.ExtraCount + report.UnreadableCount + report.DifferentCount
	format := "Checked %d documents (%s): %d unreadable, %d different, %d absent, %d extra, %d failed."
	if report.IsPartial {
		format = "INCOMPLETE: an unknown number of documents was not reached, and may be unreadable. " +
			"Of the %d that were checked (%s): %d unreadable, %d different, %d absent, %d extra, %d failed."
	}
	return a.printResult(report, format,
		report.CheckedCount, units.Size(report.ByteCount), report.UnreadableCount, report.DifferentCount, report.AbsentCount,
		report.ExtraCount, report.FailedCount)
}
