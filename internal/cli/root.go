// Package cli implements the custody command: flags, output and exit codes. Each command has its own file.
// A file whose name ends in _commands.go lists the commands of one audience, and has the code that they share.
package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/access/profile"
	"custody/internal/base/version"
)

// profileVariable is the environment variable that supplies the default of --profile.
const profileVariable = "CUSTODY_PROFILE"

// application holds the streams and global flags of one invocation.
// A command does its work in RunE, and its context is cancelled by SIGINT or SIGTERM.
type application struct {
	stdin  io.Reader
	stdout *trackedWriter
	stderr io.Writer

	profilePath string
	timeout     time.Duration // Zero if --timeout was not given.
	isJSON      bool

	hasStarted        bool // Whether the command line was valid, so that the command's RunE began.
	expiryWarning     sync.Once
	passphraseSources sync.Map       // By the path of a profile.
	outputQueues      []*outputQueue // Those of a service.
}

// Run executes one command line, reports its error, and returns the exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	app := &application{stdin: stdin, stdout: &trackedWriter{Writer: stdout}, stderr: stderr}
	root := newRootCommand(app)
	root.SetArgs(arguments)
	defer func() {
		for _, queue := range app.outputQueues {
			queue.drainQueue()
		}
	}()
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return int(exitDone)
	}
	if !app.hasStarted {
		err = newUsageError("%v%s", err, suggestCommands(command, arguments, err))
		app.isJSON = app.isJSON || slices.Contains(arguments, "--json") // Parsing may have stopped before the flag.
	}
	return int(app.reportError(command, err))
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:           "custody",
		Short:         "An archive in which every sealed document has one holder and keeps moving",
		Long:          "An archive in which every sealed document has one holder and keeps moving.\n\n" + exitCodeHelp,
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
		// Its suggestions span several lines, whose control characters an error message would escape.
		DisableSuggestions: true,
	}
	root.SetIn(app.stdin)
	root.SetOut(app.stdout)
	root.SetErr(app.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&app.profilePath, "profile", "", "`file` with credentials and contact addresses (default $"+profileVariable+")")
	flags.DurationVar(&app.timeout, "timeout", 0, "time limit, such as 30s (the default depends on the command)")
	flags.BoolVar(&app.isJSON, "json", false, "print one JSON object, or JSON Lines for a list")

	addCommandGroup(root, "Researcher", newResearcherCommands(app)...)
	addCommandGroup(root, "S3 and dashboard", newGatewayCommands(app)...)
	addCommandGroup(root, "Volunteer", newVolunteerCommands(app)...)
	addCommandGroup(root, "Administrator", newAdministratorCommands(app)...)
	addCommandGroup(root, "Measurement", newBenchCommand(app))
	root.AddCommand(newWhoamiCommand(app), newPassphraseCommand(app), newVersionCommand(app))
	app.prepareCommands(root)
	return root
}

// addCommandGroup lists commands under one heading of the help text.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + " commands:"})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// prepareCommands makes every command below parent record its start and accept
// the durations of package units, and makes a missing or unknown subcommand or argument a usage error.
func (a *application) prepareCommands(parent *cobra.Command) {
	parent.PersistentFlags().VisitAll(extendDurationFlag)
	for _, command := range parent.Commands() {
		command.Flags().VisitAll(extendDurationFlag)
		run := command.RunE
		if run == nil {
			command.Args = cobra.NoArgs
			run = func(*cobra.Command, []string) error { return newUsageError("a subcommand is required") }
		} else if command.Args != nil && !command.HasSubCommands() {
			command.Args = explainArgumentErrors(command.Args)
		}
		command.RunE = func(command *cobra.Command, arguments []string) error {
			a.hasStarted = true
			if a.timeout < 0 {
				return newUsageError("--timeout is %s, expected a positive duration", a.timeout)
			}
			if command.Annotations[serviceAnnotation] != "" {
				a.queueOutput()
				a.warnAboutPeerExpiry(command)
			} else {
				defer a.warnAboutPeerExpiry(command) // A blocked stderr must not delay a report of danger.
			}
			return run(command, arguments)
		}
		a.prepareCommands(command)
	}
}

// getProfilePath returns the value of --profile or CUSTODY_PROFILE, or a usage error. It warns if the profile expires soon.
func (a *application) getProfilePath() (string, error) {
	if path := cmp.Or(a.profilePath, os.Getenv(profileVariable)); path != "" {
		a.warnAboutProfileExpiry(path)
		return path, nil
	}
	return "", newUsageError("no profile: pass --profile FILE or set %s", profileVariable)
}

// getTimeout returns the value of --timeout, or defaultTimeout if the flag was not given.
func (a *application) getTimeout(defaultTimeout time.Duration) time.Duration {
	if a.timeout > 0 {
		return a.timeout
	}
	return defaultTimeout
}

// applyTimeout limits ctx to getTimeout(defaultTimeout). A result of zero sets no limit.
func (a *application) applyTimeout(ctx context.Context, defaultTimeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout := a.getTimeout(defaultTimeout); timeout > 0 {
		return context.WithTimeout(ctx, timeout)
	}
	return context.WithCancel(ctx)
}

// loadProfile reads the file that getProfilePath names.
func (a *application) loadProfile() (loaded *profile.Profile, path string, err error) {
	if path, err = a.getProfilePath(); err != nil {
		return nil, "", err
	}
	loaded, err = a.readProfile(path)
	return loaded, path, err
}
