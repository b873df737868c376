package peers

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// slowPeer is a peer with the default --stop-timeout that needs 20 s to hand off its documents.
type slowPeer struct {
	*testcluster.Peer
	cluster   *testcluster.Cluster
	command   *testcluster.Command
	documents testcluster.Documents
}

func startSlowPeer(t *testing.T) *slowPeer {
	t.Helper()
	p := &slowPeer{
		cluster:   testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesProxy: true}),
		documents: testcluster.GenerateDocuments("b", 20, 200_000),
	}
	p.cluster.PutDocuments(p.documents)
	p.Peer = p.cluster.GetHolder("b/0")
	p.Kill()
	p.cluster.LimitUplink(p.Peer, 200_000)
	log := testassert.RequireValue(os.Create(p.LogPath))
	defer log.Close()
	p.command = p.cluster.NewCommand(append([]string{"peer", "--data-dir", p.DataDirectory}, p.Arguments...)...)
	p.command.Stdout, p.command.Stderr = log, log
	testassert.RequireNoError(t, p.command.Start())
	p.waitForLogText("ready")
	return p
}

func (p *slowPeer) waitForLogText(expected string) {
	p.cluster.WaitUntil("the peer prints "+expected, func(context.Context) error {
		log, err := os.ReadFile(p.LogPath)
		if err == nil && !strings.Contains(string(log), expected) {
			return fmt.Errorf("its output is %s", log)
		}
		return err
	})
}

func TestStoppingPeerHandsOffEverythingOnASlowLink(t *testing.T) {
	t.Parallel()
	peer := startSlowPeer(t)
	testassert.RequireNoError(t, peer.command.Process.Signal(syscall.SIGTERM))
	peer.command.WaitForOutput().ExpectExitCode(0)
	if count := len(harness.ListPeerCopies(t, peer.Peer)); count != 0 {
		t.Fatalf("%d copies stayed, expected none", count)
	}
	peer.waitForLogText("No document stays")
	peer.cluster.ExpectDocuments(peer.documents)
}

func TestSecondSignalEndsTheStopAndCountsTheDocuments(t *testing.T) {
	t.Parallel()
	peer := startSlowPeer(t)
	peer.cluster.LimitUplink(peer.Peer, 20_000)
	testassert.RequireNoError(t, peer.command.Process.Signal(syscall.SIGINT))
	peer.waitForLogText("Handing off: ")
	testassert.RequireNoError(t, peer.command.Process.Signal(syscall.SIGINT))
	peer.command.WaitForOutput().ExpectExitCode(0)
	peer.waitForLogText(fmt.Sprintf("warning: %d documents", len(harness.ListPeerCopies(t, peer.Peer))))
	peer.cluster.LimitUplink(peer.Peer, 0)
	peer.cluster.StartPeer(peer.Peer)
	peer.cluster.ExpectDocuments(peer.documents)
}

func TestSequentialStopsDoNotCollectTheArchiveOnOnePeer(t *testing.T) {
	t.Parallel()
	const peerCount, documentCount = 8, 160
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: peerCount, GroupCount: 1, PausesRotation: true})
	for index := range documentCount / 10 {
		cluster.PutDocuments(testcluster.GenerateDocuments(fmt.Sprintf("b/%d", index), 10, 100))
	}
	isWitness := map[*testcluster.Peer]bool{}
	for _, witness := range cluster.GetWitnesses(0) {
		isWitness[witness] = true
	}
	var last *testcluster.Peer
	for _, peer := range cluster.GetPeers() {
		if !isWitness[peer] && (last == nil || len(harness.ListPeerCopies(t, peer)) < len(harness.ListPeerCopies(t, last))) {
			last = peer
		}
	}
	initialCount := len(harness.ListPeerCopies(t, last))
	for _, peer := range cluster.GetPeers() {
		if !isWitness[peer] && peer != last {
			cluster.StopPeer(peer)
		}
	}
	if count, limit := len(harness.ListPeerCopies(t, last)), 3*documentCount/peerCount; count <= initialCount || count > limit {
		t.Errorf("the last holder has %d copies, expected more than %d and at most %d", count, initialCount, limit)
	}
}

func TestHangupHandsOffAndExitsWithAFailure(t *testing.T) {
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) {
		// A child process inherits an ignored signal, but not a handled one.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	peer := startSlowPeer(t)
	peer.cluster.LimitUplink(peer.Peer, 0)
	testassert.RequireNoError(t, peer.command.Process.Signal(syscall.SIGHUP))
	peer.command.WaitForOutput().ExpectExitCode(1)
	peer.waitForLogText("No document stays")
	peer.cluster.ExpectDocuments(peer.documents)
}

func TestStoppingPeerOutlastsAnAbsenceOfReceivers(t *testing.T) {
	t.Parallel()
	const outageDuration = 10 * time.Second
	peer := startSlowPeer(t)
	peer.cluster.LimitUplink(peer.Peer, 0)
	receivers := slices.DeleteFunc(harness.ListNonWitnesses(peer.cluster), func(other *testcluster.Peer) bool { return other == peer.Peer })
	harness.KillEachPeer(receivers)
	testassert.RequireNoError(t, peer.command.Process.Signal(syscall.SIGTERM))
	time.Sleep(outageDuration)
	harness.StartEachPeer(peer.cluster, receivers)
	peer.command.WaitForOutput().ExpectExitCode(0)
	if count := len(harness.ListPeerCopies(t, peer.Peer)); count != 0 {
		t.Fatalf("%d copies stayed, expected none", count)
	}
}
