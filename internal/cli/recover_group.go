package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
)

const (
	defaultRecoveryTimeout           = 30 * time.Minute
	errorGroupIsAlive      errorCode = "group_is_alive"
)

func newRecoverGroupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover-group ID [--dry-run] [--accept-stale]",
		Short: "Rebuild a group whose majority is gone for good",
		Long: `Rebuild a group from its freshest surviving replica and the copies on all disks. Use it only if a majority of
the group's witnesses will never return: during a network split, wait instead.

The group refuses all reads and writes, and the exit code is 4, until every peer has answered one run of this
command or is revoked. Repeating the command resumes the recovery.`,
		Args: cobra.ExactArgs(1),
	}
	var options admin.RecoveryOptions
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "report what survives, and change nothing")
	command.Flags().BoolVar(&options.AcceptsStale, "accept-stale", false,
		"open the group without waiting for unreachable peers, although it may then serve overwritten or deleted versions")
	return app.setAdminAction(command, defaultRecoveryTimeout, func(ctx context.Context, archive *admin.Admin, arguments []string) error {
		group, err := parseGroupID(arguments[0])
		if err != nil {
			return err
		}
		report, err := archive.RecoverGroup(ctx, group, options)
		if errors.Is(err, recovery.ErrGroupIsAlive) {
			return newExitError(exitFailure, errorGroupIsAlive, "%w", err)
		} else if err != nil {
			return err
		}
		if err := app.printObject(report); err != nil || report.IsFinished || report.IsDryRun {
			return err
		}
		state := "refuses all reads and writes"
		if report.IsOpen {
			state = "serves the copies that were found"
		}
		return newExitError(exitRefused, errorIncomplete,
			"group %d %s, and its recovery is unfinished, with %d peers unreachable and %d objects nameless: "+
				"repeat the command after each peer has returned or is revoked with 'custody revoke ID --force'",
			group, state, len(report.UnreachablePeers), report.NamelessCount)
	})
}
