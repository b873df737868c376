package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"custody/internal/protocol"
)

type dangerOptions struct {
	directory                      dataDirectoryFlag
	waits, clears, discardsDamaged bool
}

func newDangerCommand(app *application) *cobra.Command {
	var options dangerOptions
	command := &cobra.Command{
		Use:   "danger",
		Short: "Report danger: send everything on this machine to other peers now",
		Long: `Report danger: the peer sends its documents and witness logs to other peers at full speed, ignoring
--max-upload, and accepts nothing new. The report is recorded even if the peer is stopped, and lasts until --clear.

With --wait, the exit code is 0 once the disk holds nothing, 1 if only missing or corrupt documents
remain, and 4 at --timeout. Without --timeout it is also 4 if the peer is not running.

--discard-damaged implies --wait. Once everything else has left, it lists and erases what can be neither sent
nor judged: missing and corrupt documents, damaged labels, bytes without a label, and copies that a rebuilt group does not know.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDanger(command.Context(), app, &options) },
	}
	options.directory.addFlag(command)
	command.Flags().BoolVar(&options.waits, "wait", false, "show what remains until it is safe to switch off")
	command.Flags().BoolVar(&options.clears, "clear", false, "withdraw the report, and return the peer to service")
	command.Flags().BoolVar(&options.discardsDamaged, "discard-damaged", false, "erase for good what cannot be sent, so that the disk becomes empty")
	command.MarkFlagsMutuallyExclusive("wait", "clear")
	command.MarkFlagsMutuallyExclusive("discard-damaged", "clear")
	return command
}

func runDanger(ctx context.Context, app *application, options *dangerOptions) error {
	state := protocol.PeerDanger
	if options.clears {
		state = protocol.PeerActive
	}
	e, err := startEvacuation(app, &options.directory, state)
	if err != nil {
		return err
	}
	if options.clears {
		return e.reportClearance(ctx)
	}
	e.printMessage("Danger is recorded. This peer accepts nothing new, and sends everything to other peers.")
	e.discardsDamaged = options.discardsDamaged
	if options.waits || options.discardsDamaged {
		return e.waitForCompletion(ctx)
	}
	return e.reportStart(ctx)
}

// reportStart prints the situation once.
func (e *evacuation) reportStart(ctx context.Context) error {
	progress, err := e.monitor.GetProgress(ctx)
	if err != nil {
		return fmt.Errorf("danger is recorded, but its progress is unknown: %w", err)
	}
	if progress.IsEmpty {
		return e.reportCompletion(progress)
	}
	e.reportUnconfirmedDanger(progress)
	return e.app.printResult(newDiskReport(progress), "%s\n"+keepRunningHints+"\nTo be told when it is safe to switch off, run: %s",
		e.describeProgress(progress), e.flag.formatCommand("danger --wait"))
}

func (e *evacuation) reportClearance(ctx context.Context) error {
	progress, err := e.monitor.GetProgress(ctx)
	if err != nil {
		return err
	}
	if !progress.IsRunning {
		table, _ := e.directory.ReadTable() // The peer would start with the same entries.
		id := e.directory.Identity.ID
		progress.IsRevoked, progress.IsDraining, progress.IsAlerted = table.Orders.IsRevoked(id), table.Orders.IsDraining(id), table.Peers.IsAlerted(id)
	}
	message := "This peer is back in service."
	switch {
	case progress.State == protocol.PeerLeft:
		return newExitError(exitFailure, errorOther, "this peer has left the archive: ask for a new invitation to join again")
	case progress.IsRevoked:
		message = "This peer is revoked, so it stays out of service. Ask the administrator for a new invitation."
	case progress.IsDraining:
		message = "The administrator is retiring this peer, so it stays out of service and keeps handing off."
	case progress.IsAlerted:
		message = "The administrator's alert still keeps this peer out of service. Only the administrator can clear it."
	case !progress.IsRunning:
		message = "This peer returns to service when it runs."
	}
	return e.app.printResult(newDiskReport(progress), "Your report is cleared. %s", message)
}
