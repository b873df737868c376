package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"custody/internal/access/profile"
	"custody/internal/frontend/gateway"
	"custody/internal/frontend/webserver"
	"custody/internal/operator/admin"
	"custody/internal/operator/localarchive"
	"custody/internal/operator/roster"
)

const (
	devHost        = "127.0.0.1"
	devReadyPeriod = time.Minute
)

const devInstructions = `%d peers are running, with logs in %s. Try, in another terminal:

  export %s
  echo hello | custody put demo/hello.txt -
  custody get demo/hello.txt -
  custody history demo/hello.txt
  custody status --profile %s

S3 gateway  %[5]s (also the reading page; keys and settings: custody s3-config --endpoint %[5]s)
Dashboard   %[6]s

ready: Ctrl-C stops everything`

type devOptions struct {
	spec                             admin.ArchiveSpec
	archiveDirectory                 string
	peerCount, basePort              int
	gatewayAddress, dashboardAddress string
	changesEpoch, changesParity      bool
}

func newDevCommand(app *application) *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a local archive with its S3 gateway and dashboard",
		Long: `Create or reopen a local archive in DIR, and start one process per peer on loopback, the S3 gateway and the
dashboard. The command prints a line that starts with "ready", and Ctrl-C stops everything.

Peer N listens on --base-port + N. A reopened archive keeps its peers, their ports and its groups.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.changesEpoch, options.changesParity = command.Flags().Changed("epoch"), command.Flags().Changed("parity")
			return runDev(command.Context(), app, &options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.archiveDirectory, "dir", "", "`directory` of the archive")
	flags.IntVar(&options.peerCount, "peers", 12, "`number` of peers")
	flags.IntVar(&options.basePort, "base-port", 7100, "`port` of peer 0")
	flags.StringVar(&options.gatewayAddress, "gateway", "", "loopback `host:port` of the S3 gateway (default: --base-port minus 1)")
	flags.StringVar(&options.dashboardAddress, "dashboard", "", "loopback `host:port` of the dashboard (default: --base-port minus 2)")
	addArchiveFlags(command, &options.spec, 10*time.Second, 64)
	requireFlags(command, "dir")
	return markAsService(command)
}

func formatDevAddress(port int) string { return net.JoinHostPort(devHost, strconv.Itoa(port)) }

func runDev(ctx context.Context, app *application, options *devOptions) error {
	if options.basePort < 3 || options.peerCount > 1<<16-options.basePort {
		return newUsageError("--base-port is %d and --peers is %d, expected all ports to be from 3 to 65535", options.basePort, options.peerCount)
	}
	gatewayListener, err := webserver.Listen(webserver.Config{Address: cmp.Or(options.gatewayAddress, formatDevAddress(options.basePort-1))})
	if err != nil {
		return fmt.Errorf("S3 gateway, which --gateway or --base-port can move: %w", err)
	}
	defer gatewayListener.Close()
	dashboardListener, err := webserver.Listen(webserver.Config{Address: cmp.Or(options.dashboardAddress, formatDevAddress(options.basePort-2))})
	if err != nil {
		return fmt.Errorf("dashboard, which --dashboard or --base-port can move: %w", err)
	}
	defer dashboardListener.Close()
	// The printed paths must work in a terminal with another working directory.
	archiveDirectory, err := filepath.Abs(options.archiveDirectory)
	if err != nil {
		return err
	}
	layout := admin.Layout(archiveDirectory)
	if err := checkHostUser(layout); err != nil {
		return err
	}
	indexes, err := options.provideArchive(ctx, layout)
	if err == nil {
		indexes, err = app.omitDepartedPeers(layout, indexes)
	}
	if err != nil {
		return err
	}
	// All peers stop together, so none could hand off anything.
	return app.runLocalPeers(ctx, layout, indexes, []string{"--stop-timeout", "0s"}, func([]*localarchive.Peer) error {
		if err := options.waitUntilUsable(ctx, app, layout); err != nil {
			return err
		}
		connection, err := app.openServerConnection(ctx, layout.GetClientProfilePath())
		if err != nil {
			return err
		}
		defer connection.closeSession()
		adminConnection, err := app.openServerConnection(ctx, layout.GetAdminProfilePath())
		if err != nil {
			return err
		}
		defer adminConnection.closeSession()
		token := rand.Text()
		servers, serverContext := errgroup.WithContext(ctx)
		servers.Go(func() error { return connection.serveGateway(serverContext, gatewayListener, gateway.Config{}) })
		servers.Go(func() error { return adminConnection.serveDashboard(serverContext, dashboardListener, token) })
		servers.Go(func() error {
			return app.printLine(devInstructions, len(indexes), layout.GetLogDirectory(), formatDevEnvironment(layout),
				quoteArgument(layout.GetAdminProfilePath()), gatewayListener.GetURL(), formatDashboardURL(dashboardListener, token))
		})
		return servers.Wait()
	})
}

// formatDevEnvironment returns the shell assignments with which "custody" runs this binary on the archive.
func formatDevEnvironment(layout admin.Layout) string {
	assignments := profileVariable + "=" + quoteArgument(layout.GetClientProfilePath())
	binary, err := os.Executable()
	if installed, _ := exec.LookPath("custody"); err != nil || installed == binary {
		return assignments
	}
	return assignments + " PATH=" + quoteArgument(filepath.Dir(binary)) + `:"$PATH"`
}

// provideArchive creates the archive unless it exists, and returns the indexes of its peers.
func (o *devOptions) provideArchive(ctx context.Context, layout admin.Layout) ([]int, error) {
	if !admin.IsPathUsed(layout.GetAdminProfilePath()) {
		for index := range o.peerCount {
			// One failure domain per peer lets "alert --domain" select a single peer.
			o.spec.BootstrapMembers = append(o.spec.BootstrapMembers, roster.BootstrapMember{Address: formatDevAddress(o.basePort + index), Domain: fmt.Sprintf("peer-%d", index)})
		}
		if _, err := admin.CreateArchive(ctx, layout, o.spec); err != nil {
			return nil, err
		}
	}
	return layout.ListPeerIndexes()
}

// waitUntilUsable waits for the first elections, and applies --epoch to a reopened archive.
func (o *devOptions) waitUntilUsable(ctx context.Context, app *application, layout admin.Layout) error {
	operator, err := profile.Load(layout.GetAdminProfilePath())
	if err != nil {
		return err
	}
	archive, err := openAdmin(ctx, operator, admin.Options{ReplyTimeout: devReadyPeriod})
	if err != nil {
		return err
	}
	defer archive.Close()
	groups, err := archive.ListGroups(ctx)
	if err != nil {
		return err
	}
	for _, group := range groups {
		if !group.HasMajority {
			app.printNotice("warning: group %d has no majority after %s", group.ID, devReadyPeriod)
		}
	}
	var changes admin.Settings
	if o.changesEpoch && archive.GetSettings().GetEpoch() != o.spec.Epoch {
		changes.Epoch = profile.Duration(o.spec.Epoch)
	}
	if o.changesParity && archive.GetSettings().Parity != o.spec.Parity {
		changes.Parity = o.spec.Parity
	}
	if changes == (admin.Settings{}) {
		return nil
	}
	return archive.SetSettings(ctx, changes)
}
