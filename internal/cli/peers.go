package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

func newPeersCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "peers",
		Short: "List the peers",
		Long: `List every peer that has ever run, except those revoked for their absence. The state is active, unreachable,
absent, danger, leaving, left or revoked. The reason tells why a peer accepts nothing.
Object counts come from the custody records, so they are also known for an unreachable peer.`,
		Args: cobra.NoArgs,
	}
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		survey, err := archive.SurveyArchive(ctx)
		if err != nil {
			return err
		}
		if count := survey.Status.GroupsWithoutMajority; count > 0 {
			app.printNotice("warning: the object counts omit %d groups without a majority", count)
		}
		return printList(app, survey.Peers)
	})
}
