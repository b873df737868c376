package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/admin"
)

func newStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the totals of the archive",
		Long: `Ask every group and every peer once, and print the totals. The object counts omit the groups that
groups_without_majority counts; the exit code is 0 all the same.`,
		Args: cobra.NoArgs,
	}
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		survey, err := archive.SurveyArchive(ctx)
		if err != nil {
			return err
		}
		for _, warning := range survey.Status.Warnings {
			app.printNotice("warning: %s", warning)
		}
		return app.printObject(survey.Status)
	})
}
