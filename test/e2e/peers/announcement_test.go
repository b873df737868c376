package peers

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"custody/internal/access/profile"
	"custody/internal/bench/homenet"
	"custody/internal/core/directory"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// countPeersWithState returns how many of the other peers have state in their record of peer.
func countPeersWithState(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer, state protocol.PeerState) (count int) {
	for _, other := range cluster.GetPeers() {
		if other != peer {
			testassert.RequireNoError(t, cluster.Admin.GetSession().Synchronize(t.Context(), other.ID))
			cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
				if record, _ := table.Peers.GetPeer(peer.ID); record.State == state {
					count++
				}
			})
		}
	}
	return count
}

func TestLeaveWaitsUntilOtherPeersConfirmIt(t *testing.T) {
	t.Parallel()
	cluster, peer := harness.StartWithEmptyPeer(t)
	cluster.CutOff(peer)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "leave", "--timeout", "8s").ExpectExitCode(4).Stderr, "have not confirmed")
	cluster.RestartPeer(peer)
	cluster.Heal()
	harness.RunOnPeerDirectory(cluster, peer, "leave").ExpectExitCode(0)
	if countPeersWithState(t, cluster, peer, protocol.PeerLeft) == 0 {
		t.Error("no other peer knows that the peer has left")
	}
}

func TestLeaveReportsADepartureThatNoPeerConfirmed(t *testing.T) {
	t.Parallel()
	cluster, peer := harness.StartWithEmptyPeer(t)
	// These are the files of a peer that is killed just after it has recorded the state "left".
	peer.Kill()
	locked := testassert.RequireValue(testassert.RequireValue(datadir.Open(peer.DataDirectory)).Lock())
	testassert.RequireNoError(t, errors.Join(locked.BeginDeparture(), locked.WriteState(protocol.PeerLeft), locked.Close()))
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "leave").ExpectExitCode(4).Stderr, "revoke --force "+peer.ID.String())
}

func TestDangerReportOutlivesItsPeer(t *testing.T) {
	t.Parallel()
	cluster, peer := harness.StartWithEmptyPeer(t)
	cluster.CutOff(peer)
	const warning = "may not see this report"
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0).Stderr, warning)
	cluster.Heal()
	cluster.WaitUntil("danger prints no warning", func(context.Context) error {
		harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)
		if output := harness.RunOnPeerDirectory(cluster, peer, "danger").ExpectExitCode(0); output.Stderr != "" {
			return errors.New(output.Stderr)
		}
		peer.Kill()
		return nil
	})
	if countPeersWithState(t, cluster, peer, protocol.PeerDanger) == 0 {
		t.Error("no other peer knows of the danger")
	}
}

func TestClearedDangerDoesNotReturnADrainedOrRevokedPeerToService(t *testing.T) {
	t.Parallel()
	cluster, peer := harness.StartWithEmptyPeer(t)
	waitForClearMessage := func(expected string) {
		cluster.WaitUntil("danger --clear prints "+expected, func(context.Context) error {
			if output := harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0); !strings.Contains(output.Stdout, expected) {
				return errors.New(output.Stdout)
			}
			return nil
		})
	}
	key := testassert.RequireValue(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())).GetOrderSigningKey())
	order := directory.SignOrder(key, protocol.Order{Serial: 1, Kind: protocol.OrderDrain, Peers: []protocol.PeerID{peer.ID}})
	testassert.RequireValue(session.Call[*protocol.Done](t.Context(), cluster.Admin.GetSession(), peer.ID, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{order}}))
	waitForClearMessage("is retiring this peer")
	peer.Kill()
	waitForClearMessage("is retiring this peer")
	cluster.StartPeer(peer)
	cluster.RunCommand("revoke", peer.ID.String(), "--force").ExpectExitCode(0)
	waitForClearMessage("is revoked")
}

func TestInvitationOfAPeerThatLeftIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, Weight: 6})
	invitation := harness.InviteProfile(t, cluster, "peer")
	first, second := harness.JoinWithInvitation(t, cluster, invitation), harness.JoinWithInvitation(t, cluster, invitation)
	cluster.StartPeer(first)
	harness.RunOnPeerDirectory(cluster, first, "leave").ExpectExitCode(0)
	for _, peer := range slices.Repeat(cluster.GetPeers()[:5], 2) {
		testassert.RequireNoError(t, cluster.Admin.GetSession().Synchronize(t.Context(), peer.ID))
	}
	expectRefusedStart(t, cluster, second.DataDirectory, "has left the archive")
}

func TestCopiedDataDirectoryDoesNotStartBesideItsOriginal(t *testing.T) {
	t.Parallel()
	cluster, peer := harness.StartWithEmptyPeer(t)
	// The copy listens elsewhere, and announces the address of the original.
	copied := testassert.RequireValue(datadir.Open(cluster.CopyDataDirectory(peer)))
	config := testassert.RequireValue(copied.ReadConfig())
	config.Listen = testassert.RequireValue(cluster.AllocateHost()).Listen.String()
	testassert.RequireNoError(t, copied.WriteConfig(config))
	if output := expectRefusedStart(t, cluster, copied.Path, duplicateCause); output.Stdout != "" {
		t.Errorf("the copy printed %q, expected it not to become ready", output.Stdout)
	}
}

func TestDuplicatesThatCannotReachEachOtherMeetAtARelay(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, Weight: 7}
	testcluster.RunInHomes(t, options, homenet.Population{}, func(cluster *testcluster.Cluster) {
		invitation := harness.InviteProfile(t, cluster, "peer")
		first, second := harness.JoinWithInvitation(t, cluster, invitation), harness.JoinWithInvitation(t, cluster, invitation)
		cluster.CutLink(first, second)
		cluster.StartPeer(first)
		harness.WaitForRecord(cluster, first, harness.IsDialable)
		// While it is dialable, the first peer has no relay through which the second could call it.
		harness.WaitForListedPeer(cluster, first, "the peer is dialable", func(row admin.Peer) bool { return row.IsDialable })
		first.Kill()
		cluster.StartPeer(second)
		harness.WaitForRecord(cluster, second, harness.IsDialable)
		cluster.StartPeer(first)
		cluster.WaitUntil("one process stops", func(context.Context) error {
			if first.IsRunning() && second.IsRunning() {
				return errors.New("both are running")
			}
			return nil
		})
		logs := append(testassert.RequireValue(os.ReadFile(first.LogPath)), testassert.RequireValue(os.ReadFile(second.LogPath))...)
		harness.ExpectOutputText(t, string(logs), duplicateCause)
		if !first.IsRunning() && !second.IsRunning() {
			t.Error("both processes have stopped")
		}
	})
}

func TestHostAndDevSkipAPeerThatHasLeft(t *testing.T) {
	t.Parallel()
	testcluster.ReservePeers(t, 6)
	firstPort, layout := harness.ReservePortBlock(t), admin.Layout(filepath.Join(t.TempDir(), "archive"))
	dev := []string{"dev", "--dir", string(layout), "--peers", "6", "--witnesses", "3", "--groups", "1", "--base-port", strconv.Itoa(firstPort + 2)}
	interrupt := harness.StartLauncherCommand(t, dev...)
	harness.RunPlainCommand(t, 0, "leave", "--data-dir", layout.GetPeerDirectory(3))
	interrupt()
	harness.StartLauncherCommand(t, dev...)()
	harness.StartLauncherCommand(t, "host", "--dir", string(layout), "--", "--stop-timeout", "0s")()
}

func TestDefaultDomainFollowsThePublicAddress(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(cluster *testcluster.Cluster) {
		peer := harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer"))
		testassert.RequireNoError(t, peer.MoveTo(testassert.RequireValue(cluster.AllocateHome(homenet.Spec{}))))
		cluster.StartPeer(peer)
		expected := peer.Host.Home.PublicAddress.String()
		harness.WaitForListedPeer(cluster, peer, "the domain is "+expected, func(row admin.Peer) bool { return row.Domain == expected })
	})
}

// waitForRepeatedDeparture waits until a peer has exited with the recorded state "left".
func waitForRepeatedDeparture(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer) {
	t.Helper()
	cluster.WaitUntil("the peer exits", func(context.Context) error {
		if peer.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	expectRefusedStart(t, cluster, peer.DataDirectory, "has left the archive: delete")
	harness.WaitForListedPeer(cluster, peer, "the peer has left", func(row admin.Peer) bool { return row.State == admin.StateLeft })
}

func TestRestoredBackupOfADepartedPeerLeavesAgain(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 5)
	peer := cluster.GetHolder("papers/0")
	peer.Kill()
	backupPaths := []string{cluster.CopyDataDirectory(peer), cluster.CopyDataDirectory(peer)}
	cluster.StartPeer(peer)
	harness.RunOnPeerDirectory(cluster, peer, "leave").ExpectExitCode(0)
	for _, backupPath := range backupPaths {
		peer.Kill()
		cluster.RestoreDataDirectory(peer, backupPath)
		cluster.StartPeer(peer)
		waitForRepeatedDeparture(t, cluster, peer)
		if count := len(harness.ListPeerCopies(t, peer)); count > 0 {
			t.Errorf("the restored disk has %d copies, expected none", count)
		}
	}
	cluster.ExpectDocuments(documents)
}

func TestInvitationOfADepartedPeerLeavesAgainAfterAnOfflineStart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, Weight: 6})
	others, invitation := cluster.GetPeers(), harness.InviteProfile(t, cluster, "peer")
	first, second := harness.JoinWithInvitation(t, cluster, invitation), harness.JoinWithInvitation(t, cluster, invitation)
	cluster.StartPeer(first)
	harness.RunOnPeerDirectory(cluster, first, "leave").ExpectExitCode(0)
	cluster.PausePeers(others...)
	cluster.StartPeer(second)
	for _, other := range others {
		cluster.ResumePeer(other)
	}
	waitForRepeatedDeparture(t, cluster, second)
}

func TestLeaveRemovesTheDomainsThatAlertsName(t *testing.T) {
	t.Parallel()
	const domain = "198.51.100.7"
	cluster, peer := harness.StartWithEmptyPeer(t)
	key := testassert.RequireValue(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())).GetOrderSigningKey())
	order := directory.SignOrder(key, protocol.Order{Serial: 1, Kind: protocol.OrderAlert, Domain: domain})
	testassert.RequireValue(session.Call[*protocol.Done](t.Context(), cluster.Admin.GetSession(), peer.ID, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{order}}))
	harness.RunOnPeerDirectory(cluster, peer, "leave").ExpectExitCode(0)
	for _, path := range testassert.RequireValue(filepath.Glob(filepath.Join(peer.DataDirectory, "*"))) {
		if contents, _ := os.ReadFile(path); strings.Contains(string(contents), domain) { // A subdirectory has no orders.
			t.Errorf("%s has the domain %s", path, domain)
		}
	}
}

func TestKnownIssuePeersDialAnyAnnouncedAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, Weight: 6})
	// An idle archive need not dial a new peer. The only other peer that is no witness stops, so the holder must hand off to the new one.
	harness.StoreGeneratedDocuments(cluster, 1)
	cluster.StopPeer(harness.ListNonWitnesses(cluster)[0])
	peer := testassert.RequireValue(cluster.InvitePeer())
	listener := testassert.RequireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	opened := testassert.RequireValue(datadir.Open(peer.DataDirectory))
	config := testassert.RequireValue(opened.ReadConfig())
	config.Advertise = listener.Addr().String()
	testassert.RequireNoError(t, opened.WriteConfig(config))
	cluster.StartPeer(peer)
	testassert.RequireNoError(t, listener.SetDeadline(time.Now().Add(testcluster.Timeout)))
	var violation error
	if connection, err := listener.Accept(); err == nil {
		violation = errors.Join(errors.New("a peer has connected to the port of another program"), connection.Close())
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestJoinerIsUnreachableUntilItKnowsItsDefaultDomain(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(cluster *testcluster.Cluster) {
		peer := harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer"))
		testassert.RequireNoError(t, peer.MoveTo(testassert.RequireValue(cluster.AllocateHome(homenet.Spec{}))))
		cluster.StartPeer(peer)
		harness.WaitForListedPeer(cluster, peer, "the peer answers", func(row admin.Peer) bool {
			if expected := peer.Host.Home.PublicAddress.String(); row.IsAccepting && row.Domain != expected {
				t.Errorf("the peer accepts documents in the domain %s, expected %s", row.Domain, expected)
			}
			return row.IsAccepting
		})
	})
}

// A host name that does not resolve keeps every check inconclusive, as does a NAT with a pool of public addresses.
func TestPeerWithInconclusiveChecksAttachesToRelays(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(cluster *testcluster.Cluster) {
		peer := harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer"))
		testassert.RequireNoError(t, peer.MoveTo(testassert.RequireValue(cluster.AllocateHome(homenet.Spec{Router: homenet.Router{BlocksDialling: true}}))))
		const address = "peer.invalid:7100"
		peer.Arguments = []string{"--advertise", address}
		cluster.StartPeer(peer)
		cluster.WaitUntil("the peer has saved its address", func(context.Context) error {
			if record, _ := harness.ReadSavedTable(t, peer).Peers.GetPeer(peer.ID); record.Address != address {
				return errors.New("it has not")
			}
			return nil
		})
		peer.Kill()
		testassert.RequireNoError(t, peer.Host.Home.UpdateRouter(func(router *homenet.Router) { router.BlocksDialling = false }))
		peer.Arguments = []string{"--advertise", ""}
		cluster.StartPeer(peer)
		harness.WaitForListedPeer(cluster, peer, "the peer answers", func(row admin.Peer) bool { return row.IsReachable && row.Domain == "peer.invalid" })
	})
}

// The peer has the record of one behind a NAT with a pool of addresses: it is outbound-only, and its domain is a private address.
func TestAlertOnAnAddressNamesAHolderWhosePublicAddressIsUnknown(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, Weight: 7}, homenet.Population{}, func(cluster *testcluster.Cluster) {
		const publicDomain, privateDomain = "198.51.100.7", "192.168.1.10"
		var peer *testcluster.Peer
		for _, domain := range []string{publicDomain, privateDomain} {
			peer = harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer", "--domain", domain))
			testassert.RequireNoError(t, peer.MoveTo(testassert.RequireValue(cluster.AllocateHome(homenet.Spec{}))))
			cluster.StartPeer(peer)
			harness.WaitForListedPeer(cluster, peer, "the peer accepts", func(row admin.Peer) bool { return row.IsAccepting })
		}
		harness.FillPeer(t, cluster, peer, 1, 100)
		harness.ExpectOutputText(t, cluster.RunCommand("alert", "--domain", publicDomain, "--wait").ExpectExitCode(4).Stderr, peer.ID.String(), "public address")
		cluster.RunCommand("alert", "--domain", privateDomain, "--wait").ExpectExitCode(0)
		cluster.RunCommand("alert", "--domain", publicDomain, "--wait").ExpectExitCode(0)
	})
}

func TestAlertOnAnAddressNamesAHolderAtAnAdjacentAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, Weight: 7})
	const alertedDomain, adjacentDomain = "192.0.2.1", "192.0.2.2"
	var peer *testcluster.Peer
	for _, domain := range []string{alertedDomain, adjacentDomain} {
		peer = harness.JoinWithInvitation(t, cluster, harness.InviteProfile(t, cluster, "peer", "--domain", domain))
		cluster.StartPeer(peer)
		harness.WaitForListedPeer(cluster, peer, "the peer accepts", func(row admin.Peer) bool { return row.IsAccepting })
	}
	harness.FillPeer(t, cluster, peer, 1, 100)
	harness.ExpectOutputText(t, cluster.RunCommand("alert", "--domain", alertedDomain, "--wait").ExpectExitCode(4).Stderr, peer.ID.String(), "adjacent")
	cluster.RunCommand("alert", "--domain", adjacentDomain, "--wait").ExpectExitCode(0)
	cluster.RunCommand("alert", "--domain", alertedDomain, "--wait").ExpectExitCode(0)
}
