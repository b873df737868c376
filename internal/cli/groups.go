package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

func newGroupsCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "groups", Short: "List the witness groups", Args: cobra.NoArgs}
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		groups, err := archive.ListGroups(ctx)
		if err != nil {
			return err
		}
		return printList(app, groups)
	})
}
