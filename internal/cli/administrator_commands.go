package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/access/profile"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// connectTimeout bounds the first pull of the directory.
const connectTimeout = 30 * time.Second

// latePublicationTimeout bounds the delay of a command that has succeeded, while the register has unpublished credentials.
const latePublicationTimeout = 2 * time.Second

func newAdministratorCommands(app *application) []*cobra.Command {
	return []*cobra.Command{
		newDevCommand(app), newInitCommand(app), newHostCommand(app), newKeysCommand(app), newInviteCommand(app),
		newCollectionCommand(app), newCredentialsCommand(app), newRevokeCommand(app), newRenewCommand(app), newAlertCommand(app), newSettingsCommand(app),
		newStatusCommand(app), newPeersCommand(app), newGroupsCommand(app), newTransfersCommand(app),
		newAuditCommand(app), newEventsCommand(app), newRecoverCommand(app), newRecoverGroupCommand(app), newSalvageCommand(app), newUpgradeCommand(app),
	}
}

// adminAction is the body of a command that talks to a running archive.
type adminAction func(ctx context.Context, archive *admin.Admin, arguments []string) error

// setAdminAction makes command connect and run action within --timeout. A defaultTimeout of zero sets no limit.
func (a *application) setAdminAction(command *cobra.Command, defaultTimeout time.Duration, action adminAction) *cobra.Command {
	replyTimeout := command.Flags().Duration("reply-timeout", admin.DefaultReplyTimeout,
		"time without a reply after which a peer counts as unreachable, and a group as having no majority")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *replyTimeout <= 0 {
			return newUsageError("--reply-timeout is %s, expected a positive duration", *replyTimeout)
		}
		if a.timeout > 0 && !command.Flags().Changed("reply-timeout") {
			*replyTimeout = min(*replyTimeout, a.timeout/2) // Unresponsive peers then become part of the result, not a timeout.
		}
		operator, profilePath, err := a.loadProfile()
		if err != nil {
			return err
		}
		ctx, cancel := a.applyTimeout(command.Context(), defaultTimeout)
		defer cancel()
		archive, err := openAdmin(ctx, operator, admin.Options{ReplyTimeout: *replyTimeout, Register: getProfileLayout(profilePath).GetRegister(operator)})
		if err != nil {
			return err
		}
		defer archive.Close()
		if err := action(ctx, archive, arguments); err != nil {
			return err
		}
		// Credentials that were issued offline are otherwise unknown to other administrators. The next command repeats a failed attempt.
		ctx, cancel = context.WithTimeout(ctx, latePublicationTimeout)
		defer cancel()
		_ = archive.PublishCredentials(ctx)
		return nil
	}
	return command
}

func openAdmin(ctx context.Context, operator *profile.Profile, options admin.Options) (*admin.Admin, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	archive, err := admin.Open(ctx, operator, options)
	if err != nil || !operator.LacksKeyCheck {
		return archive, err
	}
	// With too low a group count, a command would overlook the other groups. The sealing key affects only the names that it prints.
	if err := archive.GetSession().VerifyGroupCount(ctx); errors.Is(err, session.ErrWrongProfile) {
		archive.Close()
		return nil, err
	}
	return archive, nil
}

// explainOrderError keeps the guidance about a document's write from following an order whose outcome is unknown.
func explainOrderError(err error) error {
	if code := protocol.GetCode(err); code == protocol.CodeOutcomeUnknown {
		return newExitError(exitOutcomeUnknown, errorCode(code.String()), "%w", err)
	}
	return err
}
