package access

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/peer/control"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startRevokedPeer returns once peer knows of its revocation.
func startRevokedPeer(cluster *testcluster.Cluster, peer *testcluster.Peer) {
	cluster.StartPeer(peer)
	cluster.WaitUntil("the peer knows of its revocation", func(ctx context.Context) error {
		report, err := control.GetReport(ctx, peer.DataDirectory, control.Request{})
		if err == nil && !report.IsRevoked {
			err = errors.New("it reports that it is not revoked")
		}
		return err
	})
}

func TestRevokedPeerKeepsTheAddressOfThePeerThatAnswers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, UsesProxy: true})
	source, proxy := harness.ListNonWitnesses(cluster)[0], cluster.JoinPeer()
	// A peer in danger is otherwise the last choice for a contact.
	harness.RunOnPeerDirectory(cluster, proxy, "danger", "--wait").ExpectExitCode(0)
	checkSavedProxy := func(context.Context) error {
		if table := harness.ReadSavedTable(t, source); !table.Peers.IsEvacuating(proxy.ID) {
			return fmt.Errorf("it lacks the current record of %s", proxy.ID)
		}
		return nil
	}
	cluster.WaitUntil("the source has saved the proxy", checkSavedProxy)
	harness.KillAndRevokePeers(cluster, source)
	testassert.RequireNoError(t, cluster.Admin.RefreshDirectory(t.Context()))
	testassert.RequireNoError(t, cluster.Admin.GetSession().Synchronize(t.Context(), proxy.ID))
	cluster.Partition(source, proxy)
	startRevokedPeer(cluster, source)
	cluster.StopPeer(source)
	testassert.RequireNoError(t, checkSavedProxy(t.Context()))
	// A run in which no peer answers must not replace it.
	cluster.CutOff(source)
	startRevokedPeer(cluster, source)
	cluster.StopPeer(source)
	testassert.RequireNoError(t, checkSavedProxy(t.Context()))
}

func TestKnownIssueRevokedPeerWithoutALiveContactIsNotSalvaged(t *testing.T) {
	t.Parallel()
	cluster, source, others, _ := startWithRevokedHolder(t)
	startRevokedPeer(cluster, source)
	cluster.StopPeer(source)
	joiner := cluster.JoinPeer()
	for _, peer := range others {
		cluster.WaitUntil("the peer has saved an address that stays valid", func(context.Context) error {
			if _, isSaved := harness.ReadSavedTable(t, peer).Peers.GetPeer(joiner.ID); !isSaved {
				return fmt.Errorf("it lacks that of %s", joiner.ID)
			}
			return nil
		})
		peer.Kill()
		testassert.RequireNoError(t, peer.MoveTo(testassert.RequireValue(cluster.AllocateHost())))
		cluster.StartPeer(peer)
		waitForAcceptingPeers(cluster, others)
		cluster.RunCommand("peers").ExpectExitCode(0) // It updates the addresses in the cache of the commands.
	}
	cluster.StartPeer(source)
	var violation error
	if output := cluster.RunCommand("salvage", source.ID.String(), "--timeout", "25s"); output.ExitCode != 0 {
		harness.ExpectOutputText(t, output.Stderr, "has not reported")
		violation = errors.New(output.Stderr)
	}
	source.Kill()
	path := filepath.Join(source.DataDirectory, "identity.toml")
	text := fmt.Appendf(testassert.RequireValue(os.ReadFile(path)), "\n[[contacts]]\nid = '%s'\naddress = '%s'\n", joiner.ID, joiner.Host.Advertise)
	testassert.RequireNoError(t, os.WriteFile(path, text, 0o600))
	cluster.StartPeer(source)
	cluster.RunCommand("salvage", source.ID.String()).ExpectExitCode(0)
	testassert.ExpectKnownIssue(t, violation)
}
