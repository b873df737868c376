package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

type restoreOptions struct {
	admin.RestoreOptions
	inputPath, archiveDirectory, passphrasePath string
}

type restoreReport struct {
	operatorFiles
	PreviousAdministrator protocol.PeerID `json:"previous_admin_id"`
}

func newKeysRestoreCommand(app *application) *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore --in FILE --dir DIR",
		Short: "Recreate admin.toml, client.toml and ca.key from a backup",
		Long: `Write admin.toml, client.toml, credentials.jsonl and ca.key to DIR. It replaces no file.
Both profiles have new IDs. The previous ones stay valid until 'custody revoke' names them.
If the peers that the backup knows have left, name a running one with --contact.` + passphraseHelp,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runKeysRestore(command.Context(), app, &options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.inputPath, "in", "", "`file` that 'custody keys backup' wrote")
	flags.StringVar(&options.archiveDirectory, "dir", "", "`directory` for the restored files")
	flags.StringVar(&options.passphrasePath, "passphrase-file", "", "`file` whose first line is the passphrase")
	flags.StringSliceVar(&options.ContactAddresses, "contact", nil, "`host:port` of a running peer; may be repeated")
	addAuthorityOutputFlag(command, &options.AuthorityPath)
	requireFlags(command, "in", "dir")
	return command
}

func runKeysRestore(ctx context.Context, app *application, options *restoreOptions) (err error) {
	if err := normalizeAddresses("--contact", options.ContactAddresses); err != nil {
		return err
	}
	passphrase, err := app.readPassphrase(options.passphrasePath, "Passphrase: ")
	if err != nil {
		return err
	}
	restoreContext, cancel := app.applyTimeout(ctx, defaultOrderTimeout)
	defer cancel()
	layout := admin.Layout(options.archiveDirectory)
	report := restoreReport{operatorFiles: newOperatorFiles(layout, options.AuthorityPath)}
	if report.PreviousAdministrator, err = admin.RestoreKeyBackup(restoreContext, options.inputPath, passphrase, layout, options.RestoreOptions); err != nil {
		return err
	}
	app.printNotice("The previous administrator stays valid. If its profile is lost, run 'custody revoke %s' with the new one.", report.PreviousAdministrator)
	app.profilePath = report.AdminProfile
	restored := issuerFlags{authorityPath: report.AuthorityKey}
	return restored.runWithIssuer(ctx, app, func(*admin.Issuer) error { return app.printObject(report) })
}
