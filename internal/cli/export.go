package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/frontend/filetree"
)

func newExportCommand(app *application) *cobra.Command {
	var options filetree.ExportOptions
	command := &cobra.Command{
		Use:   "export PREFIX DIRECTORY",
		Short: "Write documents to a directory tree",
		Long: `Write each document named PREFIX/relative/path to DIRECTORY/relative/path, and never outside DIRECTORY.
Content types and metadata go to the file ` + filetree.AttributeFileName + ` of each directory, which 'custody import' reads.
A file that already has the right contents is skipped, so run the command again to resume it.
A file with other contents is left as it is, and the exit code is 1, unless --overwrite is given.
Each document that fails is listed on stderr, and the exit code is then not 0. It is 3 if PREFIX has no documents.`,
		Example: "  custody export letters/1921 ./scans",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Prefix, options.Directory = arguments[0], arguments[1]
			job := treeJob{app: app, printSummary: app.newCopyPrinter("Wrote"), emptyErr: newEmptyPrefixError(options.Prefix)}
			return job.runJob(command.Context(), func(ctx context.Context, archive *client.Client, tracker *filetree.Tracker) error {
				return filetree.Export(ctx, archive, options, tracker)
			})
		},
	}
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace files that have other contents")
	return command
}
