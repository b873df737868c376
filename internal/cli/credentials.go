package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

func newCredentialsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "List the credentials that init and invite have issued",
		Long: `List the credentials that init and invite have issued, from credentials.jsonl beside the profile and from the archive.
The archive has the published ones of clients and administrators, sealed. The names of peers stay on the machine that invited them.`,
		Args: cobra.NoArgs,
	}
	return app.setAdminAction(command, defaultOrderTimeout, func(_ context.Context, archive *admin.Admin, _ []string) error {
		credentials, err := archive.ListCredentials()
		if err != nil {
			return err
		}
		defer app.printNotice("This list may be incomplete: it lacks what release 0.1.0 issued until 'custody renew' records it, " +
			"and what another machine has issued but not published.")
		return printList(app, credentials)
	})
}
