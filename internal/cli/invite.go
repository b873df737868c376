package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"custody/internal/base/fsutil"
	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

// maxFileStemLength bounds the characters of a volunteer's name in the name of an invitation file.
const maxFileStemLength = 48

type inviteOptions struct {
	issuerFlags
	role, domain                string
	outputPath                  string
	rosterPath, outputDirectory string
}

type invitationReport struct {
	ID     protocol.PeerID `json:"id"`
	Role   string          `json:"role" table:"-"`
	Name   string          `json:"name,omitempty"`
	Domain string          `json:"domain,omitempty"`
	Path   string          `json:"path"`
}

func newInviteCommand(app *application) *cobra.Command {
	var options inviteOptions
	command := &cobra.Command{
		Use:   "invite --role peer|reader|writer (--out FILE | --roster CSV --out-dir DIR)",
		Short: "Issue a peer's invitation or a client's profile, and print its ID",
		Long: `Issue a peer's invitation or a client's profile, and print its ID. Keep the ID: 'custody revoke' needs it.

A roster is a CSV file with a header row, a column "name" and optionally a column "domain". It yields
one invitation per row, in a file that is named after the volunteer. No file is ever replaced.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runInvite(command.Context(), app, &options) },
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.role, "role", "", "peer, reader or writer")
	flags.StringVar(&options.outputPath, "out", "", "`file` to create")
	flags.StringVar(&options.domain, "domain", "", "failure domain of a peer, or of the roster rows without one (default: the peer's host)")
	flags.StringVar(&options.rosterPath, "roster", "", "CSV `file` of volunteers")
	flags.StringVar(&options.outputDirectory, "out-dir", "", "`directory` for the roster's invitations")
	requireFlags(command, "role")
	command.MarkFlagsOneRequired("out", "roster")
	command.MarkFlagsMutuallyExclusive("out", "roster")
	command.MarkFlagsRequiredTogether("roster", "out-dir")
	return command
}

func runInvite(ctx context.Context, app *application, options *inviteOptions) error {
	role, err := protocol.ParseRole(strings.ToLower(options.role))
	if err != nil || role == protocol.RoleAdministrator {
		return newUsageError("--role is %q, expected peer, reader or writer", options.role)
	}
	if options.domain, err = roster.ParseDomain(options.domain); err != nil {
		return newUsageError("--domain: %w", err)
	}
	if role != protocol.RolePeer && (options.rosterPath != "" || options.domain != "") {
		return newUsageError("--roster and --domain need --role peer")
	}
	issuer, err := options.loadIssuerWithContacts(ctx, app)
	if err != nil {
		return err
	}
	report := invitationReport{Role: role.String(), Domain: options.domain, Path: options.outputPath}
	switch {
	case options.rosterPath != "":
		return inviteRoster(ctx, app, options, issuer)
	case role == protocol.RolePeer:
		report.ID, err = issuer.InvitePeer(report.Path, report.Domain)
	default:
		report.ID, err = issuer.InviteClient(report.Path, role)
	}
	if err != nil {
		return err
	}
	return app.printResult(report, "%s", report.ID)
}

// inviteRoster lists the invitations that it wrote, even after an error.
func inviteRoster(ctx context.Context, app *application, options *inviteOptions, issuer *admin.Issuer) error {
	reports, err := planInvitations(app, options)
	if err != nil {
		return err
	}
	if err := fsutil.CreateDirectory(options.outputDirectory, 0o700); err != nil {
		return err
	}
	printer := newListPrinter[invitationReport](app)
	for _, report := range reports {
		if report.ID, err = issuer.InvitePeer(report.Path, report.Domain); err == nil {
			err = cmp.Or(printer.printRow(report), ctx.Err())
		}
		if err != nil {
			break
		}
	}
	return cmp.Or(err, printer.flushRows())
}

// planInvitations chooses an unused path for each row of the roster.
func planInvitations(app *application, options *inviteOptions) ([]invitationReport, error) {
	volunteers, err := parseListFile(app, options.rosterPath, roster.ParseVolunteers)
	if err != nil {
		return nil, err
	}
	reports := make([]invitationReport, len(volunteers))
	for index, volunteer := range volunteers {
		// The number keeps names apart that differ only in punctuation, and avoids the reserved file names of Windows.
		path := filepath.Join(options.outputDirectory, fmt.Sprintf("%04d-%s.toml", index+1, convertToFileStem(volunteer.Name)))
		if err := admin.CheckPathIsUnused(path); err != nil {
			return nil, err
		}
		reports[index] = invitationReport{
			Role: protocol.RolePeer.String(), Name: volunteer.Name, Domain: cmp.Or(volunteer.Domain, options.domain), Path: path,
		}
	}
	return reports, nil
}

// convertToFileStem keeps only the letters and digits of name, with hyphens between their runs.
func convertToFileStem(name string) string {
	words := strings.FieldsFunc(strings.ToLower(name), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Digit, unicode.Mark)
	})
	return fmt.Sprintf("%.*s", maxFileStemLength, strings.Join(words, "-"))
}
