package network

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"custody/internal/bench"
	"custody/internal/bench/homenet"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const (
	homePort = 7420
	// droppedDialTimeout is the wait for a connection that must not open. A longer one only makes a test stricter.
	droppedDialTimeout = 500 * time.Millisecond
)

var forwardingRouter = homenet.Router{ForwardsPort: true}

// homeFixture is a home network without an archive, in which every host listens.
type homeFixture struct {
	*homenet.Network
	t         *testing.T
	listeners map[*homenet.Home]net.Listener
}

func runWithHomeFixture(t *testing.T, test func(*homeFixture)) {
	t.Parallel()
	testcluster.RunIsolated(t, 1, func() {
		network, err := homenet.New(homenet.Spec{}, homePort)
		testassert.RequireNoError(t, err)
		defer network.Close()
		network.SetShaping(true)
		test(&homeFixture{network, t, map[*homenet.Home]net.Listener{}})
		testassert.RequireNoError(t, network.GetFailure())
	})
}

func (f *homeFixture) addHome(spec homenet.Spec) *homenet.Home {
	home, err := f.AddHome(spec)
	testassert.RequireNoError(f.t, err)
	f.listeners[home], err = home.Listen(netip.AddrPortFrom(netip.IPv6Unspecified(), homePort).String())
	testassert.RequireNoError(f.t, err)
	return home
}

func (f *homeFixture) connectHomes(caller, callee *homenet.Home, address netip.Addr) (dialled, accepted net.Conn) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	dialled, err := caller.Dial(ctx, netip.AddrPortFrom(address, homePort))
	testassert.RequireNoError(f.t, err)
	accepted, err = f.listeners[callee].Accept()
	testassert.RequireNoError(f.t, err)
	return dialled, accepted
}

func (f *homeFixture) expectDroppedDial(caller *homenet.Home, address netip.Addr) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), droppedDialTimeout)
	defer cancel()
	_, err := caller.Dial(ctx, netip.AddrPortFrom(address, homePort))
	if timeout, isNetError := errors.AsType[net.Error](err); !isNetError || !timeout.Timeout() {
		f.t.Errorf("a dial to %s returned %v, expected a timeout", address, err)
	}
}

func TestHomeRouterTranslatesPortsAccordingToItsKind(t *testing.T) {
	runWithHomeFixture(t, func(f *homeFixture) {
		const connectionCount = 5
		server := f.addHome(homenet.Spec{Router: forwardingRouter})
		for _, kind := range []homenet.NATKind{homenet.NATPortPreserving, homenet.NATSymmetric} {
			home, keptCount := f.addHome(homenet.Spec{Router: homenet.Router{NAT: kind}}), 0
			for range connectionCount {
				dialled, accepted := f.connectHomes(home, server, server.PublicAddress)
				if accepted.RemoteAddr().String() == netip.AddrPortFrom(home.PublicAddress, dialled.LocalAddr().(*net.TCPAddr).AddrPort().Port()).String() {
					keptCount++
				}
			}
			if (keptCount == connectionCount) != (kind == homenet.NATPortPreserving) {
				t.Errorf("NAT of kind %d kept %d of %d ports", kind, keptCount, connectionCount)
			}
			f.expectDroppedDial(server, home.PublicAddress)
		}
	})
}

func TestHomeFirewallsAndRulesDropConnections(t *testing.T) {
	runWithHomeFixture(t, func(f *homeFixture) {
		open := f.addHome(homenet.Spec{HasIPv6: true, Router: homenet.Router{ForwardsPort: true, AllowsInboundIPv6: true}})
		filtered := f.addHome(homenet.Spec{HasIPv6: true, Router: forwardingRouter})
		f.connectHomes(filtered, open, open.IPv6Address)
		f.expectDroppedDial(open, filtered.IPv6Address)

		testassert.RequireNoError(t, filtered.UpdateRouter(func(router *homenet.Router) { router.BlocksDialling = true }))
		f.expectDroppedDial(filtered, open.PublicAddress)
		f.connectHomes(open, filtered, filtered.PublicAddress)

		f.Block(func(source, _ *homenet.Home) bool { return source == filtered })
		f.expectDroppedDial(open, filtered.PublicAddress)
		f.connectHomes(f.GetClientHome(), open, open.PublicAddress)
		open.UpdateLink(func(link *homenet.Link) { link.LossShare = 1 })
		f.expectDroppedDial(f.GetClientHome(), open.PublicAddress)
	})
}

// A busy machine can only lengthen these times, so the test has lower bounds alone.
func TestHomeLinksDelayAndLimitPackets(t *testing.T) {
	runWithHomeFixture(t, func(f *homeFixture) {
		const roundTrip, rate = 100 * time.Millisecond, 8 * homenet.Megabit
		server := f.addHome(homenet.Spec{Link: homenet.Link{RoundTrip: roundTrip / 2}, Router: forwardingRouter})
		home := f.addHome(homenet.Spec{Link: homenet.Link{RoundTrip: roundTrip / 2, UplinkRate: rate, DownlinkRate: 2 * rate, MaxQueueDelay: 20 * time.Millisecond}})
		start := time.Now()
		dialled, accepted := f.connectHomes(home, server, server.PublicAddress)
		if elapsed := time.Since(start); elapsed < roundTrip*9/10 {
			t.Errorf("the TCP handshake took %s, expected %s", elapsed, roundTrip)
		}
		for byteCount, ends := range map[int64][2]net.Conn{2 * rate: {dialled, accepted}, 4 * rate: {accepted, dialled}} {
			start = time.Now()
			go func() { _, _ = ends[0].Write(make([]byte, byteCount)) }()
			_, err := io.CopyN(io.Discard, ends[1], byteCount)
			if elapsed := time.Since(start); err != nil || elapsed < 2*time.Second {
				t.Errorf("%d bytes took %s with error %v, expected at least 2s", byteCount, elapsed, err)
			}
		}
		if traffic := home.GetTraffic(); traffic.SentByteCount < 2*rate*104/100 || traffic.ReceivedByteCount < 4*rate*104/100 {
			t.Errorf("the link counted %+v, expected the payload and the headers of 1,500-byte packets", traffic)
		}
	})
}

func TestArchiveInHomesRotatesAndSurvivesCut(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{PeerCount: 6}, homenet.Population{Profile: homenet.ProfileHome}, func(c *testcluster.Cluster) {
		documents := testcluster.GenerateDocuments("home", 8, 50_000)
		c.PutDocuments(documents)
		peer := c.GetPeers()[0]
		c.CutOff(peer)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Admin.GetPeerStatus(ctx, peer.ID, protocol.GetPeerStatus{}); err == nil {
			t.Error("a peer that is cut off answered")
		}
		c.Heal()
		c.WaitForHandoffs(2, documents.ListNames()...)
		c.ExpectDocuments(documents)
	})
}

func TestBenchOnHomeLinksReportsItsReferences(t *testing.T) {
	t.Parallel()
	testcluster.RunIsolated(t, 24, func() {
		arguments := []string{
			"--links", "home", "--scenario", "storm", "--peers", "8", "--objects", "100", "--sizes", "4k", "--epoch", "5s",
			"--reads", "5", "--writes", "1", "--hot-reads", "5", "--warmup", "8s", "--household-upload", "0.1",
		}
		output := testcluster.NewCommand(t, slices.Concat(harness.SmallBenchArguments, arguments)...).WaitForOutput().ExpectExitCode(0)
		report := testcluster.ParseJSON[bench.Report](output)
		for _, name := range []bench.SeriesName{bench.SeriesFirstByte, bench.SeriesHotRead, bench.SeriesPlainGet, bench.SeriesNewHolder, bench.SeriesOneOffGet} {
			if series := report.Run.Series[name]; series.P50 < 70 {
				t.Errorf("%s is %+v, expected a median of at least the shortest round trip", name, series)
			}
		}
		if links := report.Run.Links; report.Links.Goodput == 0 || links.RotationGoodputPercent == 0 || links.HouseholdUpload == 0 || links.PlainGetRoundTrips < 2 {
			t.Errorf("the links are %+v and %+v, expected goodput, rotation, a household upload and 3 round trips", report.Links, links)
		}
	})
}
