package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

// statusPollPeriod is the time after which status asks no further peer.
const statusPollPeriod = 10 * time.Second

func newStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print a verdict, the next step and the totals of the archive",
		Long: `Ask every group and every peer once, and print a verdict, the next step and the totals. The object counts omit
the groups that groups_without_majority counts. The exit code is 0 whatever the verdict.

After 10 s, or a quarter of --timeout if that is less, no further peer is asked. unpolled_peer_count counts
the rest, which unreachable_peer_count and stranded_count then omit.`,
		Args: cobra.NoArgs,
	}
	asksAllPeers := command.Flags().Bool("all-peers", false, "ask every peer, however long that takes")
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		pollPeriod := min(statusPollPeriod, app.getTimeout(admin.NoPollLimit)/4)
		if *asksAllPeers {
			pollPeriod = admin.NoPollLimit
		}
		status, err := archive.GetStatus(ctx, pollPeriod)
		if err != nil {
			return err
		}
		if err := app.printVerdict(status.Verdict); err != nil {
			return err
		}
		return app.printObject(status)
	})
}
