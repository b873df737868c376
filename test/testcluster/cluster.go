package testcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/internal/bench/testbed"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/testassert"
)

// Timeout bounds every wait and command. It exceeds each timeout of the protocol, and detects only a hang.
const Timeout = 2 * time.Minute

const (
	logTailSize      = 3000
	defaultPeerCount = 8
)

// Peer is one peer of a Cluster.
type Peer = testbed.Peer

// Options describes an archive. The zero value selects the defaults.
type Options struct {
	PeerCount    int           // The default is 8.
	GroupCount   int           // The default is 4.
	WitnessCount int           // The default is 3.
	Epoch        time.Duration // The default is 2 s.
	// Parity turns the setting of that name on. An archive of InitBinary ignores it, and has parity from its upgrade.
	Parity bool
	// PausesRotation makes Start pause rotation on every peer before it returns.
	PausesRotation bool
	// UsesProxy enables CutOff, CutOffClients, Partition, Heal and LimitUplink.
	UsesProxy bool
	// UsesBreakpoints enables Cluster.Breakpoints, with a binary that differs from the shipped one.
	UsesBreakpoints bool
	// ConfigurePeers runs before the first start. It may append to each Peer.Arguments, such as "--max-storage", "1MB".
	ConfigurePeers func(peers []*Peer)
	// Weight is the number of idle peers whose load equals that of the test. The default is PeerCount.
	Weight int
	// IsReserved is for a test with several archives, which has called ReservePeers for all of them.
	IsReserved bool
	// InitBinary, if not empty, is the executable of another release, whose init command creates the archive.
	InitBinary string

	homes *homenet.Population // Set by RunInHomes.
}

// Cluster is a running archive that ends with its test.
// If the test fails, or a peer has crashed, it logs the end of each peer's log.
type Cluster struct {
	*testbed.Archive
	// Client has the writer's profile and the default options.
	Client      *client.Client
	Breakpoints breakpoint.Controller

	t         testing.TB
	directory string
	clients   []*client.Client
}

// Start creates an archive, starts its peers, and waits until every group answers.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	config := testbed.Config{
		Binary: GetBinary(t), PeerCount: cmp.Or(options.PeerCount, defaultPeerCount), GroupCount: cmp.Or(options.GroupCount, 4),
		WitnessCount: cmp.Or(options.WitnessCount, 3), Epoch: cmp.Or(options.Epoch, 2*time.Second), UsesProxy: options.UsesProxy,
		Homes: options.homes,
	}
	if options.Parity {
		config.Parity = admin.ParityOn
	}
	if !options.IsReserved {
		ReservePeers(t, cmp.Or(options.Weight, config.PeerCount))
	}
	directory, err := os.MkdirTemp("", "custody-test-")
	testassert.RequireNoError(t, err)
	c := &Cluster{t: t, directory: directory}
	t.Cleanup(c.removeDirectory)
	config.Directory = filepath.Join(directory, "archive")
	if options.UsesBreakpoints {
		c.Breakpoints = breakpoint.Controller(directory)
		config.Environment = []string{c.Breakpoints.GetEnvironment()}
		config.Binary, err = buildBreakpointBinary()
		testassert.RequireNoError(t, err)
	}
	if options.InitBinary != "" {
		config.CreateArchive = func(ctx context.Context, layout admin.Layout, spec admin.ArchiveSpec) ([]protocol.PeerID, error) {
			return createArchiveWith(ctx, options.InitBinary, layout, spec)
		}
	}
	c.Archive, err = testbed.Create(t.Context(), config)
	testassert.RequireNoError(t, err)
	t.Cleanup(c.closeArchive)
	t.Cleanup(c.closeClients)
	if options.ConfigurePeers != nil {
		options.ConfigurePeers(c.GetPeers())
	}
	c.StartAllPeers()
	if options.PausesRotation {
		c.orderRotation(admin.RotationPaused)
		c.pushOrdersToAllPeers()
	}
	c.Client = c.OpenClient(c.GetClientProfilePath(), client.Options{})
	return c
}

// pushOrdersToAllPeers waits until every peer has the administrator's orders. Publishing one waits for only three peers.
func (c *Cluster) pushOrdersToAllPeers() {
	c.t.Helper()
	for _, peer := range c.GetPeers() {
		c.WaitUntil(fmt.Sprintf("peer %d has every order", peer.Index), func(ctx context.Context) error {
			return c.Admin.GetSession().Synchronize(ctx, peer.ID)
		})
	}
}

func (c *Cluster) closeArchive() {
	if err := c.Close(); err != nil {
		c.t.Error(err)
	}
	logs := map[*Peer][]byte{}
	for _, peer := range c.GetPeers() {
		logs[peer], _ = os.ReadFile(peer.LogPath) // A peer that never started has no log.
		if crash := testbed.FindCrash(logs[peer]); crash != nil {
			c.t.Errorf("peer %d crashed:\n%s", peer.Index, crash[:min(len(crash), 2*logTailSize)])
		}
	}
	if c.t.Failed() {
		for _, peer := range c.GetPeers() {
			tail := logs[peer][max(0, len(logs[peer])-logTailSize):]
			c.t.Logf("log of peer %d (%s):\n%s", peer.Index, peer.ID, bytes.TrimSpace(tail))
		}
	}
}

func (c *Cluster) removeDirectory() {
	if c.t.Failed() && *keepsDirectories {
		c.t.Logf("kept %s", c.directory)
	} else if err := os.RemoveAll(c.directory); err != nil {
		c.t.Error(err)
	}
}

// runWithTimeout fails the test if operation fails or exceeds Timeout.
func (c *Cluster) runWithTimeout(operation func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	testassert.RequireNoError(c.t, operation(ctx))
}

// OpenClient returns a client with its own connections, which is closed when the test ends.
func (c *Cluster) OpenClient(profilePath string, options client.Options) *client.Client {
	c.t.Helper()
	opened, err := client.Open(c.t.Context(), profilePath, options)
	testassert.RequireNoError(c.t, err)
	c.clients = append(c.clients, opened)
	return opened
}

// closeClients also drops the references to them. Each client has a cache of megabytes,
// and package testing retains a subtest's cleanup functions until its parent has ended.
func (c *Cluster) closeClients() {
	for _, opened := range c.clients {
		opened.Close()
	}
	c.clients, c.Client = nil, nil
}
