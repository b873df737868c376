package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/frontend/filetree"
)

func newImportCommand(app *application) *cobra.Command {
	var options filetree.ImportOptions
	var metadataPath string
	command := &cobra.Command{
		Use:   "import DIRECTORY PREFIX",
		Short: "Store a directory tree",
		Long: `Store each regular file below DIRECTORY as PREFIX/relative/path, with its modification time and the content type and
metadata that 'custody export' has saved for it. An empty directory gets an empty document. Symbolic links are not followed.
A file whose contents the archive already has is skipped, so run the command again to resume it.
A document with other contents is left as it is, and the exit code is 1, unless --overwrite is given.
One whose holder does not answer counts as unreadable, and the exit code is 4.
Each file that fails is listed on stderr, and the exit code is then not 0.
The command then waits until parity protects every document, and stores again those that were lost meanwhile.
It succeeds without that, and warns, only if the archive has parity off or too few peers.

The file of --metadata has a header row. Its column "path" names a file below DIRECTORY, "content-type" sets that, and any other is a metadata key.
Nothing is stored if a row names no file. A document with other metadata counts as one with other contents.

A directory with bagit.txt is a BagIt bag. It is stored whole, and only if it matches its manifests.

To repair lost documents, pass --repair-only. Without it, the command also stores every document again that was deleted.`,
		Example: "  custody import ./scans letters/1921",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directory, options.Prefix = arguments[0], arguments[1]
			if err := checkDestinationName(options.Prefix); err != nil && !options.RepairOnly { // A repair creates no name.
				return err
			}
			if err := options.Validate(); err != nil {
				return explainMissingSource(command, options.Directory, err)
			}
			if command.Flags().Changed("metadata") {
				var err error
				if options.Metadata, err = filetree.ReadMetadataTable(metadataPath, options.Directory); err != nil {
					return err
				}
			}
			job := treeJob{app: app, printSummary: app.newCopyPrinter("Stored"), unfinishedExit: exitOutcomeUnknown, checksHoldersFirst: true}
			return job.runJob(command.Context(), func(ctx context.Context, archive *client.Client, tracker *filetree.Tracker) error {
				err := filetree.Import(ctx, archive, options, tracker)
				if err == nil {
					_ = archive.RepairBuckets(ctx) // No document depends on it, and a depositor may not replace a marker.
				}
				return err
			})
		},
	}
	command.Flags().BoolVar(&options.Force, "force", false, "store every file, which replaces copies on unreachable peers; implies --overwrite")
	command.Flags().StringVar(&metadataPath, "metadata", "", "CSV `file` with a row of metadata for each file")
	command.Flags().BoolVar(&options.NoWait, "no-wait", false, "return once the documents are stored, before parity protects them")
	command.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace documents that have other contents; they keep their content type and metadata")
	command.Flags().BoolVar(&options.RepairOnly, "repair-only", false, "store only the files whose documents are lost; --force then adds only those that are unrecovered or on unreachable peers")
	command.Flags().BoolVar(&options.SkipBagCheck, "skip-bag-check", false, "store a bag without comparing it with its manifests")
	command.Flags().BoolVar(&options.SkipLinks, "skip-links", false, skipLinksHelp)
	return command
}
