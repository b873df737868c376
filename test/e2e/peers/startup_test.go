package peers

import (
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestPeerRefusesBadStartsAndKeepsRunning(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	documents := testcluster.GenerateDocuments("b", 10, 100)
	cluster.PutDocuments(documents)
	running := cluster.GetPeers()[0]
	stopped, err := cluster.InvitePeer()
	testassert.RequireNoError(t, err)
	absent, empty := filepath.Join(t.TempDir(), "absent"), t.TempDir()
	for _, testCase := range []struct {
		arguments []string
		exitCode  int
		expected  string
	}{
		{[]string{"--data-dir", running.DataDirectory}, 1, "in use by another process"},
		{[]string{"--data-dir", stopped.DataDirectory, "--listen", running.Host.Listen.String()}, 1, "already in use"},
		{[]string{"--data-dir", stopped.DataDirectory, "--metrics", running.Host.Listen.String()}, 1, "--metrics"},
		{[]string{"--data-dir", stopped.DataDirectory, "--listen", "7100"}, 2, "HOST:PORT"},
		{[]string{"--data-dir", stopped.DataDirectory, "--max-upload", "20 Mb/s"}, 2, "ambiguous"},
		{[]string{"--data-dir", absent}, 1, "does not exist"},
		{[]string{"--data-dir", empty}, 1, "not a data directory"},
	} {
		output := cluster.RunCommand(append([]string{"peer"}, testCase.arguments...)...).ExpectExitCode(testCase.exitCode)
		harness.ExpectOutputText(t, output.Stderr, testCase.expected)
	}
	if entries, _ := os.ReadDir(empty); len(entries) > 0 || !errors.Is(os.Remove(absent), fs.ErrNotExist) {
		t.Errorf("a refused start created files: %v, or %s", entries, absent)
	}
	cluster.RunCommand("doctor", "--data-dir", running.DataDirectory).ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestPeerSurvivesMalformedAndForeignConnections(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	documents := testcluster.GenerateDocuments("b", 10, 100)
	cluster.PutDocuments(documents)
	target := cluster.GetPeers()[0]
	member, err := datadir.Open(cluster.GetPeers()[1].DataDirectory)
	testassert.RequireNoError(t, err)
	foreign := harness.CreateForeignIdentity(t)

	callers := []struct {
		subject *identity.Identity // Nil for a caller without TLS.
		channel identity.Channel
	}{{}, {member.Identity, identity.ChannelControl}, {member.Identity, identity.ChannelData}, {foreign, identity.ChannelControl}, {foreign, identity.ChannelData}}
	for index, caller := range callers {
		conn, err := net.Dial("tcp", target.Host.Listen.String())
		testassert.RequireNoError(t, err)
		defer conn.Close()
		testassert.RequireNoError(t, conn.SetDeadline(time.Now().Add(testcluster.Timeout)))
		if caller.subject != nil {
			secured := caller.subject.NewClient(conn, identity.Target{Peer: target.ID, Channel: caller.channel})
			if err := secured.Handshake(); (err != nil) != (caller.subject == foreign) {
				t.Errorf("handshake %d returned %v, expected an error only for a foreign caller", index, err)
			} else if err == nil {
				conn = secured
			}
		}
		_, _ = io.WriteString(conn, strings.Repeat("\xffmalformed", 100)) // The peer may already have closed.
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d was not closed", index)
		}
	}
	cluster.RunCommand("doctor", "--data-dir", target.DataDirectory).ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestPeersFollowChangedAddresses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 40, 100)
	cluster.PutDocuments(documents)
	holder, witness := cluster.GetHolder("b/0"), cluster.GetLeader(cluster.StatDocument("b/0").Group)
	vacated := holder.Host
	for _, peer := range []*testcluster.Peer{holder, witness} {
		peer.Kill()
		host, err := cluster.AllocateHost()
		testassert.RequireNoError(t, err)
		peer.Arguments = []string{"--listen", host.Listen.String(), "--advertise", ""}
	}
	joinedPeer := cluster.JoinPeer("--listen", vacated.Listen.String(), "--advertise", vacated.Advertise.String())
	cluster.StartPeer(holder)
	cluster.StartPeer(witness)
	cluster.ExpectDocuments(documents)
	if actual := cluster.GetHolder("b/0"); actual != holder {
		t.Errorf("the holder is %s, expected %s; the joined peer is %s", actual.ID, holder.ID, joinedPeer.ID)
	}
	cluster.ResumeRotation()
	cluster.WaitForHandoffs(2, documents.ListNames()...)
	cluster.WaitForSingleCopies(len(documents))
}

func TestMetricsIncludeEveryAlertRuleInput(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, ConfigurePeers: func(peers []*testcluster.Peer) {
		peers[0].Arguments = append(peers[0].Arguments, "--metrics", "127.0.0.1:0")
	}})
	log, err := os.ReadFile(cluster.GetPeers()[0].LogPath)
	testassert.RequireNoError(t, err)
	address := regexp.MustCompile(`"serving metrics" address=(\S+)`).FindSubmatch(log)
	if address == nil {
		t.Fatalf("the log names no metrics address:\n%s", log)
	}
	response, err := http.Get("http://" + string(address[1]) + "/metrics")
	testassert.RequireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	testassert.RequireNoError(t, err)
	rules, err := os.ReadFile(harness.RepositoryRoot + "/docs/peer-alerts.yml")
	testassert.RequireNoError(t, err)
	harness.ExpectOutputText(t, string(metrics), "\ncustody_two_copy_seconds_bucket{")
	harness.ExpectOutputText(t, string(metrics), `custody_sent_messages_total{cause="CompareDirectory"}`)
	// A start raises this count before the first scrape, so no rule may depend on its increase.
	harness.ExpectOutputText(t, string(rules), "expr: custody_retired_replicas_total > 0")
	for _, name := range regexp.MustCompile(`custody_\w+`).FindAllString(string(rules), -1) {
		harness.ExpectOutputText(t, string(metrics), "\n"+name+" ")
	}
}
