package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/admin"
	"custody/internal/profile"
	"custody/internal/protocol"
)

// connectTimeout bounds the first pull of the directory.
const connectTimeout = 30 * time.Second

func newAdministratorCommands(app *application) []*cobra.Command {
	return []*cobra.Command{
		newDevCommand(app), newInitCommand(app), newHostCommand(app), newKeysCommand(app), newInviteCommand(app),
		newRevokeCommand(app), newRenewCommand(app), newAlertCommand(app), newSettingsCommand(app),
		newStatusCommand(app), newPeersCommand(app), newGroupsCommand(app), newTransfersCommand(app),
		newAuditCommand(app), newEventsCommand(app), newRecoverGroupCommand(app),
	}
}

// adminAction is the body of a command that talks to a running archive.
type adminAction func(ctx context.Context, archive *admin.Admin, arguments []string) error

// setAdminAction makes command connect and run action within --timeout. A defaultTimeout of zero sets no limit.
func (a *application) setAdminAction(command *cobra.Command, defaultTimeout time.Duration, action adminAction) *cobra.Command {
	replyTimeout := command.Flags().Duration("reply-timeout", admin.DefaultReplyTimeout,
		"silence after which a peer counts as unreachable, and a group as having no majority")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *replyTimeout <= 0 {
			return newUsageError("--reply-timeout is %s, expected a positive duration", *replyTimeout)
		}
		if a.timeout > 0 && !command.Flags().Changed("reply-timeout") {
			*replyTimeout = min(*replyTimeout, a.timeout/2) // Silent peers then become part of the result, not a timeout.
		}
		operator, _, err := a.loadOperatorProfile()
		if err != nil {
			return err
		}
		ctx, cancel := a.applyTimeout(command.Context(), defaultTimeout)
		defer cancel()
		archive, err := openAdmin(ctx, operator, admin.Options{ReplyTimeout: *replyTimeout})
		if err != nil {
			return err
		}
		defer archive.Close()
		return action(ctx, archive, arguments)
	}
	return command
}

func (a *application) loadOperatorProfile() (operator *profile.Profile, path string, err error) {
	if path, err = a.getProfilePath(); err != nil {
		return nil, "", err
	}
	operator, err = profile.Load(path)
	return operator, path, err
}

func openAdmin(ctx context.Context, operator *profile.Profile, options admin.Options) (*admin.Admin, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return admin.Open(ctx, operator, options)
}

// issuerFlags holds the flags of the commands that need the CA key.
type issuerFlags struct {
	authorityPath string
}

func (f *issuerFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.authorityPath, "ca-key", "", "`file` with the CA key (default: ca.key beside the profile)")
}

func (f *issuerFlags) loadIssuer(app *application) (*admin.Issuer, *profile.Profile, error) {
	operator, profilePath, err := app.loadOperatorProfile()
	if err != nil {
		return nil, nil, err
	}
	if f.authorityPath == "" {
		f.authorityPath = admin.Layout(filepath.Dir(profilePath)).GetAuthorityPath()
	}
	issuer, err := admin.LoadIssuer(operator, f.authorityPath)
	return issuer, operator, err
}

// loadIssuerWithContacts gives the issuer the current contacts and epoch if the archive is reachable.
func (f *issuerFlags) loadIssuerWithContacts(ctx context.Context, app *application) (*admin.Issuer, error) {
	issuer, operator, err := f.loadIssuer(app)
	if err != nil {
		return nil, err
	}
	connectContext, cancel := app.applyTimeout(ctx, admin.DefaultReplyTimeout)
	defer cancel()
	archive, err := admin.Open(connectContext, operator, admin.Options{})
	if err != nil {
		app.printNotice("The archive is not reachable, so the profile's contacts are used: %v", err)
		return issuer, ctx.Err()
	}
	defer archive.Close()
	issuer.Contacts, issuer.CurrentEpoch = archive.ChooseContacts(), archive.GetSettings().Epoch
	return issuer, nil
}

// parseListFile parses a file, or stdin for "-", that must have at least one item.
func parseListFile[Item any](app *application, path string, parse func(io.Reader) ([]Item, error)) ([]Item, error) {
	source := app.stdin
	if path != standardStream {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	items, err := parse(source)
	if err != nil {
		return nil, newUsageError("%s: %w", path, err)
	}
	if len(items) == 0 {
		return nil, newUsageError("%s lists no peer", path)
	}
	return items, nil
}

func parseGroupID(text string) (protocol.GroupID, error) {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, newUsageError("invalid group %q: expected a number that 'custody groups' lists", text)
	}
	return protocol.GroupID(value), nil
}

// requireFlags panics if command does not define one of the flags.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("command %s: %v", command.Name(), err))
		}
	}
}

// checkAllGroupsAnswered returns the error of a listing that omits the groups without a majority.
func checkAllGroupsAnswered(groupsWithoutMajority int) error {
	if groupsWithoutMajority == 0 {
		return nil
	}
	return newExitError(exitRefused, errorIncomplete,
		"the result omits %d groups without a majority, which 'custody groups' shows", groupsWithoutMajority)
}

// explainOrderError keeps the advice about a document's write from following an order whose outcome is unknown.
func explainOrderError(err error) error {
	if code := protocol.GetCode(err); code == protocol.CodeOutcomeUnknown {
		return newExitError(exitOutcomeUnknown, errorCode(code.String()), "%w", err)
	}
	return err
}
