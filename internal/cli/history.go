package cli

import (
	"time"

	"github.com/spf13/cobra"

	"custody/client"
)

type epochReport struct {
	Epoch       uint64        `json:"epoch"`
	Holder      client.PeerID `json:"holder"`
	CommittedAt time.Time     `json:"committed_at"`
}

func newHistoryCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "history NAME",
		Short: "Show the recent holders of a document, oldest first",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.runWithDocument(command.Context(), arguments[0], func(archive *client.Client) error {
				tenures, err := archive.History(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				rows := make([]epochReport, len(tenures))
				for index, tenure := range tenures {
					rows[index] = epochReport(tenure)
				}
				return printList(app, rows)
			})
		},
	}
}
