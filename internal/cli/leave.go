package cli

import (
	"github.com/spf13/cobra"

	"custody/internal/protocol"
)

func newLeaveCommand(app *application) *cobra.Command {
	var directory dataDirectoryFlag
	command := &cobra.Command{
		Use:   "leave",
		Short: "Hand everything to other peers, and retire this peer",
		Long: `Hand everything to other peers, within --max-upload, and retire this peer for good. The peer then exits.
It keeps leaving if this command is interrupted; until it has left, 'custody danger --clear' cancels that.
The exit codes are those of 'custody danger --wait'.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			e, err := startEvacuation(app, &directory, protocol.PeerLeaving)
			if err != nil {
				return err
			}
			e.printMessage("This peer is leaving the archive. It accepts nothing new, and sends everything to other peers.")
			return e.waitForCompletion(command.Context())
		},
	}
	directory.addFlag(command)
	return command
}
