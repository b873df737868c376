package peers

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/bench/homenet"
	"custody/internal/operator/admin"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const duplicateCause = "is already running on another machine"

func expectRefusedStart(t *testing.T, cluster *testcluster.Cluster, dataDirectory, cause string) testcluster.Output {
	t.Helper()
	command := cluster.NewCommand("peer", "--data-dir", dataDirectory)
	testassert.RequireNoError(t, command.Start())
	defer time.AfterFunc(testcluster.Timeout, func() { _ = command.Process.Kill() }).Stop()
	output := command.WaitForOutput().ExpectExitCode(1)
	harness.ExpectOutputText(t, output.Stderr, cause)
	return output
}

func TestSecondPeerOfOneInvitationStops(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, PausesRotation: true, Weight: 7})
	invitation := harness.InviteProfile(t, cluster, "peer")
	first, second := harness.JoinWithInvitation(t, cluster, invitation), harness.JoinWithInvitation(t, cluster, invitation)
	cluster.StartPeer(first)
	var documents testcluster.Documents
	cluster.WaitUntil("the first peer holds objects", func(context.Context) error {
		if documents = harness.StoreGeneratedDocuments(cluster, 50); len(harness.ListNamesOnPeer(cluster, documents, first)) == 0 {
			return errors.New("no store chose it")
		}
		return nil
	})
	expectRefusedStart(t, cluster, second.DataDirectory, duplicateCause)
	cluster.ExpectDocuments(documents)

	// The second peer can start while the first is switched off, as after the loss of a disk.
	first.Kill()
	cluster.StartPeer(second)
	cluster.StartPeer(first)
	cluster.WaitUntil("the peer without documents stops", func(context.Context) error {
		if second.IsRunning() {
			return errors.New("it is running")
		}
		return nil
	})
	harness.ExpectOutputText(t, string(testassert.RequireValue(os.ReadFile(second.LogPath))), duplicateCause)
	cluster.ExpectDocuments(documents)
}

func TestExpiredArchiveIsRenewedRemotely(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6})
	documents := harness.StoreGeneratedDocuments(cluster, 30)
	issuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())), cluster.GetAuthorityPath()))
	issuer.Lifetime = time.Hour
	testassert.RequireNoError(t, issuer.RenewPath(cluster.GetAdminProfilePath()))
	for _, command := range []string{"ls", "groups", "whoami"} {
		harness.ExpectOutputText(t, cluster.RunCommand(command).ExpectExitCode(0).Stderr, "expires at")
	}

	issuer.Lifetime = 5 * time.Second
	testassert.RequireNoError(t, issuer.RenewPath(cluster.GetAdminProfilePath()))
	for _, peer := range cluster.GetPeers() {
		peer.Kill()
		testassert.RequireNoError(t, issuer.RenewPath(peer.DataDirectory))
	}
	expired := time.After(issuer.Lifetime)
	for _, peer := range cluster.GetPeers() {
		cluster.StartPeer(peer) // The certificates may expire before any election.
	}
	<-expired
	cluster.RestartPeer(cluster.GetPeers()[0])
	harness.ExpectOutputText(t, cluster.RunCommand("inspect", "--data-dir", cluster.GetPeers()[0].DataDirectory).Stderr, "expired at")
	harness.ExpectOutputText(t, cluster.RunCommand("ls", "--profile", cluster.GetClientProfilePath(), "--timeout", "2s").ExpectExitCode(4).Stderr, "expired at")
	cluster.RunCommand("renew").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
	cluster.WaitForHandoffs(1, documents.ListNames()...)
}

// expirePeer kills a peer, and replaces its certificate by one that has expired.
func expirePeer(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer) {
	peer.Kill()
	authority := testassert.RequireValue(identity.ParseAuthority(string(testassert.RequireValue(os.ReadFile(cluster.GetAuthorityPath())))))
	invitation := testassert.RequireValue(datadir.Open(peer.DataDirectory)).Invitation
	invitation.Credentials.Certificate = testassert.RequireValue(authority.Renew(invitation.Credentials.Certificate, time.Now().Add(-time.Hour)))
	testassert.RequireNoError(t, datadir.WriteInvitation(filepath.Join(peer.DataDirectory, "identity.toml"), invitation))
}

func TestExpiredPeerIsRenewedAtItsNewAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 30)
	holder := cluster.GetHolder("papers/0")
	expirePeer(t, cluster, holder)
	testassert.RequireNoError(t, holder.MoveTo(testassert.RequireValue(cluster.AllocateHost())))
	cluster.StartPeer(holder)
	harness.WaitForExitCode(t, cluster, 0, "renew")
	cluster.ExpectDocuments(documents)
}

func TestHandshakeRevealsNeitherProductNorIdentity(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	address := cluster.GetPeers()[0].Host.Listen.String()
	_, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
	testassert.RequireErrorText(t, err, "protocol version not supported")

	for _, peer := range cluster.GetPeers() {
		peer.Kill()
	}
	listener := testassert.RequireValue(net.Listen("tcp", address))
	defer listener.Close()
	cluster.RunCommand("ls", "--timeout", "5s").ExpectExitCode(4)
	conn := testassert.RequireValue(listener.Accept())
	defer conn.Close()
	if hello, _ := io.ReadAll(conn); len(hello) == 0 || strings.Contains(string(hello), "custody") {
		t.Errorf("the client sent %q, expected a ClientHello without the product's name", hello)
	}
}

func TestSilentConnectionsRefuseNoRead(t *testing.T) {
	t.Parallel()
	const connectionCount, interval = 3000, time.Millisecond
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	address := cluster.GetHolder("papers/0").Host.Listen.String()
	var isComplete atomic.Bool
	go func() {
		defer isComplete.Store(true)
		for index, start := 0, time.Now(); index < connectionCount && t.Context().Err() == nil; {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
			if conn, err := net.Dial("tcp", address); err == nil {
				context.AfterFunc(t.Context(), func() { conn.Close() })
				index++
			}
		}
	}()
	readCount := 0
	for isLast := false; !isLast; readCount++ {
		isLast = isComplete.Load()
		cluster.RunCommand("get", "papers/0", "-", "--timeout", "5s").ExpectExitCode(0)
	}
	t.Logf("%d reads on new connections", readCount)
}

func TestOutboundOnlyPeerIsUniqueAndRenewable(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{PeerCount: 5, PausesRotation: true, Weight: 7}
	testcluster.RunInHomes(t, options, homenet.Population{}, func(cluster *testcluster.Cluster) {
		peer := cluster.JoinPeerInHome(homenet.Spec{})
		waitUntilReachable := func() {
			cluster.WaitForSurvey("the peer is reachable through a relay", func(survey *admin.Survey) bool { return harness.FindSurveyedPeer(survey, peer.ID).IsReachable })
		}
		waitUntilReachable()
		duplicate := filepath.Join(t.TempDir(), "data")
		cluster.RunCommand("join", "--invite", filepath.Join(peer.DataDirectory, "identity.toml"), "--data-dir", duplicate).ExpectExitCode(0)
		expectRefusedStart(t, cluster, duplicate, duplicateCause)

		// The second peer has expired before it has a record or a relay.
		peer = testassert.RequireValue(cluster.InvitePeerAt(testassert.RequireValue(cluster.AllocateHome(homenet.Spec{}))))
		expirePeer(t, cluster, peer)
		cluster.StartPeer(peer)
		cluster.WaitUntil("the peer is renewed", func(context.Context) error {
			cluster.RunCommand("renew")
			return testassert.RequireValue(datadir.Open(peer.DataDirectory)).Identity.CheckExpiry()
		})
		waitUntilReachable()
	})
}

func TestStatusNamesTheExpiredCertificateOfAHolder(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	expirePeer(t, cluster, holder)
	cluster.StartPeer(holder)
	harness.ExpectOutputText(t, cluster.RunCommand("status").ExpectExitCode(0).Stdout, "stranded", "has expired on 1 of those holders", "custody renew")
}
