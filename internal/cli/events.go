package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// eventSampleDuration is how long events runs without --follow and --timeout.
const eventSampleDuration = 10 * time.Second

func newEventsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "events [--follow] [--group ID]",
		Short: "Stream the epochs that the witness groups commit",
		Long: `Print each epoch that a group commits from now on: for 10 s, or with --follow until interrupted or --timeout.
A line with "gap" says that epochs of its group may have been missed, as after a change of leader.`,
		Args: cobra.NoArgs,
	}
	isFollowing := command.Flags().BoolP("follow", "f", false, "keep running")
	groupTexts := command.Flags().StringSlice("group", nil, "only this group `ID`; may be repeated")
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) (err error) {
		groups := make([]protocol.GroupID, len(*groupTexts))
		for index, text := range *groupTexts {
			if groups[index], err = parseGroupID(text); err != nil {
				return err
			}
		}
		if !*isFollowing {
			var cancel context.CancelFunc
			ctx, cancel = app.applyTimeout(ctx, eventSampleDuration)
			defer cancel()
		}
		err = archive.FollowEvents(ctx, groups, app.printEvents)
		if ctx.Err() != nil {
			return nil
		}
		return err
	})
}

func (a *application) printEvents(events []admin.Event) (err error) {
	if a.isJSON {
		return printList(a, events)
	}
	for _, event := range events {
		if event.IsGap {
			err = a.printLine("gap: epochs of group %d may have been missed", event.Group)
		} else {
			err = a.printLine("%s  object %s  holder %s  epoch %d", event.CommittedAt.Format(time.RFC3339), event.Object, event.Holder, event.Epoch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
