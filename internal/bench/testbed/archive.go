// Package testbed runs an archive of real peer processes on this machine and
// injects faults into it. Benchmarks and tests share it.
//
// Each peer has its own address in 127.0.0.0/8, which Linux and Windows provide without configuration.
package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"custody/internal/access/profile"
	"custody/internal/base/concurrency"
	"custody/internal/bench/faultproxy"
	"custody/internal/bench/homenet"
	"custody/internal/operator/admin"
	"custody/internal/operator/localarchive"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
)

// pollInterval is the pause between the checks of WaitUntil, and so the resolution of times measured with it.
const pollInterval = 50 * time.Millisecond

// Config describes a new archive. A zero GroupCount, WitnessCount or Epoch selects the default of "custody init".
type Config struct {
	Binary       string // Path of the custody executable.
	Directory    string // Must be absent or empty.
	PeerCount    int
	GroupCount   int
	WitnessCount int
	Epoch        time.Duration
	Parity       admin.Parity // Empty selects admin.ParityOff.
	// UsesProxy routes all connections through this process, which CutOff, Partition and LimitUplink require.
	UsesProxy bool
	// UsesPacketFilter makes CutOff and Partition drop packets instead, which costs no file descriptor and no relaying. It excludes the proxy.
	// It is off by default, because it needs nft and PacketFilterCommand. Turn it on to split many peers. See journal/fault-harness.md.
	UsesPacketFilter bool
	// Homes, if not nil, puts each peer behind its own router, and makes CutOff, Partition and LimitUplink act on packets.
	// It excludes the proxy and the packet filter, and needs homenet.EnterPrivateNamespace.
	Homes       *homenet.Population
	Environment []string // KEY=VALUE pairs for every peer.
	// CreateArchive, if not nil, replaces admin.CreateArchive.
	CreateArchive func(context.Context, admin.Layout, admin.ArchiveSpec) ([]protocol.PeerID, error)
}

// Archive is a local archive. It is safe for concurrent use once Start has returned.
type Archive struct {
	admin.Layout
	// Admin is open from Start until Close.
	Admin *admin.Admin
	// Homes is nil without Config.Homes. Its links apply only after SetShaping.
	Homes *homenet.Network

	config    Config
	operator  *profile.Profile
	addresses addressPlan
	launcher  *localarchive.Launcher
	network   *faultproxy.Network // Nil without Config.UsesProxy.
	filter    *packetFilter       // Nil without Config.UsesPacketFilter.

	mutex     sync.Mutex
	peers     []*Peer
	hostCount int

	absentListeners []net.Listener
}

// Create writes the files of an archive and starts no peer. The caller must call Close.
func Create(ctx context.Context, config Config) (*Archive, error) {
	addresses, err := reservePort()
	if err != nil {
		return nil, err
	}
	// The volatile watermarks are removed with the archive.
	environment := append([]string{datadir.RuntimeDirectoryVariable + "=" + getRuntimeDirectory(config.Directory)}, config.Environment...)
	archive := &Archive{
		Layout: admin.Layout(config.Directory), addresses: addresses, config: config,
		launcher: localarchive.NewLauncher(localarchive.Config{Binary: config.Binary, Environment: environment}),
	}
	switch {
	case config.Homes != nil:
		archive.Homes, err = homenet.New(config.Homes.GetClientSpec(), addresses.port)
	case config.UsesPacketFilter && config.UsesProxy:
		err = errors.New("the packet filter cannot be combined with a link limit, which needs the proxy or the home network")
	case config.UsesProxy:
		archive.network = faultproxy.New()
	case config.UsesPacketFilter:
		archive.filter, err = newPacketFilter(addresses.port)
	}
	if err == nil {
		err = archive.createBootstrapMembers(ctx, config)
	}
	for err == nil && len(archive.peers) < config.PeerCount {
		_, err = archive.InvitePeer()
	}
	if err != nil {
		return nil, errors.Join(err, archive.Close())
	}
	return archive, nil
}

func (a *Archive) createBootstrapMembers(ctx context.Context, config Config) (err error) {
	spec := admin.ArchiveSpec{Epoch: config.Epoch, GroupCount: config.GroupCount, WitnessCount: config.WitnessCount, Parity: cmp.Or(config.Parity, admin.ParityOff)}
	var hosts []Host
	for range config.countBootstrapMembers() {
		host, err := a.AllocateHost()
		if err != nil {
			return err
		}
		hosts = append(hosts, host)
		spec.BootstrapMembers = append(spec.BootstrapMembers, roster.BootstrapMember{Address: host.Advertise.String(), Domain: host.Listen.Addr().String()})
	}
	createArchive := admin.CreateArchive
	if config.CreateArchive != nil {
		createArchive = config.CreateArchive
	}
	ids, err := createArchive(ctx, a.Layout, spec)
	if err != nil {
		return err
	}
	for index, id := range ids {
		if _, err := a.AddPeer(id, a.GetPeerDirectory(index), hosts[index]); err != nil {
			return err
		}
	}
	a.operator, err = profile.Load(a.GetAdminProfilePath())
	return err
}

// Start starts every peer that is not running, and waits until every group answers.
func (a *Archive) Start(ctx context.Context) (err error) {
	if err := a.launcher.StartAll(ctx); err != nil {
		return err
	}
	if a.Admin == nil {
		if a.Admin, err = admin.Open(ctx, a.operator, admin.Options{CacheDirectory: a.GetCacheDirectory()}); err != nil {
			return err
		}
		if err := a.waitForTrustedReplicas(ctx); err != nil {
			return err
		}
	}
	if err := a.waitForListedPeers(ctx, a.GetPeers()[a.config.countBootstrapMembers():a.config.PeerCount]); err != nil {
		return err
	}
	return WaitUntil(ctx, func() error {
		groups, err := a.Admin.ListGroups(ctx)
		if index := slices.IndexFunc(groups, func(group admin.Group) bool { return !group.HasMajority }); index >= 0 && err == nil {
			return fmt.Errorf("group %d has no majority", index)
		}
		return err
	})
}

// waitForTrustedReplicas waits for the end of the bootstrap members' first restart checks.
// A group answers once a majority has passed, but survives no fault until the others have too.
func (a *Archive) waitForTrustedReplicas(ctx context.Context) error {
	for _, peer := range a.GetPeers()[:a.config.countBootstrapMembers()] {
		err := WaitUntil(ctx, func() error {
			status, err := a.Admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{})
			if err == nil && status.Witness.UntrustedCount > 0 {
				return fmt.Errorf("peer %s has %d untrusted replicas", peer.ID, status.Witness.UntrustedCount)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Close kills every peer and releases the addresses. It leaves the files.
func (a *Archive) Close() error {
	if a.Admin != nil {
		a.Admin.Close()
	}
	a.launcher.KillAll()
	for _, listener := range a.absentListeners {
		listener.Close()
	}
	if a.network != nil {
		a.network.Close()
	}
	if a.Homes != nil {
		a.Homes.Close()
	}
	if a.filter != nil {
		a.Heal()
	}
	return errors.Join(a.CheckNetwork(), a.addresses.reservation.Close())
}

// GetBinary returns the path of the executable that the peers run.
func (a *Archive) GetBinary() string { return a.config.Binary }

// GetCacheDirectory returns a directory for the caches of sessions, which is removed with the archive.
func (a *Archive) GetCacheDirectory() string { return filepath.Join(string(a.Layout), "cache") }

func getRuntimeDirectory(archiveDirectory string) string {
	return filepath.Join(archiveDirectory, "run")
}

// SimulateReboot kills a peer and erases its volatile watermarks.
func (a *Archive) SimulateReboot(peer *Peer) error {
	peer.Kill()
	paths, err := filepath.Glob(filepath.Join(getRuntimeDirectory(string(a.Layout)), peer.ID.String()+"*"))
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// GetPeers returns the bootstrap members in order, and then the peers that joined.
func (a *Archive) GetPeers() []*Peer {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.peers)
}

// FindPeer returns nil if no peer has the ID.
func (a *Archive) FindPeer(id protocol.PeerID) *Peer {
	for _, peer := range a.GetPeers() {
		if peer.ID == id {
			return peer
		}
	}
	return nil
}

// Host is the pair of addresses of one simulated machine. They are equal without a proxy or a router.
type Host struct {
	Listen, Advertise netip.AddrPort
	Home              *homenet.Home // Nil without Config.Homes.
}

// AllocateHost returns addresses that no peer has used.
func (a *Archive) AllocateHost() (Host, error) {
	a.mutex.Lock()
	index := a.hostCount
	a.hostCount++
	a.mutex.Unlock()
	if index >= maxHostCount {
		return Host{}, fmt.Errorf("a local archive has at most %d peers", maxHostCount)
	}
	if a.Homes != nil {
		return a.allocateHome(index)
	}
	listen := a.addresses.getAddress(peerSubnet, index)
	if a.network == nil {
		return Host{Listen: listen, Advertise: listen}, nil
	}
	advertise, err := a.network.Forward(a.addresses.getAddress(proxySubnet, index), listen)
	return Host{Listen: listen, Advertise: advertise}, err
}

// InvitePeer creates the data directory of a new peer on a new host, and does not start it.
func (a *Archive) InvitePeer() (*Peer, error) {
	host, err := a.AllocateHost()
	if err != nil {
		return nil, err
	}
	return a.InvitePeerAt(host)
}

// InvitePeerAt is InvitePeer for a host that no peer has used.
func (a *Archive) InvitePeerAt(host Host) (*Peer, error) {
	issuer, err := admin.LoadIssuer(a.operator, a.GetAuthorityPath())
	if err != nil {
		return nil, err
	}
	dataDirectory := filepath.Join(filepath.Dir(a.GetPeerDirectory(0)), host.Listen.Addr().String())
	invitationPath := dataDirectory + ".invitation"
	id, err := issuer.InvitePeer(invitationPath, host.Listen.Addr().String())
	if err != nil {
		return nil, err
	}
	defer os.Remove(invitationPath)
	invitation, _, err := datadir.ReadInvitation(invitationPath)
	if err != nil {
		return nil, err
	}
	if _, err := datadir.Create(dataDirectory, datadir.Spec{Invitation: invitation, Config: datadir.Config{Listen: host.Listen.String()}}); err != nil {
		return nil, err
	}
	return a.AddPeer(id, dataDirectory, host)
}

// AddPeer takes control of an existing data directory, such as one from "custody join", and does not start it.
func (a *Archive) AddPeer(id protocol.PeerID, dataDirectory string, host Host) (*Peer, error) {
	a.mutex.Lock()
	index := len(a.peers)
	process := a.launcher.AddPeer(localarchive.PeerSpec{DataDirectory: dataDirectory, LogPath: a.GetPeerLogPath(index)})
	peer := &Peer{Peer: process, ID: id, Index: index}
	a.peers = append(a.peers, peer)
	a.mutex.Unlock()
	return peer, peer.MoveTo(host)
}

// SetRotation pauses or resumes rotation.
func (a *Archive) SetRotation(ctx context.Context, rotation admin.Rotation) error {
	return a.ChangeSettings(ctx, admin.Settings{Rotation: rotation})
}

// ChangeSettings changes the settings that are not zero in changes.
func (a *Archive) ChangeSettings(ctx context.Context, changes admin.Settings) error {
	if err := a.Admin.RefreshDirectory(ctx); err != nil {
		return err
	}
	changes.Epoch = cmp.Or(changes.Epoch, a.Admin.GetSettings().Epoch)
	err := a.Admin.SetSettings(ctx, changes)
	if errors.Is(err, admin.ErrUnchecked) {
		return nil // No second administrator can replace the provisional order.
	}
	return err
}

// WaitUntil repeats check until it returns nil. If ctx ends first, the error includes the last one that check returned in time.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := concurrency.SleepFor(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}
