package cli

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

type inviteOptions struct {
	issuerFlags
	role, name, domain          string
	lifetime                    time.Duration
	outputPath                  string
	rosterPath, outputDirectory string
	ignoredColumns, collections []string
	hasNewNames                 bool
}

func newInviteCommand(app *application) *cobra.Command {
	var options inviteOptions
	command := &cobra.Command{
		Use:   "invite --role peer|reader|depositor|writer|admin (--out FILE | --roster CSV --out-dir DIR)",
		Short: "Issue a peer's invitation or a client's profile, and print its ID",
		Long: `Issue a peer's invitation or a client's profile, and print its ID. 'custody credentials' lists it later.
A depositor can add documents, but can neither overwrite nor delete any. It can read buckets, but no collection.

With --collection the profile has access to those collections and to nothing else. Without it, only an administrator has access to any collection.

A roster is a CSV file with a header row, a column "name" and optionally a column "domain". It yields one
invitation per row, in a file that is named after the volunteer. A name that was invited before keeps its
ID, so the command can be repeated after rows were added. No file is ever replaced.
If this machine lacks the name of some peer, an unknown name gets an ID only with --new-names.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runInvite(command.Context(), app, &options) },
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.role, "role", "", "peer, reader, depositor, writer or admin")
	flags.StringVar(&options.name, "name", "", "the owner, for 'custody credentials' (default: the name of the file)")
	flags.StringVar(&options.outputPath, "out", "", "`file` to create")
	flags.StringArrayVar(&options.collections, "collection", nil, "`name` of a collection to which the profile is restricted; may be repeated")
	flags.StringVar(&options.domain, "domain", "", "failure domain of a peer, or of the roster rows without one (default: the peer's host)")
	flags.StringVar(&options.rosterPath, "roster", "", "CSV `file` of volunteers")
	flags.StringVar(&options.outputDirectory, "out-dir", "", "`directory` for the roster's invitations")
	flags.StringArrayVar(&options.ignoredColumns, "ignore-column", nil, "`title` of a further column of the roster; may be repeated")
	flags.BoolVar(&options.hasNewNames, "new-names", false, "confirm that no unknown name of the roster runs a peer already")
	addLifetimeFlag(command, &options.lifetime)
	requireFlags(command, "role")
	command.MarkFlagsMutuallyExclusive("name", "roster")
	command.MarkFlagsOneRequired("out", "roster")
	command.MarkFlagsMutuallyExclusive("out", "roster")
	command.MarkFlagsRequiredTogether("roster", "out-dir")
	return command
}

func runInvite(ctx context.Context, app *application, options *inviteOptions) error {
	role, err := protocol.ParseRole(strings.ToLower(options.role))
	if strings.EqualFold(options.role, "admin") {
		role = protocol.RoleAdministrator
	} else if err != nil {
		return newUsageError("--role is %q, expected peer, reader, depositor, writer or admin", options.role)
	}
	if options.domain, err = roster.ParseDomain(options.domain); err != nil {
		return newUsageError("--domain: %w", err)
	}
	if role != protocol.RolePeer && (options.rosterPath != "" || options.domain != "") {
		return newUsageError("--roster and --domain need --role peer")
	}
	if len(options.collections) > 0 && role&(protocol.RolePeer|protocol.RoleAdministrator) != 0 {
		return newUsageError("--collection needs --role reader, depositor or writer")
	}
	if options.name != "" {
		if options.name, err = roster.ParseName(options.name); err != nil {
			return newUsageError("--name: %w", err)
		}
	}
	volunteers, err := options.readRoster(app)
	if err != nil {
		return err
	}
	return options.runWithArchive(ctx, app, len(options.collections) > 0, func(archive *admin.Admin, issuer *admin.Issuer) error {
		issuer.Lifetime = options.lifetime
		if options.rosterPath != "" {
			return inviteRoster(ctx, app, issuer, volunteers, options)
		}
		scope, err := archive.FindCollections(options.collections)
		if err != nil {
			return explainCollectionError(err)
		}
		return inviteIndividual(app, issuer.CopyWithName(options.name), role, scope, options)
	})
}

func (o *inviteOptions) readRoster(app *application) ([]roster.Volunteer, error) {
	if o.rosterPath == "" {
		return nil, nil
	}
	return parseListFile(app, o.rosterPath, func(reader io.Reader) ([]roster.Volunteer, error) {
		return roster.ParseVolunteers(reader, o.ignoredColumns)
	})
}

func inviteIndividual(app *application, issuer *admin.Issuer, role protocol.Role, scope []admin.ScopedCollection, options *inviteOptions) (err error) {
	report := admin.Invitation{Role: role.String(), Name: options.name, Domain: options.domain, Path: options.outputPath, IsNew: true}
	if role == protocol.RolePeer {
		report.ID, err = issuer.InvitePeer(report.Path, report.Domain)
	} else {
		report.ID, err = issuer.InviteClient(report.Path, role, scope...)
	}
	if err != nil {
		return err
	}
	return app.printResult(report, "%s", report.ID)
}

// inviteRoster lists the invitations that it wrote, even after an error.
func inviteRoster(ctx context.Context, app *application, issuer *admin.Issuer, volunteers []roster.Volunteer, options *inviteOptions) error {
	defer issuer.Register.SerializeAccess()()
	inviter, err := issuer.NewRosterInviter(options.outputDirectory)
	if err == nil {
		err = inviter.CheckAdoptions(volunteers)
	}
	var unnamedCount, skippedCount int
	if err == nil && !options.hasNewNames {
		unnamedCount, err = inviter.CountUnnamedPeers()
	}
	printer := newListPrinter[admin.Invitation](app)
	for index := 0; err == nil && index < len(volunteers); index++ {
		volunteer := roster.Volunteer{Name: volunteers[index].Name, Domain: cmp.Or(volunteers[index].Domain, options.domain)}
		if unnamedCount > 0 && !inviter.IsInvited(volunteer.Name) {
			skippedCount++
			continue
		}
		var report admin.Invitation
		if report, err = inviter.InviteVolunteer(index+1, volunteer); err == nil {
			err = cmp.Or(printer.printRow(report), ctx.Err())
		}
		if report.IsDomainKnown && report.Domain != volunteer.Domain {
			app.printNotice("warning: %s keeps the failure domain %q of the earlier invitation, not %q", report.Name, report.Domain, volunteer.Domain)
		}
	}
	if err == nil && skippedCount > 0 {
		err = newUsageError("%d names got no invitation, because they may run the %d peers whose names this machine lacks, and a second ID would not revoke those: "+
			"restore their invitations to --out-dir, or list only new volunteers and pass --new-names", skippedCount, unnamedCount)
	}
	return cmp.Or(err, printer.flushRows())
}
