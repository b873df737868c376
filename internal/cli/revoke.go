package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const (
	defaultEvacuationTimeout           = 30 * time.Minute
	errorPeerInUse           errorCode = "peer_in_use"
)

func newRevokeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke ID",
		Short: "Permanently revoke a peer or client, and close its connections",
		Long: `Permanently revoke a peer or client, and close its connections. A peer that holds objects is refused,
unless --drain or --force is given.`,
		Args: cobra.ExactArgs(1),
	}
	isDraining := command.Flags().Bool("drain", false, "first wait until the peer has handed off its objects and witness replicas")
	isForced := command.Flags().Bool("force", false, "revoke at once; the peer's objects are lost unless they are stored again")
	command.MarkFlagsMutuallyExclusive("drain", "force")
	return app.setAdminAction(command, defaultEvacuationTimeout, func(ctx context.Context, archive *admin.Admin, arguments []string) error {
		id, err := protocol.ParsePeerID(arguments[0])
		if err != nil {
			return newUsageError("%w", err)
		}
		mode := admin.RevokeIfUnused
		if *isDraining {
			mode = admin.RevokeDrained
		} else if *isForced {
			mode = admin.RevokeForced
		}
		revocation, err := archive.RevokeID(ctx, id, mode)
		switch {
		case errors.Is(err, admin.ErrPeerInUse):
			return newExitError(exitRefused, errorPeerInUse, "%w", err)
		case err != nil:
			return explainOrderError(err)
		case revocation.IsPeer:
			return app.printResult(revocation, "Revoked peer %s.", id)
		}
		return app.printResult(revocation, "Revoked %s. No peer has that ID, so it is a client, an unused invitation, or mistyped.", id)
	})
}
