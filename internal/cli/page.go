package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"custody/internal/frontend/peerpage"
	"custody/internal/peer/control"
	"custody/internal/peer/volunteer"
)

func newPageCommand(app *application) *cobra.Command {
	var flag dataDirectoryFlag
	command := &cobra.Command{
		Use:   "page",
		Short: "Print the address of the peer's page, which has the Danger button",
		Long: `Print the address of the page that the running peer serves to this machine only. It includes a secret token.
Bookmark it: the address outlasts a restart, unless another program has taken its port.`,
		Args: cobra.NoArgs,
	}
	flag.addFlag(command)
	replacesToken := command.Flags().Bool("new-token", false, "make every earlier address invalid")
	command.RunE = func(command *cobra.Command, _ []string) error {
		directory, err := flag.openDirectory()
		if err != nil {
			return err
		}
		ctx, cancel := app.applyTimeout(command.Context(), defaultDoctorTimeout)
		defer cancel()
		url, err := peerpage.CreateURL(ctx, directory, *replacesToken)
		if errors.Is(err, control.ErrNotRunning) {
			return newExitError(exitRefused, errorCode(volunteer.ObstacleStopped), "the peer is not running, and so serves no page: start it with `%s`", flag.formatCommand("peer"))
		} else if err != nil {
			return err
		}
		return app.printResult(map[string]string{"url": url}, "%s", url)
	}
	return command
}
