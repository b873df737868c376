package cli

import (
	"github.com/spf13/cobra"

	"custody/client"
)

func newStatCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "stat NAME",
		Short: "Show the version and holder of a document",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runWithDocument(command.Context(), arguments[0], func(archive *client.Client) error {
				record, err := archive.Stat(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				return app.printObject(newRecordReport(record))
			})
		},
	}
}
