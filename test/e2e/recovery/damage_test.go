package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"custody/client"
	"custody/internal/core/recovery"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startPausedGroup has one group, with 200 KB documents below papers/.
func startPausedGroup(t *testing.T, documentCount int) (*testcluster.Cluster, testcluster.Documents) {
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 10, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("papers", documentCount, 200_000)
	cluster.PutDocuments(documents)
	return cluster, documents
}

// waitForAppliedWrites returns once each witness of group 0 has durably applied the writes so far.
func waitForAppliedWrites(t *testing.T, cluster *testcluster.Cluster) {
	connection := cluster.Admin.GetSession()
	// This entry changes nothing, and its append carries the commit index of the earlier ones.
	_, err := session.CallGroup[*protocol.Done](t.Context(), connection, 0, &protocol.Abort{Transfer: 1})
	testassert.RequireNoError(t, err)
	for _, peer := range cluster.GetWitnesses(0) {
		cluster.WaitUntil("a witness has every entry", func(ctx context.Context) error {
			state, err := session.Call[*protocol.ReplicaState](ctx, connection, peer.ID, &protocol.PollReplica{})
			if expected := connection.GetApplied(0).GetIndex(); err == nil && state.LastIndex < expected {
				return fmt.Errorf("its last index is %d, expected %d", state.LastIndex, expected)
			}
			return err
		})
	}
}

// handOffWithoutWipe moves papers/0, and returns its stopped sender as if it had crashed before its wipe.
func handOffWithoutWipe(cluster *testcluster.Cluster) (sender *testcluster.Peer) {
	sender = cluster.GetHolder("papers/0")
	sender.Kill()
	backupPath := cluster.CopyDataDirectory(sender)
	cluster.StartPeer(sender)
	cluster.RunCommand("danger", "--wait", "--data-dir", sender.DataDirectory).ExpectExitCode(0)
	cluster.RestoreDataDirectory(sender, backupPath)
	return sender
}

func expectRescue(t *testing.T, cluster *testcluster.Cluster, documents testcluster.Documents, destroyed ...*testcluster.Peer) {
	t.Helper()
	harness.WaitForExitCode(t, cluster, 0, "verify", "papers")
	cluster.ExpectDocuments(documents)
	cluster.WaitForSingleCopies(len(documents), destroyed...)
}

// expectOrphanedCopy expects that audit and recover-group list the only copy on a peer, that it evacuates, and that it has the contents expected.
func expectOrphanedCopy(t *testing.T, cluster *testcluster.Cluster, peer *testcluster.Peer, expected []byte) (id string) {
	t.Helper()
	// A peer that the recovery has recruited hands off the copy, even in a pause.
	isWitness := slices.Contains(cluster.GetWitnesses(0), peer)
	isExpectedHolder := func(holder protocol.PeerID) bool {
		return holder == peer.ID || isWitness && len(harness.ListPeerCopies(t, cluster.GetPeer(holder))) > 0
	}
	report := testcluster.ParseJSON[admin.AuditReport](cluster.RunCommand("audit", "--recheck", "1s", "--json"))
	if !slices.ContainsFunc(report.Findings, func(found admin.Finding) bool {
		return found.Kind == admin.FindingUndecided && isExpectedHolder(found.Peer)
	}) {
		t.Errorf("the audit has the findings %+v, expected an undecided copy on %s", report.Findings, peer.ID)
	}
	kept := harness.RunReportCommand[recoveryOutput](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss").KeptCopies
	index := slices.IndexFunc(kept, func(listed admin.RecordedCopy) bool { return isExpectedHolder(listed.Holder) })
	if index < 0 {
		t.Fatalf("the recovery lists %+v, expected a kept copy on %s", kept, peer.ID)
	}
	cluster.RunCommand("danger", "--wait", "--data-dir", cluster.GetPeer(kept[index].Holder).DataDirectory).ExpectExitCode(0)
	path := filepath.Join(t.TempDir(), "document")
	harness.ExpectOutputText(t, cluster.RunCommand("recover-group", "0", "--save", kept[index].ID, "--output", path).ExpectExitCode(0).Stdout, "papers/0")
	if actual := testassert.RequireValue(os.ReadFile(path)); !bytes.Equal(actual, expected) {
		t.Fatalf("the saved copy is %.40q, expected %.40q", actual, expected)
	}
	return kept[index].ID
}

func TestReturningHolderRescuesCorruptDocument(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	sender := handOffWithoutWipe(cluster)
	harness.CorruptCurrentCopy(t, cluster, "papers/0", 50)
	cluster.RunCommand("get", "papers/0", "-").ExpectExitCode(4)
	cluster.WaitUntil("the record shows the damage", func(context.Context) error {
		if damage := cluster.StatDocument("papers/0").Damage; damage != client.CodeCorrupt {
			return fmt.Errorf("damage is %s", damage)
		}
		return nil
	})
	cluster.StartPeer(sender)
	expectRescue(t, cluster, documents)
}

func TestRecoverGroupKeepsTheIntactOfTwoCopies(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	sender, witnesses := handOffWithoutWipe(cluster), cluster.GetWitnesses(0)
	harness.CorruptCurrentCopy(t, cluster, "papers/0", 150_000)
	harness.DestroyPeers(cluster, witnesses...)
	cluster.StartPeer(sender)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	expectRescue(t, cluster, documents, witnesses...)
}

// recoverWithUnmountedHolder finishes a recovery while the holder of papers/0 runs without its copies, and then restores them.
func recoverWithUnmountedHolder(t *testing.T, cluster *testcluster.Cluster, destroyed []*testcluster.Peer) (holder *testcluster.Peer) {
	holder = cluster.GetHolder("papers/0")
	holder.Kill()
	harness.DestroyPeers(cluster, destroyed...)
	copiesPath := filepath.Join(holder.DataDirectory, "copies")
	testassert.RequireNoError(t, os.Rename(copiesPath, copiesPath+".unmounted"))
	cluster.StartPeer(holder)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	holder.Kill()
	testassert.RequireNoError(t, errors.Join(os.RemoveAll(copiesPath), os.Rename(copiesPath+".unmounted", copiesPath)))
	cluster.StartPeer(holder)
	return holder
}

func TestRecordedCopyThatReturnsAfterRecoveryIsRescued(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	waitForAppliedWrites(t, cluster)
	destroyed := cluster.GetWitnesses(0)[1:]
	recoverWithUnmountedHolder(t, cluster, destroyed)
	expectRescue(t, cluster, documents, destroyed...)
}

func TestUnrecordedCopyThatReturnsAfterRecoveryIsKept(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	destroyed := cluster.GetWitnesses(0)
	id := expectOrphanedCopy(t, cluster, recoverWithUnmountedHolder(t, cluster, destroyed), documents["papers/0"])
	cluster.RunCommand("get", "papers/0", "-").ExpectExitCode(3)
	holder := testassert.RequireValue(cluster.Admin.ListKeptCopies(t.Context(), 0))[0].Holder
	cluster.RunCommand("revoke", holder.String()).ExpectExitCode(4)
	cluster.RunCommand("recover-group", "0", "--discard", id+"0").ExpectExitCode(3)
	cluster.RunCommand("recover-group", "--all", "--discard-all").ExpectExitCode(2)
	cluster.RunCommand("recover-group", "0", "--discard", id).ExpectExitCode(0)
	cluster.WaitForSingleCopies(0, destroyed...)
}

func TestAuditReportsAKeptCopyThatRotates(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	expectOrphanedCopy(t, cluster, recoverWithUnmountedHolder(t, cluster, cluster.GetWitnesses(0)), documents["papers/0"])
	cluster.ResumeRotation()
	report := testcluster.ParseJSON[admin.AuditReport](cluster.RunCommand("audit", "--recheck", "10m", "--json"))
	if report.UndecidedCount != 1 {
		t.Errorf("the audit reports %d undecided copies, expected 1", report.UndecidedCount)
	}
}

func TestKeptCopyIsSavedAfterItsHandoff(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	holder := recoverWithUnmountedHolder(t, cluster, cluster.GetWitnesses(0))
	expectOrphanedCopy(t, cluster, holder, documents["papers/0"])
	listed := testassert.RequireValue(cluster.Admin.ListKeptCopies(t.Context(), 0))[0]
	harness.WaitForExitCode(t, cluster, 0, "danger", "--wait", "--data-dir", holder.DataDirectory)
	if name, err := cluster.Admin.SaveKeptCopy(t.Context(), listed, filepath.Join(t.TempDir(), "saved")); err != nil || name != "papers/0" {
		t.Fatalf("saved the name %q with error %v, expected papers/0", name, err)
	}
}

func TestRecoverGroupKeepsTheLastReadableVersion(t *testing.T) {
	t.Parallel()
	cluster, documents := startPausedGroup(t, 1)
	first := documents["papers/0"]
	stale, current, _ := harness.LoseGroupAfterOverwrite(cluster, documents)
	testassert.RequireNoError(t, os.Truncate(harness.ListPeerCopies(t, current)[0].Path, 0))
	cluster.StartPeer(stale)
	cluster.StartPeer(current)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	expectOrphanedCopy(t, cluster, stale, first)
	expectUnrecovered(t, cluster, "stat", "papers/0")
	cluster.RunCommand("danger", "--wait", "--data-dir", current.DataDirectory).ExpectExitCode(1)

	cluster.RunCommand("rm", "papers/0").ExpectExitCode(0)
	for _, peer := range []*testcluster.Peer{stale, current} {
		harness.WaitForExitCode(t, cluster, 0, "danger", "--wait", "--data-dir", peer.DataDirectory)
	}
}

func TestListingsAreIncompleteWhileARecordHasNoName(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 3)
	cluster.PutDocuments(testcluster.GenerateDocuments("other", 2, 100))
	harness.CorruptCurrentCopy(t, cluster, "papers/0", 10)
	harness.DestroyPeers(cluster, cluster.GetWitnesses(0)...)
	for range 2 {
		if report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss"); report.NamelessCount != 1 {
			t.Fatalf("the recovery reported %+v, expected one nameless object", report)
		}
	}
	object, gateway := cluster.Client.GetObjectID("papers/0").String(), harness.StartGateway(t, cluster.GetClientProfilePath())
	for _, arguments := range [][]string{{"ls", "papers/"}, {"ls", "other/"}, {"export", "papers", t.TempDir()}, {"verify", "papers"}} {
		harness.ExpectOutputText(t, cluster.RunCommand(arguments...).ExpectExitCode(4).Stderr, "rm --object-id "+object)
	}
	if response := gateway.SendRequest("GET", "/papers?list-type=2", ""); response.Status != 503 {
		t.Fatalf("ListObjects has status %d, expected 503: %s", response.Status, response.Body)
	}
	cluster.RunCommand("get", "papers/1", "-").ExpectExitCode(0)
	if output := cluster.RunCommand("ls").ExpectExitCode(4); !strings.Contains(output.Stderr, "rm --object-id "+object) || !strings.Contains(output.Stdout, "papers/2") {
		t.Fatalf("ls printed %q and %q, expected the other names and object %s", output.Stdout, output.Stderr, object)
	}
	cluster.RunCommand("rm", "papers/1", "--object-id", object).ExpectExitCode(2)
	cluster.RunCommand("rm", "--object-id", object[1:]).ExpectExitCode(2)
	cluster.RunCommand("rm", "--object-id", object).ExpectExitCode(0)
	cluster.RunCommand("rm", "--object-id", object).ExpectExitCode(3)
	if response := gateway.SendRequest("GET", "/papers?list-type=2", ""); response.Status != 200 {
		t.Errorf("ListObjects has status %d after the delete, expected 200: %s", response.Status, response.Body)
	}
	cluster.RunCommand("ls").ExpectExitCode(0)
	cluster.RunCommand("export", "papers", t.TempDir()).ExpectExitCode(0)
}

// recoverWithoutADelete deletes papers/0, the only document of group 0, and rebuilds the group from a survivor that has missed the delete.
func recoverWithoutADelete(t *testing.T, cluster *testcluster.Cluster) {
	witnesses := cluster.GetWitnesses(0)
	waitForAppliedWrites(t, cluster)
	waitForAppliedWrites(t, cluster) // The first entry is now durable on the survivor.
	witnesses[0].Kill()
	cluster.RunCommand("rm", "papers/0").ExpectExitCode(0)
	cluster.WaitForSingleCopies(0, witnesses[0])
	destroyed := slices.DeleteFunc(cluster.GetWitnesses(0), func(peer *testcluster.Peer) bool { return peer == witnesses[0] })
	harness.DestroyPeers(cluster, destroyed...)
	cluster.StartPeer(witnesses[0])
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
}

func TestRecoverGroupListsNoDeletedDocumentAsConfirmed(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 1)
	outputDirectory, gateway := t.TempDir(), harness.StartGateway(t, cluster.GetClientProfilePath())
	cluster.RunCommand("export", "papers", outputDirectory).ExpectExitCode(0)
	confirmedListing := gateway.SendRequest("GET", "/papers?list-type=2", "").Body
	recoverWithoutADelete(t, cluster)

	if output := cluster.RunCommand("ls", "papers/").ExpectExitCode(4); !strings.Contains(output.Stdout, "unrecovered") {
		t.Errorf("ls printed %q, expected an unrecovered row", output.Stdout)
	}
	if output := cluster.RunCommand("export", "papers", outputDirectory); output.ExitCode == 0 {
		t.Errorf("export confirmed the deleted document: %s", output.Stdout)
	}
	if response := gateway.SendRequest("GET", "/papers?list-type=2", ""); response.Status != 200 || response.Body == confirmedListing {
		t.Errorf("ListObjects has status %d and the body %s, expected a marked row", response.Status, response.Body)
	}
	cluster.RunCommand("rm", "papers/0").ExpectExitCode(0)
	cluster.RunCommand("ls", "papers/").ExpectExitCode(0)
}

func TestRecoverGroupWithoutSurvivorOrHolderConfirmsNoAbsenceUntilTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 1)
	holder := cluster.GetHolder("papers/0")
	destroyed := append(cluster.GetWitnesses(0), holder)
	harness.DestroyPeers(cluster, destroyed...)
	for range 2 {
		report := harness.RunReportCommand[recovery.Report](t, cluster, 4, "recover-group", "0", "--accept-lost-writes")
		if !report.IsOpen || len(report.LostHolders) != len(destroyed) || !slices.Contains(report.LostHolders, holder.ID) {
			t.Fatalf("the recovery reported %+v, expected an open group that lacks holder %s", report, holder.ID)
		}
		expectUnrecovered(t, cluster, "get", "papers/0", filepath.Join(t.TempDir(), "document"))
	}
	cluster.RunCommand("ls", "papers/").ExpectExitCode(4)
	added := testcluster.GenerateDocuments("added", 1, 100)
	cluster.PutDocuments(added)
	cluster.ExpectDocuments(added)
	cluster.RunCommand("recover-group", "--all", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	cluster.RunCommand("stat", "papers/0").ExpectExitCode(3)
}
