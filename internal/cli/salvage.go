package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const errorCopiesKept errorCode = "copies_kept"

func newSalvageCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage ID",
		Short: "Rescue the current documents of a revoked peer that is in safe hands",
		Long: `Let a revoked peer hand the copies that are still current to one receiver, and wait until it has.

Run it only once you know that the peer is in safe hands, because it learns each receiver's address. The peer must be running.
Digests are checked, and no later write is replaced. The peer never votes, serves or receives again.
The exit code is 1 if it keeps copies that are damaged, or if a record still names it.
After a finished recovery, a copy without a record is kept and not served: see 'custody recover-group'.`,
		Args: cobra.ExactArgs(1),
	}
	receiverText := command.Flags().String("receiver", "", "`ID` of the peer that gets the copies (default: one with enough storage and uplink, which is replaced if it fails)")
	return app.setAdminAction(command, defaultEvacuationTimeout, func(ctx context.Context, archive *admin.Admin, arguments []string) error {
		var receiver protocol.PeerID
		source, err := protocol.ParsePeerID(arguments[0])
		if err == nil && *receiverText != "" {
			receiver, err = protocol.ParsePeerID(*receiverText)
		}
		if err != nil {
			return newUsageError("%w", err)
		}
		return runSalvage(ctx, app, archive, source, receiver)
	})
}

func runSalvage(ctx context.Context, app *application, archive *admin.Admin, source, receiver protocol.PeerID) error {
	result, err := archive.SalvagePeer(ctx, source, receiver)
	if err != nil {
		return explainOrderError(err)
	}
	if result.LacksFinalReport {
		app.printNotice("No record names the peer any more, but it has not reported an empty disk, so the count may be too low. Only 'custody danger --wait' on its machine shows that it is safe.")
	}
	if result.AdoptedCount > 0 {
		app.printNotice("%d documents had no record. Run 'custody recover-group --all' to restore their names.", result.AdoptedCount)
	}
	if err := app.printResult(result, "Peer %s has handed %d documents to %s.", result.ID, result.SalvagedCount, result.Receiver); err != nil || result.KeptCount == 0 && result.RecordedCount == 0 {
		return err
	}
	if result.KeptCount == 0 {
		return newExitError(exitFailure, errorCopiesKept,
			"%d records still name peer %s, which did not find their copies: keep its disk, and see 'custody ls --holder %[2]s', "+
				"or 'custody status' for versions that a recovery has kept", result.RecordedCount, result.ID)
	}
	return newExitError(exitFailure, errorCopiesKept,
		"peer %s keeps %d copies that are damaged or that their groups cannot judge: 'custody danger --wait' on its machine lists them", result.ID, result.KeptCount)
}
