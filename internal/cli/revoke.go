package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

const (
	defaultEvacuationTimeout           = 30 * time.Minute
	errorPeerInUse           errorCode = "peer_in_use"
)

type revokeOptions struct {
	issuerFlags
	listPath                       string
	absenceDuration                time.Duration
	isDraining, isForced, isDryRun bool
}

func newRevokeCommand(app *application) *cobra.Command {
	var options revokeOptions
	command := &cobra.Command{
		Use:   "revoke (ID... | --peers FILE | --absent-for DURATION)",
		Short: "Permanently revoke peers or clients, and close their connections",
		Long: `Permanently revoke peers or clients, and close their connections. If one ID is refused, none is revoked.

A peer is revoked once it reports an empty disk. One that holds objects or is unreachable is refused, unless
--drain or --force is given. An ID that neither 'custody credentials' nor 'custody peers' lists needs --force.
An administrator needs the CA key. Its earlier orders stand, and its later ones are refused. While three or more peers
do not answer, it is only cut off, and the exit code is 4. --force then voids any order that only they have.

Each line of FILE starts with an ID, or with a host:port that only one peer has had. With --force, a peer that answers needs its ID.

--absent-for selects every peer that two others have listed as absent for that long. Until it is revoked, such a peer can return
with its documents, and counts in the quorum of 'custody recover-group'.`,
		Args: func(command *cobra.Command, arguments []string) error {
			selectsAbsent := command.Flags().Changed("absent-for")
			if selectsAbsent == (len(arguments) > 0 || options.listPath != "") {
				return newUsageError("expected an ID or --peers FILE, or else --absent-for DURATION")
			}
			if selectsAbsent && options.absenceDuration <= 0 {
				return newUsageError("--absent-for is %s, expected a positive duration such as 720h", options.absenceDuration)
			}
			return nil
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.listPath, "peers", "", "`file` with one ID or host:port a line")
	flags.DurationVar(&options.absenceDuration, "absent-for", 0, "revoke every peer that has been absent for this long, such as 720h")
	flags.BoolVar(&options.isDraining, "drain", false, "first wait until the peers have handed off their objects and witness replicas")
	flags.BoolVar(&options.isForced, "force", false, "revoke at once, also an unknown ID; a peer's documents are lost unless parity rebuilds them")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "list the peers and the documents that --force would give up, and change nothing")
	command.MarkFlagsMutuallyExclusive("drain", "force")
	command.MarkFlagsMutuallyExclusive("drain", "absent-for")
	return app.setAdminAction(command, defaultEvacuationTimeout, func(ctx context.Context, archive *admin.Admin, arguments []string) error {
		ids, err := options.resolveIDs(ctx, app, archive, arguments)
		if err != nil {
			return err
		}
		if options.absenceDuration > 0 {
			app.printNotice("--absent-for omits the peers that 'custody peers' shows as unreachable. After a mass failure they become absent only in about two days.")
		}
		if options.isDryRun {
			return previewRevoke(ctx, app, archive, options.absenceDuration, ids)
		}
		return runRevoke(ctx, app, archive, &options, ids)
	})
}

func (o *revokeOptions) resolveIDs(ctx context.Context, app *application, archive *admin.Admin, arguments []string) (ids []protocol.PeerID, err error) {
	for _, argument := range arguments {
		id, err := protocol.ParsePeerID(argument)
		if err != nil {
			return nil, newUsageError("%w", err)
		}
		ids = append(ids, id)
	}
	if o.listPath == "" {
		return ids, nil
	}
	references, err := parseListFile(app, o.listPath, roster.ParsePeerReferences)
	if err != nil {
		return nil, err
	}
	var addresses []roster.PeerReference
	for _, reference := range references {
		if reference.Address == "" {
			ids = append(ids, reference.ID)
		} else {
			addresses = append(addresses, reference)
		}
	}
	resolved, err := archive.ResolveRevokedAddresses(ctx, addresses, o.isForced)
	return append(ids, resolved...), err
}

func runRevoke(ctx context.Context, app *application, archive *admin.Admin, options *revokeOptions, ids []protocol.PeerID) error {
	if options.authorityPath != "" {
		if _, _, err := options.loadIssuer(app); err != nil {
			return err
		}
	}
	parameters := admin.RevokeOptions{LoadIssuer: func() (*admin.Issuer, error) {
		issuer, _, err := options.loadIssuer(app)
		if err != nil {
			app.printNotice("warning: without the CA key a revocation has no effect on an administrator")
		}
		return issuer, err
	}}
	if options.isDraining {
		parameters.Mode = admin.RevokeDrained
	} else if options.isForced {
		parameters.Mode = admin.RevokeForced
	}
	var revocations []admin.Revocation
	var err error
	if options.absenceDuration == 0 {
		revocations, err = archive.RevokeIDs(ctx, parameters, ids...)
	} else if revocations, err = archive.RevokeAbsentPeers(ctx, options.absenceDuration, options.isForced); err == nil && len(revocations) == 0 {
		app.printNotice("No peer has been listed as absent for %s.", options.absenceDuration)
	}
	if errors.Is(err, admin.ErrPeerInUse) {
		return newExitError(exitRefused, errorPeerInUse, "%w", err)
	} else if errors.Is(err, admin.ErrUnchecked) {
		return newExitError(exitRefused, errorIncomplete, "%w", err)
	}
	for index := 0; err == nil && index < len(revocations); index++ {
		revocation := revocations[index]
		format := "Revoked %[1]s %[2]s (%[3]s)."
		switch {
		case revocation.Role == "":
			format = "Revoked %[2]s, which is neither an issued credential nor a known peer."
		case revocation.IsUnusedInvitation():
			format = "Revoked the invitation %[2]s (%[3]s). No known peer uses it."
		case revocation.Name == "":
			format = "Revoked %[1]s %[2]s."
		}
		err = app.printResult(revocation, format, revocation.Role, revocation.ID, revocation.Name)
	}
	return explainOrderError(err)
}

func previewRevoke(ctx context.Context, app *application, archive *admin.Admin, absenceDuration time.Duration, ids []protocol.PeerID) (err error) {
	if absenceDuration > 0 {
		if ids, err = archive.ListAbsentPeers(ctx, absenceDuration); err != nil {
			return err
		}
	}
	previews, err := archive.PreviewRevocations(ctx, ids, admin.PreviewNames)
	if err != nil {
		return err
	}
	for _, preview := range previews {
		copies := slices.Concat(preview.Documents, preview.KeptCopies)
		err = app.printResult(preview, "Would revoke %s %s, with %d documents and %d kept copies.",
			cmp.Or(preview.Role, "the unknown ID"), strings.TrimSpace(preview.ID.String()+" "+preview.Name), preview.DocumentCount, preview.KeptCopyCount)
		if err == nil && !app.isJSON && preview.DecodableCount > 0 {
			err = app.printLine("  Its %d other documents would be rebuilt from parity. Its disk keeps their copies, so it is NOT SAFE.", preview.DecodableCount)
		}
		if err == nil && !app.isJSON && preview.RebuiltCopyCount > 0 {
			err = app.printLine("  Its disk is NOT SAFE: it may still have the copies of %d documents that were rebuilt elsewhere. "+
				"If 'custody status' counts lost documents, these may be their last copies.", preview.RebuiltCopyCount)
		}
		for index := 0; err == nil && !app.isJSON && index < len(copies); index++ {
			err = app.printLine("  %s", cmp.Or(copies[index].Name, copies[index].ID))
		}
		if err != nil {
			return err
		}
	}
	if len(previews) > 0 && len(previews[0].IncompleteGroups) > 0 {
		app.printNotice("warning: the groups %v have no majority or are recovering, so a peer may hold further documents", previews[0].IncompleteGroups)
	}
	app.printNotice("This dry run selected %d IDs, and changed nothing.", len(previews))
	return nil
}
