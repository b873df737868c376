package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/core/holder"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startWithRevokedHolder returns a stopped and revoked peer with at least 4 MB of documents, and the other peers, which have none.
func startWithRevokedHolder(t *testing.T) (cluster *testcluster.Cluster, source *testcluster.Peer, others []*testcluster.Peer, held []string) {
	return startWithRevokedHolderOf(t, testcluster.GenerateDocuments("papers", 160, 100_000))
}

func startWithRevokedHolderOf(
	t *testing.T, documents testcluster.Documents,
) (cluster *testcluster.Cluster, source *testcluster.Peer, others []*testcluster.Peer, held []string) {
	cluster = testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, PausesRotation: true})
	cluster.PutDocuments(documents)
	source, held = harness.FindLargestHolder(cluster, documents)
	for name := range documents {
		if !slices.Contains(held, name) {
			testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), name, client.DeleteOptions{}))
		}
	}
	harness.KillAndRevokePeers(cluster, source)
	return cluster, source, slices.DeleteFunc(cluster.GetPeers(), func(peer *testcluster.Peer) bool { return peer == source }), held
}

func waitForAcceptingPeers(cluster *testcluster.Cluster, peers []*testcluster.Peer) {
	cluster.WaitForSurvey("the peers accept, and the group answers", func(survey *admin.Survey) bool {
		return survey.Status.GroupsWithoutMajority == 0 &&
			!slices.ContainsFunc(peers, func(peer *testcluster.Peer) bool { return !harness.FindSurveyedPeer(survey, peer.ID).IsAccepting })
	})
}

func waitForSalvageReceiver(cluster *testcluster.Cluster, source, previous protocol.PeerID) (receiver protocol.PeerID) {
	cluster.WaitUntil("the order names a new receiver", func(ctx context.Context) error {
		err := cluster.Admin.RefreshDirectory(ctx)
		if cluster.Admin.GetSession().AccessTable(func(table *directory.Table) { receiver = table.Orders.GetSalvage(source).Receiver }); receiver == previous {
			return errors.Join(err, errors.New("there is no new order"))
		}
		return nil
	})
	return receiver
}

func TestSalvageChoosesAReceiverWithCapacityAndReplacesAFailedOne(t *testing.T) {
	t.Parallel()
	cluster, source, others, held := startWithRevokedHolder(t)
	limited, unlimited := others[:4], others[4:]
	for index, peer := range limited {
		harness.RestartWithArguments(cluster, peer, []string{"--max-upload=200kbit/s", "--max-storage=1MB"}[index%2])
	}
	waitForAcceptingPeers(cluster, others)
	for _, peer := range limited[:2] {
		harness.ExpectOutputText(t, cluster.RunCommand("salvage", source.ID.String(), "--receiver", peer.ID.String()).ExpectExitCode(4).Stderr, "omit --receiver")
	}

	command := cluster.NewCommand("salvage", source.ID.String(), "--json")
	testassert.RequireNoError(t, command.Start())
	first := waitForSalvageReceiver(cluster, source.ID, 0)
	if !slices.Contains(unlimited, cluster.GetPeer(first)) {
		t.Errorf("the receiver is the limited peer %s", first)
	}
	cluster.GetPeer(first).Kill()
	cluster.StartPeer(source)
	if result := testcluster.ParseJSON[admin.SalvageResult](command.WaitForOutput().ExpectExitCode(0)); result.SalvagedCount != uint64(len(held)) {
		t.Errorf("the result is %+v, expected %d documents", result, len(held))
	}
}

func TestSalvageReturnsToTheOnlyReceiverWithCapacity(t *testing.T) {
	t.Parallel()
	// No document fits on the other peers. A witness hands on what it receives, and so could salvage smaller ones a few at a time.
	cluster, source, others, _ := startWithRevokedHolderOf(t, testcluster.GenerateDocuments("papers", 8, 2_000_000))
	witnesses := cluster.GetWitnesses(0)
	receiver := others[slices.IndexFunc(others, func(peer *testcluster.Peer) bool { return !slices.Contains(witnesses, peer) })]
	for _, peer := range others {
		if peer != receiver {
			harness.RestartWithArguments(cluster, peer, "--max-storage=1MB")
		}
	}
	waitForAcceptingPeers(cluster, others)
	command := cluster.NewCommand("salvage", source.ID.String(), "--json")
	testassert.RequireNoError(t, command.Start())
	waitForSalvageReceiver(cluster, source.ID, 0)
	receiver.Kill()
	waitForSalvageReceiver(cluster, source.ID, receiver.ID)
	cluster.StartPeer(receiver)
	cluster.StartPeer(source)
	if result := testcluster.ParseJSON[admin.SalvageResult](command.WaitForOutput().ExpectExitCode(0)); result.Receiver != receiver.ID {
		t.Errorf("the result is %+v, expected the receiver %s", result, receiver.ID)
	}
}

func TestSalvagePrefersASufficientUplinkToAnUnknownOne(t *testing.T) {
	t.Parallel()
	cluster, source, others, _ := startWithRevokedHolder(t)
	harness.RestartWithArguments(cluster, others[0], "--max-upload=20Mbit/s")
	waitForAcceptingPeers(cluster, others)
	cluster.StartPeer(source)
	result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 0, "salvage", source.ID.String())
	if status := testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), result.Receiver, protocol.GetPeerStatus{})); status.Holder.UplinkLimit == 0 {
		t.Errorf("the receiver %s has an unknown uplink, expected a peer such as %s", result.Receiver, others[0].ID)
	}
}

func TestKnownIssueSalvageOverloadsItsOnlyReceiver(t *testing.T) {
	t.Parallel()
	const uplinkRate = 25_000
	cluster, source, others, _ := startWithRevokedHolder(t)
	for _, peer := range others {
		harness.RestartWithArguments(cluster, peer, fmt.Sprintf("--max-upload=%dbit/s", 8*uplinkRate))
	}
	waitForAcceptingPeers(cluster, others)
	cluster.StartPeer(source)
	result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 0, "salvage", source.ID.String())
	status := testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), result.Receiver, protocol.GetPeerStatus{}))
	var violation error
	if duration := time.Duration(status.Holder.ByteCount/uplinkRate) * time.Second; duration > cluster.Admin.GetSettings().GetEpoch()+protocol.GracePeriod {
		violation = fmt.Errorf("the receiver needs %s to hand off its documents", duration)
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestSalvageEndsAfterTheEmptiedPeerHasStopped(t *testing.T) {
	t.Parallel()
	cluster, source, _, _ := startWithRevokedHolder(t)
	harness.ExpectOutputText(t, cluster.RunCommand("salvage", source.ID.String(), "--timeout", "15s").ExpectExitCode(4).Stderr, "has not reported")
	receiver := waitForSalvageReceiver(cluster, source.ID, 0)
	cluster.StartPeer(source)
	harness.WaitForExitCode(t, cluster, 0, "danger", "--wait", "--data-dir", source.DataDirectory)
	source.Kill()
	if result := harness.RunReportCommand[admin.SalvageResult](t, cluster, 0, "salvage", source.ID.String(), "--timeout", "1m"); result.RecordedCount != 0 {
		t.Errorf("the result is %+v, expected no remaining record", result)
	}
	if actual := waitForSalvageReceiver(cluster, source.ID, receiver); actual != 0 {
		t.Errorf("the revoked peer may still contact %s", actual)
	}
}

func TestSalvageNeedsTheFinalReportBesideAnAbsentHolderWithAFaultyDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 8, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("papers", 1, 8_000_000)
	cluster.PutDocuments(documents)
	faulty := cluster.GetHolder(documents.ListNames()[0])
	faulty.Kill()
	locked := testassert.RequireValue(testassert.RequireValue(datadir.Open(faulty.DataDirectory)).Lock())
	testassert.RequireNoError(t, errors.Join(locked.WriteDamageRecord(holder.DamageRecord{FaultCount: 1}), locked.Close()))
	faulty.Arguments = []string{"--max-upload", "128kbit/s"} // Its handoff outlasts the test.
	cluster.StartPeer(faulty)
	cluster.WaitUntil("the other peers know of the fault", func(context.Context) error {
		for _, peer := range cluster.GetPeers() {
			if peer != faulty && harness.ReadSavedTable(t, peer).Peers.GetFault(faulty.ID) != protocol.RefusalDamagedDisk {
				return fmt.Errorf("peer %d does not", peer.Index)
			}
		}
		return nil
	})
	faulty.Kill()
	source := slices.DeleteFunc(harness.ListNonWitnesses(cluster), func(peer *testcluster.Peer) bool { return peer == faulty })[0]
	harness.KillAndRevokePeers(cluster, source)
	harness.ExpectOutputText(t, cluster.RunCommand("salvage", source.ID.String(), "--timeout", "30s").ExpectExitCode(4).Stderr, "on a faulty disk")
}

// pushSalvageOrder sends an order to every running peer.
func pushSalvageOrder(t *testing.T, cluster *testcluster.Cluster, serial uint64, source, receiver protocol.PeerID) {
	key := testassert.RequireValue(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())).GetOrderSigningKey())
	order := directory.SignOrder(key, protocol.Order{Serial: serial, Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{source, receiver}})
	for _, peer := range cluster.GetPeers() {
		if peer.IsRunning() {
			testassert.RequireValue(session.Call[*protocol.Done](t.Context(), cluster.Admin.GetSession(), peer.ID, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{order}}))
		}
	}
}

func TestRevokeEndsAnInterruptedSalvage(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartWithEmptyPeer(t)
	harness.KillAndRevokePeers(cluster, source)
	pushSalvageOrder(t, cluster, 1, source.ID, cluster.GetWitnesses(0)[0].ID)
	receiver := waitForSalvageReceiver(cluster, source.ID, 0)
	cluster.RunCommand("revoke", source.ID.String(), "--force").ExpectExitCode(0)
	if actual := waitForSalvageReceiver(cluster, source.ID, receiver); actual != 0 {
		t.Errorf("the revoked peer may still contact %s", actual)
	}
}

// startBlockedSalvage returns a running salvage command whose source is stopped, and its receiver.
func startBlockedSalvage(t *testing.T) (cluster *testcluster.Cluster, command *testcluster.Command, source, receiver *testcluster.Peer) {
	cluster, source, _, _ = startWithRevokedHolder(t)
	command = cluster.NewCommand("salvage", source.ID.String(), "--timeout", "90s")
	testassert.RequireNoError(t, command.Start())
	return cluster, command, source, cluster.GetPeer(waitForSalvageReceiver(cluster, source.ID, 0))
}

func TestUnforcedRevokeDoesNotEndASalvage(t *testing.T) {
	t.Parallel()
	cluster, command, source, _ := startBlockedSalvage(t)
	cluster.RunCommand("revoke", source.ID.String()).ExpectExitCode(0)
	cluster.StartPeer(source)
	command.WaitForOutput().ExpectExitCode(0)
}

func TestEndedSalvageReplacesNoReceiver(t *testing.T) {
	t.Parallel()
	cluster, command, source, receiver := startBlockedSalvage(t)
	cluster.RunCommand("revoke", source.ID.String(), "--force").ExpectExitCode(0)
	receiver.Kill()
	if text := command.WaitForOutput().ExpectExitCode(1).Stderr; !strings.Contains(text, "has ended the salvage") || strings.Contains(text, "credentials") {
		t.Errorf("the error is %q, expected the end of the salvage and no advice about credentials", text)
	}
	if actual := waitForSalvageReceiver(cluster, source.ID, receiver.ID); actual != 0 {
		t.Errorf("the revoked peer may still contact %s", actual)
	}
}

func TestDelayedEndOfASalvageOutranksTheReplacementOfItsReceiver(t *testing.T) {
	t.Parallel()
	cluster, command, source, receiver := startBlockedSalvage(t)
	receiver.Kill()
	serial := uint64(protocol.NewTimestamp(time.Now().Add(time.Second)))
	waitForSalvageReceiver(cluster, source.ID, receiver.ID)
	pushSalvageOrder(t, cluster, serial, source.ID, 0)
	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(1).Stderr, "has ended the salvage")
}

func TestRevokeEndsTheSalvageOfAnUnlistedID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	const source protocol.PeerID = 7 // Like a peer whose record 'revoke --absent-for' has removed.
	pushSalvageOrder(t, cluster, 1, source, cluster.GetPeers()[0].ID)
	receiver := waitForSalvageReceiver(cluster, source, 0)
	cluster.RunCommand("revoke", source.String(), "--force").ExpectExitCode(0)
	if actual := waitForSalvageReceiver(cluster, source, receiver); actual != 0 {
		t.Errorf("the revoked peer may still contact %s", actual)
	}
}

func TestKnownIssueSalvageKeepsAReceiverThatItsSourceCannotReach(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, UsesProxy: true, PausesRotation: true})
	source := harness.ListNonWitnesses(cluster)[0]
	harness.FillPeer(t, cluster, source, 1, 100)
	harness.KillAndRevokePeers(cluster, source)
	command := cluster.NewCommand("salvage", source.ID.String(), "--timeout", "30s", "--reply-timeout", "15s")
	testassert.RequireNoError(t, command.Start())
	receiver := cluster.GetPeer(waitForSalvageReceiver(cluster, source.ID, 0))
	cluster.CutLink(source, receiver)
	cluster.StartPeer(source)
	var violation error
	if output := command.WaitForOutput(); output.ExitCode != 0 {
		harness.ExpectOutputText(t, output.Stderr, receiver.ID.String())
		violation = errors.New(output.Stderr)
	}
	others := slices.DeleteFunc(cluster.GetPeers(), func(peer *testcluster.Peer) bool { return peer == source || peer == receiver })
	cluster.RunCommand("salvage", source.ID.String(), "--receiver", others[0].ID.String()).ExpectExitCode(0)
	testassert.ExpectKnownIssue(t, violation)
}
