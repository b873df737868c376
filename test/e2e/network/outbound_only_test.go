package network

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/internal/operator/admin"
	"custody/internal/peer/control"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func hasAllRelays(reachability protocol.Reachability) bool {
	return !slices.Contains(reachability.Relays[:], 0)
}

// evacuateDialableHolders needs an archive with one group.
func evacuateDialableHolders(c *testcluster.Cluster) {
	for _, peer := range c.GetPeers() {
		if peer.Host.Home.GetSpec().ForwardsPort && !slices.Contains(c.GetWitnesses(0), peer) {
			c.RunCommand("danger", "--data-dir", peer.DataDirectory).ExpectExitCode(0)
		}
	}
}

func TestOutboundOnlyPeersRotateServeAndEvacuate(t *testing.T) {
	t.Parallel()
	for name, homes := range map[string]homenet.Population{
		"simultaneous open": {OutboundOnlyShare: 0.5},
		"symmetric NAT":     {OutboundOnlyShare: 0.5, SymmetricShare: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			homes.Profile = homenet.ProfileHome
			testcluster.RunInHomes(t, testcluster.Options{PeerCount: 10, GroupCount: 1}, homes, func(c *testcluster.Cluster) {
				documents := testcluster.GenerateDocuments("nat", 40, 20_000)
				if homes.SymmetricShare == 0 {
					// Without a dialable holder, every handoff needs a simultaneous open.
					evacuateDialableHolders(c)
				}
				for _, peer := range c.GetPeers()[5:] {
					harness.WaitForRecord(c, peer, hasAllRelays)
				}
				c.PutDocuments(documents)
				c.WaitForHandoffs(3, documents.ListNames()...)
				c.ExpectDocuments(documents)
				for _, listed := range testcluster.ParseJSONLines[admin.Peer](c.RunCommand("peers", "--json").ExpectExitCode(0)) {
					expected := c.GetPeer(listed.ID).Host.Home.GetSpec().ForwardsPort
					if listed.IsDialable != expected || !listed.IsReachable || !expected && listed.ReplicaCount > 0 {
						t.Errorf("the peer is listed as %+v, expected it to be reachable, with is_dialable %t", listed, expected)
					}
				}
				evacuating := c.GetPeers()[9]
				c.WaitUntil("the outbound-only peer has received a handoff", func(ctx context.Context) error {
					for name := range documents {
						if record, err := c.Client.Stat(ctx, name); err == nil && record.Holder == evacuating.ID {
							return nil
						}
					}
					return fs.ErrNotExist
				})
				c.RunCommand("danger", "--wait", "--data-dir", evacuating.DataDirectory).ExpectExitCode(0)
				harness.ExpectEmptyDisk(t, evacuating)
				c.WaitForSingleCopies(len(documents))
				c.RunCommand("audit").ExpectExitCode(0)
			})
		})
	}
}

func TestVolunteerBehindNATJoinsWithTwoCommands(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(c *testcluster.Cluster) {
		documents := testcluster.GenerateDocuments("b", 60, 100)
		c.PutDocuments(documents)
		homeDirectory, invitation := t.TempDir(), filepath.Join(t.TempDir(), "invitation.toml")
		c.RunCommand("invite", "--role", "peer", "--out", invitation).ExpectExitCode(0)
		home := testassert.RequireValue(c.Homes.AddHome(homenet.Spec{Router: homenet.Router{NAT: homenet.NATSymmetric}}))
		newCommand := func(arguments ...string) *testcluster.Command {
			command := testcluster.NewCommand(t, arguments...)
			command.Env = append(command.Env, "HOME="+homeDirectory)
			home.WrapCommand(command.Cmd)
			return command
		}
		newCommand("join", "--invite", invitation).WaitForOutput().ExpectExitCode(0)
		peer := newCommand("peer")
		testassert.RequireNoError(t, peer.Start())
		c.WaitUntil("the new peer is healthy and holds documents", func(context.Context) error {
			output := newCommand("doctor", "--json").WaitForOutput()
			if output.ExitCode != 0 || testcluster.ParseJSON[harness.VolunteerReport](output).ObjectCount == 0 || !strings.Contains(output.Stdout, "2 relays") {
				return fmt.Errorf("doctor printed %s", output.Stdout)
			}
			return nil
		})
		c.ExpectDocuments(documents)
		newCommand("leave").WaitForOutput().ExpectExitCode(0)
		peer.WaitForOutput().ExpectExitCode(0)
		c.ExpectDocuments(documents)
	})
}

func TestWitnessWhoseRouterClosesIsReplacedAndStillServes(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 7, PausesRotation: true}, homenet.Population{}, func(c *testcluster.Cluster) {
		peer := c.GetLeader(0)
		c.UpdateRouter(peer, func(router *homenet.Router) { router.ForwardsPort = false })
		harness.WaitForRecord(c, peer, hasAllRelays)
		c.WaitForSurvey("the peer has no replica", func(survey *admin.Survey) bool {
			return slices.ContainsFunc(survey.Peers, func(listed admin.Peer) bool { return listed.ID == peer.ID && listed.ReplicaCount == 0 })
		})
		c.WaitForFullStrength()
		documents, _ := harness.FillPeer(t, c, peer, 3, 100)
		c.Client = c.OpenClient(c.GetClientProfilePath(), client.Options{})
		c.ExpectDocuments(documents)

		c.UpdateRouter(peer, func(router *homenet.Router) { router.ForwardsPort = true })
		c.RestartPeer(peer)
		harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability == protocol.Reachability{} })
		c.ExpectDocuments(documents)
	})
}

func TestPeerBecomesDialableSoonAfterItsPortOpens(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(c *testcluster.Cluster) {
		peer := c.JoinPeerInHome(homenet.Spec{})
		// Only a conclusive check sets KeepsPorts, and the next full one is 10 minutes later.
		harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.KeepsPorts })
		c.UpdateRouter(peer, func(router *homenet.Router) { router.ForwardsPort = true })
		harness.WaitForRecord(c, peer, harness.IsDialable)
	})
}

func TestReadContinuesWhenItsRelaysFail(t *testing.T) {
	t.Parallel()
	for name, failRelay := range map[string]func(*testcluster.Cluster, *testcluster.Peer){
		"killed":  func(_ *testcluster.Cluster, relay *testcluster.Peer) { relay.Kill() },
		"cut off": func(c *testcluster.Cluster, relay *testcluster.Peer) { c.CutOff(relay) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true}
			testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
				holder := c.GetPeers()[5]
				failed := c.GetPeer(harness.WaitForRecord(c, holder, hasAllRelays).Reachability.Relays[0])
				_, documents := harness.FillPeer(t, c, holder, 1, 2<<20)
				names := documents.ListNames()
				// At this rate the rest of the document needs minutes, so it is still on the holder when the relay fails.
				c.LimitUplink(holder, 30_000)
				reader := testassert.RequireValue(c.Client.Get(t.Context(), names[0], client.GetOptions{}))
				defer reader.Close()
				failRelay(c, failed)
				c.LimitUplink(holder, 0)
				if contents, err := io.ReadAll(reader); err != nil || !bytes.Equal(contents, documents[names[0]]) {
					t.Fatalf("the read returned %d bytes and error %v, expected the document", len(contents), err)
				}
				harness.WaitForRecord(c, holder, func(reachability protocol.Reachability) bool {
					return hasAllRelays(reachability) && !slices.Contains(reachability.Relays[:], failed.ID)
				})
			})
		})
	}
}

func TestPeerMapsPortAndRemovesItOnStopping(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "miniupnpd")
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(c *testcluster.Cluster) {
		var peers []*testcluster.Peer
		for _, mapping := range []homenet.PortMapping{homenet.MappingUPnP, homenet.MappingNATPMP} {
			peers = append(peers, c.JoinPeerInHome(homenet.Spec{PortMapping: mapping, Router: homenet.Router{NAT: homenet.NATSymmetric}}))
		}
		for _, peer := range peers {
			address := netip.MustParseAddrPort(harness.WaitForRecord(c, peer, harness.IsDialable).Address)
			testassert.RequireValue(c.Homes.GetClientHome().Dial(t.Context(), address)).Close()
			leases := peer.Host.Home.ListPortMappings()
			if len(leases) != 1 || !strings.HasPrefix(leases[0], fmt.Sprintf("TCP:%d:", address.Port())) || strings.Contains(leases[0], "custody") {
				t.Errorf("the router has the leases %q, expected one for %s that does not name the product", leases, address)
			}
			c.StopPeer(peer)
			if leases := peer.Host.Home.ListPortMappings(); len(leases) > 0 {
				t.Errorf("the router still has the leases %q", leases)
			}
		}
	})
}

func TestPeerRemovesAMappingWhoseRenewalFailed(t *testing.T) {
	t.Parallel()
	harness.FindTool(t, "miniupnpd")
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1}, homenet.Population{}, func(c *testcluster.Cluster) {
		peer := c.JoinPeerInHome(homenet.Spec{PortMapping: homenet.MappingNATPMP})
		harness.WaitForRecord(c, peer, harness.IsDialable)
		c.UpdateRouter(peer, func(router *homenet.Router) { router.DropsInbound, router.DropsMappingRequests = true, true })
		harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.IsOutboundOnly })
		c.UpdateRouter(peer, func(router *homenet.Router) { router.DropsMappingRequests = false })
		c.StopPeer(peer)
		if leases := peer.Host.Home.ListPortMappings(); len(leases) > 0 {
			t.Errorf("the router still has the leases %q", leases)
		}
	})
}

func TestClientWithOnlyIPv4ReadsFromPeersListedByIPv6(t *testing.T) {
	t.Parallel()
	homes := homenet.Population{AdjustHome: func(_ int, spec *homenet.Spec) { spec.HasIPv6, spec.AllowsInboundIPv6 = true, true }}
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true}, homes, func(c *testcluster.Cluster) {
		for _, forwardsPort := range []bool{true, false} {
			host := testassert.RequireValue(c.AllocateHome(homenet.Spec{HasIPv6: true, Router: homenet.Router{ForwardsPort: forwardsPort, AllowsInboundIPv6: true}}))
			peer := testassert.RequireValue(c.InvitePeerAt(host))
			peer.Arguments = []string{"--advertise", netip.AddrPortFrom(host.Home.IPv6Address, host.Listen.Port()).String()}
			c.StartPeer(peer)
			harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool {
				return reachability.SecondAddress != "" && reachability.IsOutboundOnly != forwardsPort && reachability.CanBeReached()
			})
			documents, _ := harness.FillPeer(t, c, peer, 2, 100)
			c.ExpectDocuments(documents)
		}
	})
}

func TestExpiredOutboundOnlyPeerIsRenewedThroughExpiredRelays(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 6, GroupCount: 1}, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
		peer := c.GetPeers()[5]
		harness.WaitForRecord(c, peer, hasAllRelays)
		renewPeers := func(arguments ...string) {
			c.WaitUntil("every peer is renewed", func(context.Context) error {
				if output := c.RunCommand(append([]string{"renew"}, arguments...)...); output.ExitCode != 0 {
					return fmt.Errorf("renew printed %s%s", output.Stdout, output.Stderr)
				}
				return nil
			})
		}
		getExpiry := func() time.Time {
			return testassert.RequireValue(control.GetReport(t.Context(), peer.DataDirectory, control.Request{})).Status.CertificateExpiry.GetTime()
		}
		// renew also shortens the administrator's own certificate.
		adminProfile := testassert.RequireValue(os.ReadFile(c.GetAdminProfilePath()))
		renewPeers("--lifetime", "1m")
		testassert.RequireNoError(t, os.WriteFile(c.GetAdminProfilePath(), adminProfile, 0o600))
		time.Sleep(time.Until(getExpiry().Add(time.Second)))
		c.RestartPeer(peer)
		renewPeers()
		if expiry := getExpiry(); time.Until(expiry) < time.Hour {
			t.Errorf("the certificate expires at %s, expected a renewed one", expiry)
		}
	})
}

func TestOutboundOnlyPeerWithOpenIPv6NeedsNoRelayForIPv6Callers(t *testing.T) {
	t.Parallel()
	homes := homenet.Population{
		OutboundOnlyShare: 2.0 / 7, SymmetricShare: 1,
		AdjustHome: func(_ int, spec *homenet.Spec) { spec.HasIPv6, spec.AllowsInboundIPv6 = true, true },
	}
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 7, GroupCount: 1}, homes, func(c *testcluster.Cluster) {
		for _, peer := range c.GetPeers() {
			harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool {
				return reachability.SecondAddress != "" && reachability.CanBeReached()
			})
		}
		// The two symmetric NATs then leave IPv6 as the only way for a handoff.
		evacuateDialableHolders(c)
		documents := testcluster.GenerateDocuments("ipv6", 4, 100)
		c.PutDocuments(documents)
		c.WaitForHandoffs(3, documents.ListNames()...)
		c.ExpectDocuments(documents)
	})
}

func TestRevokedPeerBehindNATIsSalvaged(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 8, GroupCount: 1, PausesRotation: true}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 2.0 / 8, SymmetricShare: 1}, func(c *testcluster.Cluster) {
		revoked := c.GetPeers()[7]
		harness.WaitForRecord(c, revoked, hasAllRelays)
		documents, held := harness.FillPeer(t, c, revoked, 3, 1000)
		harness.KillAndRevokePeers(c, revoked)
		c.StartPeer(revoked)
		if result := harness.RunReportCommand[admin.SalvageResult](t, c, 0, "salvage", revoked.ID.String()); result.SalvagedCount != uint64(len(held)) {
			t.Errorf("result is %+v, expected %d salvaged copies", result, len(held))
		}
		c.RunCommand("danger", "--wait", "--data-dir", revoked.DataDirectory).ExpectExitCode(0)
		revoked.Kill()
		c.ExpectDocuments(documents)
	})
}

func TestReadLeavesAnUnresponsiveRelayWithoutWaitingForItsTimeout(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
		holder := c.GetPeers()[5]
		relay := c.GetPeer(harness.WaitForRecord(c, holder, hasAllRelays).Reachability.Relays[0])
		_, documents := harness.FillPeer(t, c, holder, 1, 2<<20)
		name := documents.ListNames()[0]
		c.LimitUplink(holder, 30_000)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		reader := testassert.RequireValue(c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: time.Hour}).Get(ctx, name, client.GetOptions{}))
		defer reader.Close()
		c.PausePeer(relay)
		c.LimitUplink(holder, 0)
		pausedAt := time.Now()
		defer time.AfterFunc(testcluster.Timeout, cancel).Stop()
		if contents, err := io.ReadAll(reader); err != nil || !bytes.Equal(contents, documents[name]) {
			t.Fatalf("the read returned %d bytes and error %v, expected the document", len(contents), err)
		}
		t.Logf("the read ended %.1f s after its relay froze", time.Since(pausedAt).Seconds())
	})
}

func TestNewReadAvoidsTheIdleSplicesOfAStoppedRelay(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
		holder := c.GetPeers()[5]
		relay := c.GetPeer(harness.WaitForRecord(c, holder, hasAllRelays).Reachability.Relays[0])
		_, documents := harness.FillPeer(t, c, holder, 1, 1<<20)
		name, archive := documents.ListNames()[0], c.OpenClient(c.GetClientProfilePath(), client.Options{})
		var readers []io.ReadCloser
		for range 4 {
			readers = append(readers, testassert.RequireValue(archive.Get(t.Context(), name, client.GetOptions{})))
		}
		for _, reader := range readers {
			testassert.RequireValue(io.ReadAll(reader))
			testassert.RequireNoError(t, reader.Close())
		}
		c.PausePeer(relay)
		if contents, err := testcluster.ReadDocument(t.Context(), archive, name, client.GetOptions{}); err != nil || !bytes.Equal(contents, documents[name]) {
			t.Errorf("the read returned %d bytes and error %v, expected the document", len(contents), err)
		}
	})
}

func TestOutboundOnlyPeerAvoidsASlowRelay(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		peers[0].Arguments = append(peers[0].Arguments, "--max-upload", "500kbit/s")
	}}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 0.5}, func(c *testcluster.Cluster) {
		for _, peer := range c.GetPeers()[5:] {
			if relays := harness.WaitForRecord(c, peer, hasAllRelays).Reachability.Relays; slices.Contains(relays[:], c.GetPeers()[0].ID) {
				t.Errorf("peer %d has the relays %v, expected none with a slow uplink", peer.Index, relays)
			}
		}
	})
}

func TestStoreThroughASlowRelayCountsAsProgress(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		for _, peer := range peers[:5] {
			peer.Arguments = append(peer.Arguments, "--max-upload", "400kbit/s")
		}
	}}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 1.0 / 6}, func(c *testcluster.Cluster) {
		harness.WaitForRecord(c, c.GetPeers()[5], hasAllRelays)
		evacuateDialableHolders(c)
		writer := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: 10 * time.Second})
		testassert.RequireValue(writer.Put(t.Context(), "b/slow", bytes.NewReader(make([]byte, 700_000)), client.PutOptions{}))
	})
}

func TestRepairLeavesOutboundOnlyHoldersADialableReceiver(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 10, GroupCount: 1, WitnessCount: 5, PausesRotation: true}
	testcluster.RunInHomes(t, options, homenet.Population{OutboundOnlyShare: 0.3}, func(c *testcluster.Cluster) {
		for _, peer := range c.GetPeers()[7:] {
			harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool {
				return hasAllRelays(reachability) && reachability.KeepsPorts
			})
		}
		for _, witness := range c.GetWitnesses(0)[:2] {
			c.RunCommand("danger", "--wait", "--data-dir", witness.DataDirectory).ExpectExitCode(0)
		}
		if count := len(c.GetWitnesses(0)); count != 4 {
			t.Errorf("%d of the 5 remaining dialable peers are witnesses, expected 4", count)
		}
	})
}
