package peers

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/core/directory"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestEmptyPeerInDangerKeepsFewAddressesAndRejoins(t *testing.T) {
	t.Parallel()
	const peerCount, retainedContactCount = 16, 8
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: peerCount})
	cluster.PutDocuments(testcluster.GenerateDocuments("b", 50, 100))
	expectSavedAddresses := func(peer *testcluster.Peer) {
		t.Helper()
		peer.Kill()
		if count := harness.CountAddressesInFiles(t, cluster, peer, filepath.Join(peer.DataDirectory, "directory")); count != retainedContactCount {
			t.Errorf("the directory file of peer %d has %d addresses, expected %d", peer.Index, count, retainedContactCount)
		}
	}
	endangered, alerted, stopped := cluster.GetPeers()[0], cluster.GetPeers()[1], cluster.GetPeers()[2]
	cluster.RunCommand("danger", "--wait", "--data-dir", endangered.DataDirectory).ExpectExitCode(0)
	expectSavedAddresses(endangered)

	cluster.RunCommand("alert", "--wait", "--peers", harness.WriteInputFile(t, "peers", alerted.ID.String())).ExpectExitCode(0)
	expectSavedAddresses(alerted)
	if !harness.ReadSavedTable(t, alerted).Peers.IsAlerted(alerted.ID) {
		t.Error("the reduced directory file lacks the alert")
	}

	cluster.EmptyDisk(stopped)
	cluster.RunCommand("danger", "--data-dir", stopped.DataDirectory).ExpectExitCode(0)
	expectSavedAddresses(stopped)

	// Only the retained contacts can help the peer: it has a new address, and no contact in its invitation.
	opened, err := datadir.Open(endangered.DataDirectory)
	testassert.RequireNoError(t, err)
	opened.Invitation.Contacts = nil
	testassert.RequireNoError(t, datadir.WriteInvitation(filepath.Join(endangered.DataDirectory, "identity.toml"), opened.Invitation))
	host, err := cluster.AllocateHost()
	testassert.RequireNoError(t, err)
	endangered.Arguments = []string{"--listen", host.Listen.String(), "--advertise", host.Listen.String()}
	cluster.RunCommand("danger", "--clear", "--data-dir", endangered.DataDirectory).ExpectExitCode(0)
	cluster.StartPeer(endangered)
	cluster.WaitForSurvey("the cleared peer is active", func(survey *admin.Survey) bool {
		return harness.FindSurveyedPeer(survey, endangered.ID).State == admin.StateActive
	})
	cluster.WaitUntil("the cleared peer has saved every address", func(context.Context) error {
		if table, _ := opened.ReadTable(); table.Peers.GetIDCount() != peerCount {
			return fmt.Errorf("its directory file has %d peers", table.Peers.GetIDCount())
		}
		return nil
	})
}

func TestDepartedPeerKeepsNoAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.JoinPeer()
	cluster.WaitForSurvey("the new peer is known", func(survey *admin.Survey) bool { return harness.FindSurveyedPeer(survey, peer.ID).IsReachable })
	// An open file shows what the disk keeps in the blocks of a replaced one.
	replaced, err := os.Open(filepath.Join(peer.DataDirectory, "identity.toml"))
	testassert.RequireNoError(t, err)
	defer replaced.Close()

	// No command waits, so the peer itself must erase the addresses.
	opened, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, opened.WriteState(protocol.PeerLeaving))
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	testassert.RequireNoError(t, peer.Wait(ctx))
	if count := harness.CountAddressesInFiles(t, cluster, peer, peer.DataDirectory); count > 0 {
		t.Errorf("the data directory has %d addresses, expected none", count)
	}
	remains, err := io.ReadAll(replaced)
	testassert.RequireNoError(t, err)
	if len(bytes.Trim(remains, "\x00")) > 0 {
		t.Error("the replaced identity file was not overwritten")
	}
	harness.ExpectOutputText(t, cluster.RunCommand("leave", "--data-dir", peer.DataDirectory).ExpectExitCode(0).Stdout, "has left")
}

func TestPeerInDangerWithOnlyDamagedCopiesKeepsFewAddresses(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 11, GroupCount: 1, PausesRotation: true})
	peer := cluster.JoinPeer()
	harness.FillPeer(t, cluster, peer, 2, 1000)
	directoryPath := filepath.Join(peer.DataDirectory, "directory")
	cluster.WaitUntil("the peer has saved every address", func(context.Context) error {
		if count := harness.CountAddressesInFiles(t, cluster, peer, directoryPath); count != 11 {
			return fmt.Errorf("it has saved %d", count)
		}
		return nil
	})
	damaged := harness.ListPeerCopies(t, peer)[0]
	harness.FlipFileBit(t, damaged.Path, damaged.Offset+50)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(1)
	peer.Kill()
	if count := harness.CountAddressesInFiles(t, cluster, peer, directoryPath); count > 8 {
		t.Errorf("the directory file has %d addresses, expected at most 8", count)
	}
}

// openPeerSession connects with the credentials of peer.
func openPeerSession(t *testing.T, peer *testcluster.Peer) *session.Session {
	t.Helper()
	opened, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(t, err)
	connection, err := session.Open(t.Context(), &opened.Invitation.Membership, session.Options{})
	testassert.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func TestLateNotificationRestoresNoAddressOnASafeDisk(t *testing.T) {
	t.Parallel()
	const retainedContactCount = 8
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 12, GroupCount: 1})
	witnesses := cluster.GetWitnesses(0)
	endangered := cluster.GetPeers()[slices.IndexFunc(cluster.GetPeers(), func(peer *testcluster.Peer) bool { return !slices.Contains(witnesses, peer) })]
	cluster.RunCommand("danger", "--wait", "--data-dir", endangered.DataDirectory).ExpectExitCode(0)

	// The paused group cannot tell the peer that the notification is stale.
	connection := openPeerSession(t, witnesses[0])
	cluster.PausePeers(witnesses...)
	record, _ := harness.ReadSavedTable(t, endangered).Peers.GetPeer(endangered.ID)
	connection.AccessTable(func(table *directory.Table) { table.Peers.MergePeer(record) })
	_, err := session.Call[*protocol.Done](t.Context(), connection, endangered.ID, &protocol.CopyNotification{Copies: []protocol.CopyRef{{Transfer: 1, Version: 1}}})
	testassert.RequireNoError(t, err)
	_, err = cluster.Admin.RaiseAlert(t.Context(), admin.AlertScope{Peers: []protocol.PeerID{endangered.ID}}) // An order forces a save.
	testassert.RequireNoError(t, err)
	endangered.Kill()
	if count := harness.CountAddressesInFiles(t, cluster, endangered, filepath.Join(endangered.DataDirectory, "directory")); count != retainedContactCount {
		t.Errorf("the directory file has %d addresses, expected %d", count, retainedContactCount)
	}
}
