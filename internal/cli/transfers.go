package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

func newTransfersCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "transfers", Short: "List the pending transfers, oldest first", Args: cobra.NoArgs}
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		transfers, groupsWithoutMajority, err := archive.ListTransfers(ctx)
		if err != nil {
			return err
		}
		return cmp.Or(printList(app, transfers), checkAllGroupsAnswered(groupsWithoutMajority))
	})
}

// checkAllGroupsAnswered returns the error of a listing that omits the groups without a majority.
func checkAllGroupsAnswered(groupsWithoutMajority int) error {
	if groupsWithoutMajority == 0 {
		return nil
	}
	return newExitError(exitRefused, errorIncomplete,
		"the result omits %d groups without a majority, which 'custody groups' shows", groupsWithoutMajority)
}
