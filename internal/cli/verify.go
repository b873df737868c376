package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
	"custody/internal/frontend/fixity"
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
	var manifestPath string
	command := &cobra.Command{
		Use:   "verify PREFIX",
		Short: "Read every document in full, and write no file",
		Long: `Read and authenticate every byte of each document named PREFIX/relative/path, and compare it with its signed SHA-256.

With --against, also compare it with DIRECTORY/relative/path. A file without a document counts as absent.
A document without a file counts as extra, which is no failure.

With --manifest, compare the documents with a file of 'custody attest', a list of sha256sum or its relatives, or a BagIt
manifest, whose paths are relative to PREFIX. Extra documents are then not read. An attestation supplies a default PREFIX.

Both comparisons then wait for the parity of each document that is not protected.

Each problem is listed on stderr. The exit code is 0 only if there is none, 4 if all of them may pass,
3 if PREFIX has no documents, and otherwise 1. The archive keeps one copy of each document, so it is not a backup.`,
		Example: "  custody verify letters/1921 --against ./scans",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Directory == "" && command.Flags().Changed("against") {
				return newUsageError("--against is empty, expected a directory")
			}
			if command.Flags().Changed("manifest") {
				var err error
				if options.Manifest, err = fixity.ReadManifest(manifestPath); err != nil {
					return err
				}
			}
			switch {
			case len(arguments) == 1:
				options.Prefix = arguments[0]
			case options.Manifest != nil && options.Manifest.Attestation != nil:
				options.Prefix = options.Manifest.Attestation.Prefix
			default:
				return newUsageError("PREFIX is missing, expected a bucket or bucket/directory")
			}
			job := treeJob{app: app, restarts: true, emptyErr: newEmptyPrefixError(options.Prefix)}
			job.printSummary = func(summary filetree.Summary) error { return app.printVerification(summary, options.Manifest == nil) }
			return job.runJob(command.Context(), func(ctx context.Context, archive *client.Client, tracker *filetree.Tracker) error {
				return filetree.Verify(ctx, archive, options, tracker)
			})
		},
	}
	command.Flags().StringVar(&options.Directory, "against", "", "compare the documents with the files in this `directory`")
	command.Flags().StringVar(&manifestPath, "manifest", "", "compare the documents with the checksums in this `file`")
	command.MarkFlagsMutuallyExclusive("against", "manifest")
	command.Flags().BoolVar(&options.SkipLinks, "skip-links", false, skipLinksHelp)
	return command
}

func (a *application) printVerification(summary filetree.Summary, hasReadExtras bool) error {
	counts := summary.Counts
	report := verificationReport{
		UnreadableCount: counts[filetree.OutcomeUnreadable], DifferentCount: counts[filetree.OutcomeDifferent],
		AbsentCount: counts[filetree.OutcomeAbsent], ExtraCount: counts[filetree.OutcomeExtra],
		FailedCount: counts[filetree.OutcomeFailed], ByteCount: summary.ByteCount, IsPartial: summary.IsPartial,
	}
	report.CheckedCount = counts[filetree.OutcomeUnchanged] + report.UnreadableCount + report.DifferentCount
	if hasReadExtras {
		report.CheckedCount += report.ExtraCount
	}
	format := "Checked %d documents (%s): %d unreadable, %d different, %d absent, %d extra, %d failed."
	if report.IsPartial {
		format = "INCOMPLETE: an unknown number of documents was not reached, and may be unreadable. " +
			"Of the %d that were checked (%s): %d unreadable, %d different, %d absent, %d extra, %d failed."
	}
	return a.printResult(report, format,
		report.CheckedCount, units.Size(report.ByteCount), report.UnreadableCount, report.DifferentCount, report.AbsentCount,
		report.ExtraCount, report.FailedCount)
}
