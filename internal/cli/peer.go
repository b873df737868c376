package cli

import (
	"errors"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/operator/localarchive"
	"custody/internal/peer"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

type peerOptions struct {
	directory   dataDirectoryFlag
	overrides   datadir.Config
	stopTimeout time.Duration
	logLevel    slog.Level
}

func newPeerCommand(app *application) *cobra.Command {
	var options peerOptions
	command := &cobra.Command{
		Use:   "peer",
		Short: "Run the peer",
		Long: `Run the peer, and print a line that starts with "ready". Flags override peer.toml in the data directory.

On SIGTERM or Ctrl-C the peer hands off documents for at most --stop-timeout, and exits with
those that remain. They cannot be read until it runs again. A second signal ends it at once.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runPeer(command, app, &options) },
	}
	options.directory.addFlag(command)
	flags := command.Flags()
	addSettingFlags(flags, &options.overrides)
	flags.DurationVar(&options.stopTimeout, "stop-timeout", 8*time.Second, "how long to hand off documents before stopping")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "least severe log `level`: debug, info, warn or error")
	return command
}

func runPeer(command *cobra.Command, app *application, options *peerOptions) error {
	localarchive.ExitWithLauncher()
	directory, err := options.directory.openDirectory()
	if err != nil {
		return err
	}
	settings, err := directory.ReadConfig()
	if err != nil {
		return err
	}
	options.overrideSettings(command.Flags(), &settings)
	if err := settings.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	running, err := peer.Start(peer.Config{
		Directory: directory, Settings: settings, StopTimeout: options.stopTimeout, Logger: app.createLogger(options.logLevel),
	})
	if err != nil {
		return err
	}
	record := running.GetRecord()
	if record.State != protocol.PeerActive {
		app.printNotice("This peer's recorded state is %s, so it hands off everything and accepts nothing.", record.State)
	}
	printErr := app.printLine("ready: peer %s at %s", record.ID, record.Address)
	return errors.Join(running.Run(command.Context()), printErr)
}

// overrideSettings applies the flags that the command line has.
func (o *peerOptions) overrideSettings(flags *pflag.FlagSet, settings *datadir.Config) {
	flags.Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "listen":
			settings.Listen = o.overrides.Listen
		case "advertise":
			settings.Advertise = o.overrides.Advertise
		case "max-storage":
			settings.MaxStorage = o.overrides.MaxStorage
		case "max-upload":
			settings.MaxUpload = o.overrides.MaxUpload
		case "metrics":
			settings.Metrics = o.overrides.Metrics
		}
	})
}

// createLogger returns a structured log on stderr, as JSON with --json.
func (a *application) createLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if a.isJSON {
		return slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}
