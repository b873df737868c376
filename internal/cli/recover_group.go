package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/admin"
)

const (
	defaultRecoveryTimeout           = 30 * time.Minute
	errorGroupIsAlive      errorCode = "group_is_alive"
)

func newRecoverGroupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover-group ID [--dry-run]",
		Short: "Rebuild a group whose majority is gone for good",
		Long: `Rebuild a group from its freshest surviving replica and the copies on all disks. Use it only if a majority of
the group's witnesses will never return: during a network split, wait instead.

The exit code is 4 while a peer that may hold copies is unreachable. Until each has returned or is revoked, the
group refuses what it cannot confirm. Repeating the command resumes the recovery.`,
		Args: cobra.ExactArgs(1),
	}
	isDryRun := command.Flags().Bool("dry-run", false, "report what survives, and change nothing")
	return app.setAdminAction(command, defaultRecoveryTimeout, func(ctx context.Context, archive *admin.Admin, arguments []string) error {
		group, err := parseGroupID(arguments[0])
		if err != nil {
			return err
		}
		report, err := archive.RecoverGroup(ctx, group, *isDryRun)
		if errors.Is(err, admin.ErrGroupIsAlive) {
			return newExitError(exitFailure, errorGroupIsAlive, "%w", err)
		} else if err != nil {
			return err
		}
		if err := app.printObject(report); err != nil || report.IsFinished || report.IsDryRun {
			return err
		}
		return newExitError(exitRefused, errorIncomplete,
			"group %d works again, but its recovery is unfinished, with %d peers unreachable and %d objects nameless: "+
				"repeat the command after each peer has returned or is revoked with 'custody revoke ID --force'",
			group, len(report.UnreachablePeers), report.NamelessCount)
	})
}
