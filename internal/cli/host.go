package cli

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/operator/localarchive"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

type hostOptions struct {
	archiveDirectory string
	bundlePath       string
	host             string
	firstIndex       int
	peerCount        int
	isRejoining      bool
	isCreateOnly     bool
}

type hostedPeerRow struct {
	Index         int    `json:"index"`
	ProcessID     int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	LogPath       string `json:"log"`
}

func newHostCommand(app *application) *cobra.Command {
	var options hostOptions
	command := &cobra.Command{
		Use:   "host --dir DIR [--bundle FILE] [--address HOST | --first N --count M] [-- PEER_FLAGS]",
		Short: "Run this machine's share of the bootstrap peers, one process each",
		Long: `Run the peers DIR/peers/N as separate processes, with logs in DIR/logs/N.log. The command lists them, prints
a line that starts with "ready", and runs until it is interrupted. It does not restart a peer that exits.

With --bundle and --create-only it creates the data directories of a new archive. Do that once: after the loss of a disk,
pass --bundle and --rejoin instead. Both read the private keys from founders.keys/HOST beside the bundle: give a machine
only its own file. A bundle of an earlier release holds the key of every bootstrap peer, so keep that one with ca.key.`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(command, arguments)
		},
		RunE: func(command *cobra.Command, peerArguments []string) error {
			return runHost(command.Context(), app, &options, peerArguments)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.archiveDirectory, "dir", "", "`directory` for the data directories and logs")
	flags.StringVar(&options.bundlePath, "bundle", "", "`file` that 'custody init --no-peer-directories' wrote")
	flags.StringVar(&options.host, "address", "", "select the bundle's peers whose address has this `host`")
	flags.IntVar(&options.firstIndex, "first", 0, "select the peers from this `index` on")
	flags.IntVar(&options.peerCount, "count", 0, "select at most this `number` of peers (default: all)")
	flags.BoolVar(&options.isRejoining, "rejoin", false, "create missing data directories without witness replicas, to replace a lost disk")
	flags.BoolVar(&options.isCreateOnly, "create-only", false, "create the data directories before the first start, and start no peer")
	requireFlags(command, "dir")
	command.MarkFlagsMutuallyExclusive("address", "first")
	command.MarkFlagsMutuallyExclusive("address", "count")
	return markAsService(command)
}

func runHost(ctx context.Context, app *application, options *hostOptions, peerArguments []string) error {
	layout := admin.Layout(options.archiveDirectory)
	if err := checkHostUser(layout); err != nil {
		return err
	}
	indexes, err := options.provideDataDirectories(ctx, layout)
	if err != nil {
		return err
	}
	if options.isCreateOnly {
		return app.printResult(map[string][]int{"indexes": indexes}, "%d data directories are in %s", len(indexes), options.archiveDirectory)
	}
	if indexes, err = app.omitDepartedPeers(layout, indexes); err != nil {
		return err
	}
	return app.runLocalPeers(ctx, layout, indexes, peerArguments, func(peers []*localarchive.Peer) error {
		rows := make([]hostedPeerRow, len(peers))
		for position, peer := range peers {
			rows[position] = hostedPeerRow{indexes[position], peer.GetProcessID(), peer.DataDirectory, peer.LogPath}
		}
		if err := printList(app, rows); err != nil {
			return err
		}
		if err := app.printLine("ready: %d peers", len(peers)); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	})
}

// checkHostUser is checkPeerUser for each peer of layout, because they share its other directories.
func checkHostUser(layout admin.Layout) error {
	indexes, _ := layout.ListPeerIndexes() // A new layout has no peers.
	for _, index := range indexes {
		if err := checkPeerUser(layout.GetPeerDirectory(index)); err != nil {
			return err
		}
	}
	return nil
}

// provideDataDirectories returns the indexes of the selected peers.
func (o *hostOptions) provideDataDirectories(ctx context.Context, layout admin.Layout) ([]int, error) {
	if o.bundlePath == "" {
		if o.host != "" || o.isRejoining || o.isCreateOnly {
			return nil, newUsageError("--address, --rejoin and --create-only need --bundle")
		}
		indexes, err := layout.ListPeerIndexes()
		if err != nil {
			return nil, err
		}
		return o.selectIndexes(indexes, o.archiveDirectory)
	}
	bundle, err := admin.ReadBundle(o.bundlePath)
	if err != nil {
		return nil, err
	}
	indexes := bundle.ListIndexes()
	if o.host != "" {
		host, err := roster.ParseHost(o.host)
		if err != nil {
			return nil, newUsageError("--address: %w", err)
		}
		indexes = bundle.ListIndexesOnHost(host)
	}
	if indexes, err = o.selectIndexes(indexes, o.bundlePath); err != nil {
		return nil, err
	}
	mode := admin.CreateNothing
	if o.isRejoining {
		mode = admin.CreateWithoutReplicas
	} else if o.isCreateOnly {
		mode = admin.CreateWithReplicas
	}
	return indexes, bundle.ProvideDataDirectories(ctx, layout, indexes, mode)
}

func (o *hostOptions) selectIndexes(indexes []int, source string) ([]int, error) {
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		return index < o.firstIndex || o.peerCount != 0 && index-o.firstIndex >= o.peerCount
	})
	if len(indexes) == 0 {
		return nil, newUsageError("no peer in %s matches --address %q, --first %d and --count %d", source, o.host, o.firstIndex, o.peerCount)
	}
	return indexes, nil
}

// omitDepartedPeers removes the indexes of the peers that have left the archive, and so cannot start.
func (a *application) omitDepartedPeers(layout admin.Layout, indexes []int) ([]int, error) {
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		directory := datadir.Directory{Path: layout.GetPeerDirectory(index)}
		if state, err := directory.ReadState(); err != nil || state != protocol.PeerLeft {
			return false
		}
		a.printNotice("The peer in %s has left the archive, and is not started.", directory.Path)
		return true
	})
	if len(indexes) == 0 {
		return nil, errors.New("every selected peer has left the archive")
	}
	return indexes, nil
}

// runLocalPeers starts one process for each index, calls serve once all are ready, and stops them when it returns.
func (a *application) runLocalPeers(
	ctx context.Context, layout admin.Layout, indexes []int, peerArguments []string, serve func([]*localarchive.Peer) error,
) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	launcher := localarchive.NewLauncher(localarchive.Config{Binary: binary, Arguments: peerArguments})
	defer launcher.KillAll()
	for _, index := range indexes {
		launcher.AddPeer(localarchive.PeerSpec{DataDirectory: layout.GetPeerDirectory(index), LogPath: layout.GetPeerLogPath(index)})
	}
	if err := launcher.StartAll(ctx); err != nil {
		return err
	}
	watchContext, stopWatching := context.WithCancel(ctx)
	for _, peer := range launcher.GetPeers() {
		go func() {
			if _ = peer.Wait(watchContext); watchContext.Err() == nil {
				a.printNotice("The peer in %s has exited. Its log is %s.", peer.DataDirectory, peer.LogPath)
			}
		}()
	}
	err = serve(launcher.GetPeers())
	stopWatching()
	// Each peer exits within its own --stop-timeout, and a second signal ends this process and with it the peers.
	if stopError := launcher.StopAll(context.WithoutCancel(ctx)); err == nil {
		return stopError
	}
	return err
}
