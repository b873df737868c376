package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"custody/client"
)

type statReport struct {
	recordReport
	evidenceReport
}

func newStatCommand(app *application) *cobra.Command {
	var comparesAnySize bool
	command := &cobra.Command{
		Use:   "stat NAME",
		Short: "Show the version, holder and evidence of a document",
		Long: `Show the custody record of NAME, and ask its holder about the copy. If it cannot be read, the field damage says why.

The field evidence is valid, invalid, unavailable, or none for a version of an earlier release. Above 1 MiB it
is uncompared without --verify: the signature is valid, but claimed_sha256 was not compared with the contents.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runWithDocument(command.Context(), arguments[0], func(archive *client.Client) error {
				record, err := archive.Stat(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				if damage := record.CheckDamage(); damage != nil && !app.isJSON {
					app.printNotice("warning: %v", damage)
				}
				evidence, err := readEvidence(command.Context(), archive, record, comparesAnySize)
				printErr := app.printObject(statReport{newRecordReport(record), evidence})
				if comparesAnySize || command.Context().Err() != nil {
					return cmp.Or(err, record.CheckDamage(), printErr)
				}
				if err != nil && !app.isJSON {
					app.printNotice("warning: %v", err)
				}
				return printErr
			})
		},
	}
	command.Flags().BoolVar(&comparesAnySize, "verify", false, "compare the evidence with contents of any size, and fail if it is invalid or unavailable")
	return command
}
