package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

const (
	defaultOrderTimeout = time.Minute
	// uplinkPollPeriod reaches a sample of the peers that is large enough for a mean.
	uplinkPollPeriod = time.Second
)

const errorParityInUse errorCode = "parity_in_use"

func (a *application) warnOfShortEpoch(ctx context.Context, archive *admin.Admin) {
	status, err := archive.GetStatus(ctx, uplinkPollPeriod)
	if err != nil {
		a.printNotice("warning: the epoch is set, but was not compared with the peers' uplinks: %v", err)
	} else if finding := status.FindShortEpoch(); finding.Code != "" {
		a.printNotice("warning: %s: %s", finding.Summary, finding.NextStep)
	}
}

func newSettingsCommand(app *application) *cobra.Command {
	getCommand := &cobra.Command{Use: "get", Short: "Print the settings", Args: cobra.NoArgs}
	app.setAdminAction(getCommand, defaultOrderTimeout, func(_ context.Context, archive *admin.Admin, _ []string) error {
		return app.printObject(archive.GetSettings())
	})
	setCommand := &cobra.Command{
		Use:   "set (epoch=DURATION | rotation=paused|on | parity=on|off | parity_epoch=DURATION | rebuild_after=DURATION)...",
		Short: "Change settings of the running archive; evacuation ignores a pause",
		Args:  cobra.MinimumNArgs(1),
	}
	isForced := setCommand.Flags().Bool("force", false, "set parity=off although documents may depend on it, which can make them unreadable while their holders are away")
	app.setAdminAction(setCommand, defaultOrderTimeout, func(ctx context.Context, archive *admin.Admin, assignments []string) error {
		var changes admin.Settings
		for _, assignment := range assignments {
			if err := changes.ApplyAssignment(assignment); err != nil {
				return err
			}
		}
		if changes.Parity == admin.ParityOff && !*isForced {
			if err := archive.CheckParityRemoval(ctx); errors.Is(err, admin.ErrParityInUse) {
				return newExitError(exitRefused, errorParityInUse, "%w: repeat the command later, or pass --force", err)
			} else if err != nil {
				return err
			}
		}
		if err := archive.SetSettings(ctx, changes); errors.Is(err, admin.ErrUnchecked) {
			return newExitError(exitRefused, errorIncomplete, "%w", err)
		} else if err != nil {
			return explainOrderError(err)
		}
		if changes.Epoch != 0 {
			app.warnOfShortEpoch(ctx, archive)
		}
		return app.printObject(archive.GetSettings())
	})
	command := &cobra.Command{Use: "settings", Short: "Show or change the epoch and parity, and pause rotation"}
	command.AddCommand(getCommand, setCommand)
	return command
}
