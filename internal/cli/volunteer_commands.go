package cli

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/storage/datadir"
)

// dataDirectoryVariable is the environment variable that supplies the default of --data-dir.
const dataDirectoryVariable = "CUSTODY_DATA_DIR"

func newVolunteerCommands(app *application) []*cobra.Command {
	return []*cobra.Command{
		newJoinCommand(app), newPeerCommand(app), newPageCommand(app), newDoctorCommand(app), newPauseCommand(app), newResumeCommand(app),
		newDangerCommand(app), newLeaveCommand(app), newInspectCommand(app), newServiceCommand(app),
	}
}

// dataDirectoryFlag is the value of --data-dir.
type dataDirectoryFlag struct{ path string }

func (f *dataDirectoryFlag) addFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.path, "data-dir", "",
		"the peer's data `directory` (default $"+dataDirectoryVariable+`, or ~/.custody; on Windows %LocalAppData%\custody)`)
}

func (f *dataDirectoryFlag) getPath() (string, error) {
	if f.path != "" {
		return f.path, nil
	}
	if path := os.Getenv(dataDirectoryVariable); path != "" {
		return path, nil
	}
	return datadir.GetDefaultPath()
}

// formatCommand returns a command line for the user to type, with --data-dir if that was given.
func (f *dataDirectoryFlag) formatCommand(arguments string) string {
	if f.path == "" {
		return "custody " + arguments
	}
	return "custody " + arguments + " --data-dir " + quoteArgument(f.path)
}

func (f *dataDirectoryFlag) openDirectory() (*datadir.Directory, error) {
	path, err := f.getPath()
	if err != nil {
		return nil, err
	}
	return datadir.Open(path)
}

// addSettingFlags binds the flags that correspond to peer.toml, with the current values of settings as defaults.
func addSettingFlags(flags *pflag.FlagSet, settings *datadir.Config) {
	flags.StringVar(&settings.Listen, "listen", settings.Listen, "`address` to listen on")
	flags.StringVar(&settings.Advertise, "advertise", settings.Advertise, "`host:port` that others dial (default: this peer's address as others see it)")
	flags.Var(&settings.MaxStorage, "max-storage", "most disk space for copies, such as 10GB; 0 means no limit")
	flags.Var(&settings.MaxUpload, "max-upload", "upload limit, such as 20Mbit/s, which danger lifts; 0 means no limit")
	flags.Var(&settings.MaxMonthlyTraffic, "max-monthly-traffic", "most traffic in a calendar month, up and down together, such as 100GB, which danger lifts; 0 means no limit")
	flags.Var(&settings.ActiveHours, "active-hours", "local hours in which the peer runs, such as 22:00-07:00, which danger lifts (default: always)")
	flags.BoolVar(&settings.IsStableContact, "stable-contact", settings.IsStableContact, "answer members that know only this peer's address; only for a peer whose address is no secret")
	flags.StringVar(&settings.Metrics, "metrics", settings.Metrics, "`address` of the Prometheus endpoint; on loopback it also serves pprof")
}
