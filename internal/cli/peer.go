package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/frontend/peerpage"
	"custody/internal/operator/localarchive"
	"custody/internal/peer"
	"custody/internal/peer/allowance"
	"custody/internal/peer/volunteer"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

const (
	// defaultStopTimeout covers 667 MB on an uplink of 10 Mbit/s. TimeoutStopSec in both files custody.service must exceed it.
	defaultStopTimeout   = 10 * time.Minute
	stopProgressInterval = 2 * time.Second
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

On SIGTERM or Ctrl-C the peer hands off documents and witness seats for as long as that makes progress, and for at most
--stop-timeout. A second signal ends it at once. Until it runs again, documents that stay can be read only through parity.
SIGHUP stops it in the same way, with exit code 1.

Outside its active hours, and once its monthly traffic is used up, the peer hands off, prints "paused" and waits.
'custody page' prints the address of the peer's page.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runPeer(command, app, &options) },
	}
	options.directory.addFlag(command)
	flags := command.Flags()
	addSettingFlags(flags, &options.overrides)
	flags.DurationVar(&options.stopTimeout, "stop-timeout", defaultStopTimeout, "longest time to hand off documents before stopping")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "least severe log `level`: debug, info, warn or error; only debug logs the addresses of other machines")
	return markAsService(command)
}

func runPeer(command *cobra.Command, app *application, options *peerOptions) error {
	localarchive.ExitWithLauncher()
	directory, err := options.directory.openDirectory()
	if err != nil {
		return err
	}
	if err := checkPeerUser(directory.Path); err != nil {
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
	secondSignal, stopWatching := watchSecondSignal()
	defer stopWatching()
	hangups := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(hangups, syscall.SIGHUP)
		defer signal.Stop(hangups)
	}
	logger := app.createLogger(options.logLevel)
	var pagePort uint16
	if !settings.DisablePage {
		var stopPage func()
		pagePort, stopPage = peerpage.Start(volunteer.Describer{Directory: directory, FormatCommand: options.directory.formatCommand}, logger)
		defer stopPage()
	}
	err = peer.Serve(command.Context(), peer.Config{
		Directory: directory, Settings: settings, StopTimeout: options.stopTimeout, Logger: logger, PagePort: pagePort,
		AbortStop: secondSignal, OnStopProgress: app.newStopPrinter(logger), OnStart: app.printPeerStart,
		OnPause: func(pause allowance.Pause) { _ = app.printLine("%s", pause) }, // The output of a service never fails.
	})
	if err == nil && len(hangups) > 0 {
		// A hangup is no stop request, so the exit code makes a service manager start the peer again.
		return newExitError(exitFailure, errorInterrupted, "the peer has stopped after SIGHUP: start it again")
	}
	return err
}

func (a *application) printPeerStart(record protocol.PeerRecord) {
	if record.State != protocol.PeerActive {
		a.printNotice("This peer's recorded state is %s, so it hands off everything and accepts nothing.", record.State)
	}
	_ = a.printLine("ready: peer %s at %s", record.ID, record.Address) // The output of a service never fails.
}

// checkPeerUser keeps root from running the peer of another user. That user could not open the files that it creates, and
// would later compare the disk with volatile watermarks that lack its writes.
func checkPeerUser(dataDirectory string) error {
	directory := datadir.Directory{Path: dataDirectory}
	if userID, isFound := fsutil.FindUnprivilegedOwner(directory.GetIdentityPath()); isFound {
		return fmt.Errorf("%s belongs to user %d, so root must not run its peer: repeat the command with sudo -u '#%[2]d'. "+
			"If only root will run it from now on, change its owner with 'chown -R root'", dataDirectory, userID)
	}
	return nil
}

// watchSecondSignal returns a channel that the second SIGINT or SIGTERM closes. The third has its default effect.
func watchSecondSignal() (received <-chan struct{}, stopWatching func()) {
	const signalCount = 2
	signals := make(chan os.Signal, signalCount)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		defer signal.Stop(signals)
		for range signalCount {
			select {
			case <-signals:
			case <-ctx.Done():
			}
		}
	}()
	return ctx.Done(), cancel
}

// newStopPrinter returns a peer.Config.OnStopProgress that prints sentences, or log records with --json.
func (a *application) newStopPrinter(logger *slog.Logger) func(peer.StopProgress) {
	var printedAt time.Time
	return func(progress peer.StopProgress) {
		if !progress.IsFinal && (progress.CopyCount+progress.ParityCount == 0 || time.Since(printedAt) < stopProgressInterval) {
			return
		}
		printedAt = time.Now()
		count, size := progress.CopyCount, units.Size(progress.ByteCount)
		switch {
		case a.isJSON && progress.IsFinal && count > 0:
			logger.Warn("documents stay on this disk", "copy_count", count, "byte_count", progress.ByteCount)
		case a.isJSON:
			logger.Info("handing off before the stop", "copy_count", count, "byte_count", progress.ByteCount)
		case !progress.IsFinal && count == 0:
			a.printNotice("Every document has left. Handing off parity: %d objects left. Press Ctrl-C again to stop at once.", progress.ParityCount)
		case !progress.IsFinal:
			a.printNotice("Handing off: %d documents (%s) left. Press Ctrl-C again to stop at once.", count, size)
		case count > 0:
			a.printNotice("warning: %d documents (%s) stay on this disk. Unless parity protects them, nobody can read them until this peer runs again.", count, size)
		default:
			a.printNotice("Stopped. No document stays on this disk.")
		}
	}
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
		case "max-monthly-traffic":
			settings.MaxMonthlyTraffic = o.overrides.MaxMonthlyTraffic
		case "active-hours":
			settings.ActiveHours = o.overrides.ActiveHours
		case "stable-contact":
			settings.IsStableContact = o.overrides.IsStableContact
		case "metrics":
			settings.Metrics = o.overrides.Metrics
		}
	})
}
