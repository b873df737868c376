package cli

import (
	"github.com/spf13/cobra"

	"custody/internal/peer/control"
)

func newPauseCommand(app *application) *cobra.Command {
	return addPauseAction(app, true, &cobra.Command{
		Use:   "pause",
		Short: "Hand everything to other peers, and end all traffic until 'custody resume'",
	}, "The pause is recorded. The peer hands off what it holds, and then has no traffic until you resume it. Danger still works.")
}

func newResumeCommand(app *application) *cobra.Command {
	return addPauseAction(app, false, &cobra.Command{
		Use:   "resume",
		Short: "End a pause",
	}, "The pause is withdrawn. Active hours and the monthly limit still apply.")
}

func addPauseAction(app *application, isPaused bool, command *cobra.Command, message string) *cobra.Command {
	var flag dataDirectoryFlag
	flag.addFlag(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := flag.openDirectory()
		if err != nil {
			return err
		}
		if err := directory.RecordPause(isPaused); err != nil {
			return err
		}
		ctx, cancel := app.applyTimeout(command.Context(), peerStartTimeout)
		defer cancel()
		_, _ = control.GetReport(ctx, directory.Path, control.Request{}) // It only spares the wait for the peer's next check.
		return app.printResult(map[string]bool{"paused": isPaused}, "%s", message)
	}
	return command
}
