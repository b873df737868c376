package network

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"testing"
	"time"

	"custody/internal/bench/homenet"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestClientReadsFromAHolderBehindItsOwnRouter(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true}, homenet.Population{}, func(c *testcluster.Cluster) {
		peer := c.JoinPeerInHome(homenet.Spec{Router: forwardingRouter})
		harness.WaitForRecord(c, peer, harness.IsDialable)
		harness.FillPeer(t, c, peer, 3, 100_000)
		for _, dropsHairpin := range []bool{false, true} {
			c.UpdateRouter(peer, func(router *homenet.Router) { router.DropsHairpin = dropsHairpin })
			verify := c.NewCommand("verify", "b")
			peer.Host.Home.WrapCommand(verify.Cmd)
			verify.WaitForOutput().ExpectExitCode(0)
		}
	})
}

func TestPeersBehindAnMTUBlackHoleServeAndEvacuate(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true}, homenet.Population{}, func(c *testcluster.Cluster) {
		healthyPeers := c.GetPeers()
		for _, spec := range []homenet.Spec{{}, {Router: forwardingRouter}} {
			peer, held := joinBehindBlackHole(t, c, spec)
			harness.RunOnPeerDirectory(c, peer, "danger", "--wait").ExpectExitCode(0)
			c.ExpectDocuments(held)
			harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, peer, "doctor").Stdout, "MTU")

			harness.RunOnPeerDirectory(c, peer, "danger", "--clear").ExpectExitCode(0)
			harness.FillPeer(t, c, peer, 3, 100_000)
			c.RunCommand("verify", "b").ExpectExitCode(0)
		}
		for _, peer := range healthyPeers {
			if testassert.RequireValue(control.GetReport(t.Context(), peer.DataDirectory, control.Request{})).HasSegmentLimit {
				t.Errorf("peer %d limits its segments on a healthy link", peer.Index)
			}
		}
	})
}

func TestIdleHoldersDetectAnMTUBlackHoleFromFailedReads(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true}, homenet.Population{}, func(c *testcluster.Cluster) {
		for _, spec := range []homenet.Spec{{}, {Router: forwardingRouter}} {
			joinBehindBlackHole(t, c, spec)
			c.WaitUntil("every document can be read", func(context.Context) error {
				if output := c.RunCommand("verify", "b"); output.ExitCode != 0 {
					return errors.New(output.Stderr)
				}
				return nil
			})
		}
	})
}

// joinBehindBlackHole returns a new holder whose router has just begun to drop full-size packets.
func joinBehindBlackHole(t *testing.T, c *testcluster.Cluster, spec homenet.Spec) (peer *testcluster.Peer, held testcluster.Documents) {
	peer = c.JoinPeerInHome(spec)
	harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool {
		return harness.IsDialable(reachability) == spec.ForwardsPort
	})
	_, held = harness.FillPeer(t, c, peer, 3, 100_000)
	c.UpdateRouter(peer, func(router *homenet.Router) { router.MaxPacketSize = 1492 })
	return peer, held
}

func TestSecondAddressIsWithdrawnWhenItFails(t *testing.T) {
	t.Parallel()
	homes := homenet.Population{AdjustHome: func(_ int, spec *homenet.Spec) { spec.HasIPv6, spec.AllowsInboundIPv6 = true, true }}
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homes, func(c *testcluster.Cluster) {
		peers := c.GetPeers()
		for _, peer := range peers {
			harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.SecondAddress != "" })
		}
		c.UpdateRouter(peers[0], func(router *homenet.Router) { router.AllowsInboundIPv6 = false })
		harness.WaitForRecord(c, peers[0], func(reachability protocol.Reachability) bool {
			return reachability.SecondAddress == "" && harness.IsDialable(reachability)
		})
	})
}

func TestPeerThatHasLostIPv4StaysReachable(t *testing.T) {
	t.Parallel()
	homes := homenet.Population{AdjustHome: func(index int, spec *homenet.Spec) { spec.HasIPv6, spec.AllowsInboundIPv6 = true, index > 0 }}
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homes, func(c *testcluster.Cluster) {
		peer := c.GetPeers()[0]
		c.WaitUntil("the peer has saved the IPv6 addresses of the others", func(context.Context) error {
			for _, other := range c.GetPeers()[1:] {
				if record, _ := harness.ReadSavedTable(t, peer).Peers.GetPeer(other.ID); record.Reachability.SecondAddress == "" {
					return fmt.Errorf("it lacks that of peer %d", other.Index)
				}
			}
			return nil
		})
		peer.Kill()
		removeIPv4Route(t, peer.Host.Home)
		c.UpdateRouter(peer, func(router *homenet.Router) { router.AllowsInboundIPv6 = true })
		peer.Arguments = []string{"--advertise", ""}
		c.StartPeer(peer)
		harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.SecondAddress != "" })
		harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, peer, "doctor").Stdout, "only over IPv6")
		c.UpdateRouter(peer, func(router *homenet.Router) { router.AllowsInboundIPv6 = false })
		harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.SecondAddress == "" })
		harness.WaitForRecord(c, peer, hasAllRelays)
		harness.ExpectOutputText(t, harness.RunOnPeerDirectory(c, peer, "doctor").Stdout, "only over IPv6")
	})
}

func removeIPv4Route(t *testing.T, home *homenet.Home) {
	command := exec.CommandContext(t.Context(), "ip", "-4", "route", "delete", "default")
	home.WrapCommand(command)
	testassert.RequireNoError(t, command.Run())
}

// runInDualStackHomes runs test once each bootstrap member is dialable over both IP families. The client home has only IPv4.
func runInDualStackHomes(t *testing.T, options testcluster.Options, roundTrip time.Duration, test func(*testcluster.Cluster)) {
	homes := homenet.Population{RoundTrip: roundTrip, AdjustHome: func(_ int, spec *homenet.Spec) { spec.HasIPv6, spec.AllowsInboundIPv6 = true, true }}
	testcluster.RunInHomes(t, options, homes, func(c *testcluster.Cluster) {
		for _, peer := range c.GetPeers() {
			harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.SecondAddress != "" })
		}
		test(c)
	})
}

// joinInDualStackHome returns a stopped peer whose router forwards no IPv4 port.
func joinInDualStackHome(t *testing.T, c *testcluster.Cluster, allowsInboundIPv6 bool) *testcluster.Peer {
	peer := harness.JoinWithInvitation(t, c, harness.InviteProfile(t, c, "peer"))
	testassert.RequireNoError(t, peer.MoveTo(testassert.RequireValue(c.AllocateHome(homenet.Spec{HasIPv6: true, Router: homenet.Router{AllowsInboundIPv6: allowsInboundIPv6}}))))
	return peer
}

func getIPv6Address(peer *testcluster.Peer) string {
	return netip.AddrPortFrom(peer.Host.Home.IPv6Address, peer.Host.Listen.Port()).String()
}

// startPeerWithIPv6Address returns a new peer that advertises its IPv6 address. It is outbound-only, because it also has IPv4.
func startPeerWithIPv6Address(t *testing.T, c *testcluster.Cluster) *testcluster.Peer {
	peer := joinInDualStackHome(t, c, true)
	peer.Arguments = []string{"--advertise", getIPv6Address(peer)}
	c.StartPeer(peer)
	harness.WaitForRecord(c, peer, hasAllRelays)
	return peer
}

// restartWithoutIPv4 returns once peer is dialable.
func restartWithoutIPv4(t *testing.T, c *testcluster.Cluster, peer *testcluster.Peer) {
	contact := c.GetPeers()[0]
	c.WaitUntil("the peer has saved an IPv6 address", func(context.Context) error {
		if record, _ := harness.ReadSavedTable(t, peer).Peers.GetPeer(contact.ID); record.Reachability.SecondAddress == "" {
			return fmt.Errorf("it lacks that of %s", contact.ID)
		}
		return nil
	})
	peer.Kill()
	removeIPv4Route(t, peer.Host.Home)
	c.StartPeer(peer)
	harness.WaitForRecord(c, peer, harness.IsDialable)
}

func TestOutboundOnlyPeerPrefersRelaysWithIPv4(t *testing.T) {
	t.Parallel()
	// The peers without IPv4 are the nearest.
	runInDualStackHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, Weight: 9}, 40*time.Millisecond, func(c *testcluster.Cluster) {
		expected := c.GetPeers()
		for range 3 {
			restartWithoutIPv4(t, c, startPeerWithIPv6Address(t, c))
		}
		peer := joinInDualStackHome(t, c, false)
		c.StartPeer(peer)
		for _, relay := range harness.WaitForRecord(c, peer, hasAllRelays).Reachability.Relays {
			if !slices.Contains(expected, c.GetPeer(relay)) {
				t.Errorf("the relay %s has no IPv4", relay)
			}
		}
	})
}
