package cli

import (
	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/frontend/filetree"
)

func newExportCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "export PREFIX DIRECTORY",
		Short: "Write documents to a directory tree",
		Long: `Write each document named PREFIX/relative/path to DIRECTORY/relative/path, and never outside DIRECTORY.
A file that already has the right contents is skipped, so run the command again to resume it. Any other file is replaced.
Each document that fails is listed on stderr, and the exit code is then not 0.`,
		Example: "  custody export letters/1921 ./scans",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runTreeCopy(command.Context(), "Wrote", func(archive *client.Client, tracker *filetree.Tracker) error {
				return filetree.Export(command.Context(), archive, arguments[0], arguments[1], tracker)
			})
		},
	}
}
