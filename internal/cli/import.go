package cli

import (
	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/frontend/filetree"
)

func newImportCommand(app *application) *cobra.Command {
	var options filetree.ImportOptions
	command := &cobra.Command{
		Use:   "import DIRECTORY PREFIX",
		Short: "Store a directory tree",
		Long: `Store each regular file below DIRECTORY as PREFIX/relative/path. Symbolic links are not followed.
A file whose contents the archive already has is skipped, so run the command again to resume it.
A document whose copy is damaged, or whose holder is revoked or has left, is stored again.
Each file that fails is listed on stderr, and the exit code is then not 0.`,
		Example: "  custody import ./scans letters/1921",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory, options.Prefix = arguments[0], arguments[1]
			if err := options.Validate(); err != nil {
				return err
			}
			return app.runTreeCopy(command.Context(), "Stored", func(archive *client.Client, tracker *filetree.Tracker) error {
				return filetree.Import(command.Context(), archive, options, tracker)
			})
		},
	}
	command.Flags().BoolVar(&options.Force, "force", false, "also store unchanged files, which replaces copies on unreachable peers")
	return command
}
