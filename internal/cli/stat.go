package cli

import (
	"github.com/spf13/cobra"

	"custody/client"
)

func newStatCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "stat NAME",
		Short: "Show the version and holder of a document",
		Long:  "Show the custody record of NAME, and ask its holder about the copy. If it cannot be read, the field damage says why.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runWithDocument(command.Context(), arguments[0], func(archive *client.Client) error {
				record, err := archive.Stat(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				if damage := record.CheckDamage(); damage != nil && !app.isJSON {
					app.printNotice("warning: %v", damage)
				}
				return app.printObject(newRecordReport(record))
			})
		},
	}
}
