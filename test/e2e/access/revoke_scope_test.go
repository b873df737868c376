package access

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/core/directory"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestRevokeOfAnInvitationNeedsEveryGroupAndKeepsItsPeerEmpty(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	joiner, witnesses := testassert.RequireValue(cluster.InvitePeer()), cluster.GetWitnesses(0)
	id := joiner.ID.String()
	register := admin.Layout(filepath.Dir(cluster.GetAdminProfilePath())).GetRegister(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())))
	testassert.RequireNoError(t, register.RecordCredentials(admin.Credential{ID: joiner.ID, Role: protocol.RolePeer.String(), Name: "joiner"}))
	harness.KillEachPeer(witnesses)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", id, "--reply-timeout", "2s").ExpectExitCode(4).Stderr, "no majority")
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", id, "--drain", "--reply-timeout", "1s", "--timeout", "10s").ExpectExitCode(4).Stderr, "keeps draining")

	harness.StartEachPeer(cluster, append(witnesses, joiner))
	cluster.WaitForHandoffs(2, documents.ListNames()...)
	if status := testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), joiner.ID, protocol.GetPeerStatus{})); !status.IsEvacuating {
		t.Errorf("the peer that joined during its revocation has status %+v, expected it to accept nothing", status)
	}
	cluster.RunCommand("revoke", id, "--drain").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}

func TestRevokeAbsentForDrainsBeforeItRevokes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	absent := harness.ListNonWitnesses(cluster)[0]
	cluster.StopPeer(absent)
	harness.WaitForListedPeer(cluster, absent, "the peer is absent", func(row admin.Peer) bool { return row.State == admin.StateAbsent })
	revocations := testassert.RequireValue(cluster.Admin.RevokeAbsentPeers(t.Context(), 1, false))
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
		drains := table.Orders.ListOrders(protocol.OrderDrain)
		if len(revocations) != 1 || len(drains) != 1 || !slices.Contains(drains[0].Peers, absent.ID) {
			t.Errorf("the revocations are %+v and the drain orders %+v, expected one of each for %s", revocations, drains, absent.ID)
		}
	})
}

func TestForcedRevokeByAddressSparesASuccessor(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	dead := harness.ListNonWitnesses(cluster)[0]
	listPath := harness.WriteInputFile(t, "gone.txt", testassert.RequireValue(cluster.Admin.GetPeerStatus(t.Context(), dead.ID, protocol.GetPeerStatus{})).Record.Address)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", "--peers", listPath, "--force").ExpectExitCode(2).Stderr, "is running")
	dead.Kill()
	successor := testassert.RequireValue(cluster.InvitePeerAt(dead.Host))
	cluster.StartPeer(successor)
	harness.WaitForListedPeer(cluster, successor, "the successor is listed", func(row admin.Peer) bool { return row.IsReachable })
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", "--peers", listPath, "--force").ExpectExitCode(2).Stderr, successor.ID.String())
}

func TestOrdersThatAnAdministratorGivesDuringItsRevocationStand(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	secondAdministrator := harness.InviteProfile(t, cluster, "admin")
	cluster.PausePeer(harness.ListNonWitnesses(cluster)[0])
	revocation := make(chan testcluster.Output)
	go func() { revocation <- cluster.RunCommand("revoke", secondAdministrator.ID.String()) }()
	var confirmed []protocol.PeerID
	for id := protocol.PeerID(1); cluster.RunCommand("revoke", id.String(), "--force", "--profile", secondAdministrator.Path).ExitCode == 0; id++ {
		confirmed = append(confirmed, id)
	}
	(<-revocation).ExpectExitCode(0)
	testassert.RequireNoError(t, cluster.Admin.GetSession().Synchronize(t.Context(), cluster.GetWitnesses(0)[0].ID))
	cluster.Admin.GetSession().AccessTable(func(table *directory.Table) {
		if voided := slices.DeleteFunc(confirmed, table.Orders.IsRevoked); len(voided) > 0 {
			t.Errorf("the confirmed revocations of %v are void", voided)
		}
	})
}

// revokeBeyondSplit makes secondAdministrator revoke a writer on three peers, which it leaves killed. No other peer has that order.
func revokeBeyondSplit(t *testing.T, cluster *testcluster.Cluster) (secondAdministrator, stolen admin.Invitation, farSide []*testcluster.Peer) {
	secondAdministrator, stolen = harness.InviteProfile(t, cluster, "admin"), harness.InviteProfile(t, cluster, "writer")
	synchronizeOrders(t, cluster)
	others := harness.ListNonWitnesses(cluster)
	farSide, nearSide := others[:3], append(cluster.GetWitnesses(0), others[3:]...)
	reconnectAdmin := cluster.DisconnectAdmin()
	harness.KillEachPeer(nearSide)
	command := cluster.NewCommand("revoke", stolen.ID.String(), "--profile", secondAdministrator.Path)
	command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	command.WaitForOutput().ExpectExitCode(0)
	harness.KillEachPeer(farSide)
	harness.StartEachPeer(cluster, nearSide)
	reconnectAdmin()
	return secondAdministrator, stolen, farSide
}

func TestRevokeOfAnAdministratorWaitsForOrdersBeyondASplit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	reader := harness.InviteProfile(t, cluster, "reader")
	secondAdministrator, stolen, farSide := revokeBeyondSplit(t, cluster)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", secondAdministrator.ID.String(), reader.ID.String()).ExpectExitCode(4).Stderr, "cut off")
	cluster.RunCommand("settings", "set", "rotation=paused", "--profile", secondAdministrator.Path).ExpectExitCode(1)
	harness.WaitForCredential(cluster, cluster.GetAdminProfilePath(), secondAdministrator.ID, false)
	harness.WaitForCredential(cluster, cluster.GetAdminProfilePath(), reader.ID, true)

	harness.StartEachPeer(cluster, farSide)
	harness.WaitForExitCode(t, cluster, 0, "revoke", secondAdministrator.ID.String())
	harness.WaitForCredential(cluster, cluster.GetAdminProfilePath(), stolen.ID, true)
}

func TestRevokeDoesNotMistakeAnUnlistedAdministratorForRevoked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	secondAdministrator, unlisted := harness.InviteProfile(t, cluster, "admin"), strings.Repeat("ab", 8)
	cluster.RunCommand("revoke", unlisted, "--force", "--ca-key", filepath.Join(t.TempDir(), "unmounted.key")).ExpectExitCode(1)
	cluster.RunCommand("revoke", unlisted, "--force", "--profile", secondAdministrator.Path).ExpectExitCode(0)
	harness.ExpectOutputText(t, cluster.RunCommand("revoke", unlisted).ExpectExitCode(2).Stderr, "--force")
	cluster.RunCommand("revoke", unlisted, "--force").ExpectExitCode(0)
	cluster.RunCommand("revoke", unlisted).ExpectExitCode(0)
}

func TestPeerReturnsToServiceOnceItsRevocationIsVoid(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("papers", 40, 2000)
	cluster.PutDocuments(documents)
	source, _ := harness.FindLargestHolder(cluster, documents)
	others := slices.DeleteFunc(harness.ListNonWitnesses(cluster), func(peer *testcluster.Peer) bool { return peer == source })
	neighbor, nearSide := others[0], append(cluster.GetWitnesses(0), others[1:]...)
	secondAdministrator, cacheDirectory := harness.InviteProfile(t, cluster, "admin"), t.TempDir()
	runAsSecondAdministrator := func(arguments ...string) testcluster.Output {
		command := cluster.NewCommand(append(arguments, "--profile", secondAdministrator.Path)...)
		command.Env = append(command.Environ(), "XDG_CACHE_HOME="+cacheDirectory)
		return command.WaitForOutput()
	}
	synchronizeOrders(t, cluster)
	runAsSecondAdministrator("peers").ExpectExitCode(0) // It caches the address of every peer.
	source.Kill()
	neighbor.Kill()
	harness.WaitForExitCode(t, cluster, 0, "revoke", secondAdministrator.ID.String(), "--reply-timeout", "2s")
	harness.KillEachPeer(nearSide)
	cluster.StartPeer(neighbor)
	cluster.WaitUntil("the neighbor has saved the order of the revoked administrator", func(context.Context) error {
		output := runAsSecondAdministrator("revoke", "--force", source.ID.String(), "--reply-timeout", "1s", "--timeout", "8s")
		if !harness.ReadSavedTable(t, neighbor).Orders.IsRevoked(source.ID) {
			return errors.New(output.Stderr)
		}
		return nil
	})
	startRevokedPeer(cluster, source)
	harness.StartEachPeer(cluster, nearSide)
	waitForAcceptingPeers(cluster, others)
	cluster.WaitUntil("the neighbor has discarded the void order", func(context.Context) error {
		if harness.ReadSavedTable(t, neighbor).Orders.IsRevoked(source.ID) {
			return errors.New("its saved table lists the source as revoked")
		}
		return nil
	})

	harness.ExpectOutputText(t, cluster.RunCommand("salvage", source.ID.String()).ExpectExitCode(2).Stderr, "is not revoked")
	waitForAcceptingPeers(cluster, []*testcluster.Peer{source})
	cluster.ExpectDocuments(documents)
	harness.RunOnPeerDirectory(cluster, source, "danger", "--wait").ExpectExitCode(0)
	cluster.ExpectDocuments(documents)
}
