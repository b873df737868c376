package recovery

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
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

func TestRecoverGroupFromSurvivorThatLacksCommits(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	if code := cluster.RunCommand("recover-group", "0", "--json").ExpectExitCode(1).GetErrorCode(); code != "group_is_alive" {
		t.Fatalf("error.code for a healthy group is %q, expected group_is_alive", code)
	}
	witnesses := cluster.GetWitnesses(0)
	survivor, destroyed := witnesses[0], witnesses[1:]
	survivor.Kill()
	changes := testcluster.Documents{"papers/0": []byte("second version"), "papers/late": []byte("unknown to the survivor")}
	cluster.PutDocuments(changes)
	maps.Copy(documents, changes)
	cluster.ResumeRotation()
	cluster.WaitForHandoffs(1, "papers/1")
	cluster.WaitForSingleCopies(len(documents))
	harness.DestroyPeers(cluster, destroyed...)
	cluster.StartPeer(survivor)

	plan := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--dry-run")
	if !slices.Equal(plan.Survivors, []protocol.PeerID{survivor.ID}) || plan.FoundObjectCount != len(documents) || plan.Generation != 1 {
		t.Fatalf("the dry run reported %+v, expected survivor %s, %d objects and generation 1", plan, survivor.ID, len(documents))
	}
	report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
	if report.IsResumed || report.UnrecoveredCount != 0 {
		t.Fatalf("the recovery reported %+v, expected a new generation without an unrecovered object", report)
	}
	harness.ExpectAdoption(t, cluster, report, len(documents))
	harness.ExpectWorkingArchive(t, cluster, documents, destroyed...)
}

func TestRecoverGroupWithoutSurvivors(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	witnesses := cluster.GetWitnesses(0)
	harness.DestroyPeers(cluster, witnesses...)
	report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
	if len(report.Survivors) != 0 || report.NamelessCount != 0 {
		t.Fatalf("the recovery reported %+v, expected no survivor and no nameless object", report)
	}
	harness.ExpectAdoption(t, cluster, report, len(documents))
	harness.ExpectWorkingArchive(t, cluster, documents, witnesses...)
}

func TestRecoverGroupResumesWhenHolderReturns(t *testing.T) {
	t.Parallel()
	for name, survivorCount := range map[string]int{"one survivor": 1, "no survivor": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, documents := harness.StartRecoveryCluster(t)
			holder, destroyed := cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)[survivorCount:]
			absentCount := len(harness.ListNamesOnPeer(cluster, documents, holder))
			holder.Kill()
			harness.DestroyPeers(cluster, destroyed...)

			report := harness.RunReportCommand[recovery.Report](t, cluster, 4, "recover-group", "0", "--accept-lost-writes")
			if report.IsOpen || !slices.Equal(report.UnreachablePeers, []protocol.PeerID{holder.ID}) {
				t.Fatalf("the recovery reported %+v, expected a closed group that awaits %s", report, holder.ID)
			}
			harness.ExpectAdoption(t, cluster, report, len(documents)-absentCount)
			expectRefusal := func(name string) {
				if _, err := cluster.Client.Stat(t.Context(), name); !errors.Is(err, client.ErrRefused) {
					t.Fatalf("Stat(%s) before the recovery has finished = %v, expected a refusal", name, err)
				}
			}
			expectRefusal("papers/0")
			cluster.StartPeer(holder)
			expectRefusal("papers/absent")
			cluster.RunCommand("audit", "--recheck", "1s").ExpectExitCode(4)

			report = harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
			if !report.IsResumed || report.Generation != 1 || report.AdoptedCount > absentCount || report.UnrecoveredCount != 0 {
				t.Fatalf("the second run reported %+v, expected generation 1 to adopt those of the %d objects that its leader has not", report, absentCount)
			}
			harness.ExpectWorkingArchive(t, cluster, documents, destroyed...)
		})
	}
}

func TestRecoverGroupNeedsAnswersFromMostPeers(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	stopped := cluster.GetWitnesses(0)
	for _, peer := range cluster.GetPeers() {
		if len(stopped) < len(cluster.GetPeers())/2 && !slices.Contains(stopped, peer) {
			stopped = append(stopped, peer)
		}
	}
	for _, peer := range stopped {
		peer.Kill()
	}
	if code := cluster.RunCommand("recover-group", "0", "--json").ExpectExitCode(4).GetErrorCode(); code != "unreachable" {
		t.Fatalf("a recovery that reaches 5 of 10 peers has the error code %q, expected unreachable", code)
	}
	for _, peer := range stopped {
		cluster.StartPeer(peer)
	}
	cluster.ExpectDocuments(documents)
}

// discardOverwrittenVersion expects that the group has kept only the version whose overwrite LoseGroupAfterOverwrite lost.
func discardOverwrittenVersion(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	output := cluster.RunCommand("recover-group", "0", "--discard-all", "--json").ExpectExitCode(0)
	if discarded := testcluster.ParseJSONLines[admin.RecordedCopy](output); len(discarded) != 1 || discarded[0].Name != "papers/0" {
		t.Fatalf("the discarded copies are %+v, expected one of papers/0", discarded)
	}
}

func expectUnrecovered(t *testing.T, cluster *testcluster.Cluster, arguments ...string) {
	t.Helper()
	if code := cluster.RunCommand(append(arguments, "--json")...).ExpectExitCode(4).GetErrorCode(); code != "unrecovered" {
		t.Fatalf("%q has the error code %q, expected unrecovered", arguments, code)
	}
}

func TestRecoverGroupServesNoOlderVersionWhileHolderIsAway(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	stale, current, destroyed := harness.LoseGroupAfterOverwrite(cluster, documents)
	cluster.StartPeer(stale)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes").ExpectExitCode(4)
	path := harness.WriteInputFile(t, "document", "third version")
	expectUnrecovered(t, cluster, "get", "papers/0", path)
	expectUnrecovered(t, cluster, "put", "papers/0", path)
	expectUnrecovered(t, cluster, "rm", "papers/0")

	// The two holders never answer the same run.
	stale.Kill()
	cluster.StartPeer(current)
	var report recovery.Report
	testassert.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--json").Stdout), &report))
	if !report.IsOpen || len(report.UnreachablePeers) > 0 {
		t.Fatalf("the second run reported %+v, expected an open group that has asked every peer", report)
	}
	cluster.ExpectDocuments(testcluster.Documents{"papers/0": documents["papers/0"]})
	cluster.StartPeer(stale)
	if !report.IsFinished { // The names of the documents on that peer are still unread.
		cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	}
	discardOverwrittenVersion(t, cluster)
	harness.ExpectWorkingArchive(t, cluster, documents, destroyed...)
}

func TestRecoverGroupThatAcceptsStaleCopiesAdoptsNewerOnesLater(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	original := testcluster.Documents{"papers/0": documents["papers/0"]}
	stale, current, destroyed := harness.LoseGroupAfterOverwrite(cluster, documents)
	cluster.StartPeer(stale)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-stale").ExpectExitCode(4)
	cluster.ExpectDocuments(original)
	expectUnrecovered(t, cluster, "stat", "papers/absent")
	cluster.StartPeer(current)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	discardOverwrittenVersion(t, cluster)
	harness.ExpectWorkingArchive(t, cluster, documents, destroyed...)
}

func TestRecoverGroupRefusesDocumentWhoseNewestCopyIsUnreadable(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	stale, current, _ := harness.LoseGroupAfterOverwrite(cluster, documents)
	testassert.RequireNoError(t, os.Truncate(filepath.Join(current.DataDirectory, "copies", "objects.v1"), 0))
	cluster.StartPeer(stale)
	cluster.StartPeer(current)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	expectUnrecovered(t, cluster, "stat", "papers/0")
}

func TestRecoverGroupFinishesOnceAnAskedHolderIsRevoked(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	stale, current, _ := harness.LoseGroupAfterOverwrite(cluster, documents)
	cluster.StartPeer(current)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes").ExpectExitCode(4)
	harness.DestroyPeers(cluster, current)
	cluster.StartPeer(stale)
	cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	cluster.RunCommand("get", "papers/0", "-", "--timeout", "2s").ExpectExitCode(4)
}

func TestRecoverGroupWaitsForUnreachableWitnesses(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	witnesses := cluster.GetWitnesses(0)
	for _, peer := range witnesses {
		peer.Kill()
	}
	harness.DestroyPeers(cluster, witnesses[3:]...)
	if code := cluster.RunCommand("recover-group", "0", "--json").ExpectExitCode(4).GetErrorCode(); code != "unreachable" {
		t.Fatalf("a recovery without a majority that is not revoked has the error code %q, expected unreachable", code)
	}
	harness.DestroyPeers(cluster, witnesses[1:3]...)
	report := harness.RunReportCommand[recovery.Report](t, cluster, 4, "recover-group", "0", "--accept-lost-writes")
	if report.IsOpen || !slices.Equal(report.UnreachableWitnesses, []protocol.PeerID{witnesses[0].ID}) {
		t.Fatalf("the recovery reported %+v, expected a closed group that awaits witness %s", report, witnesses[0].ID)
	}
	expectUnrecovered(t, cluster, "stat", "papers/0")
	cluster.StartPeer(witnesses[0])
	report = testcluster.ParseJSON[recovery.Report](harness.WaitForExitCode(t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss", "--json"))
	if report.Generation != 1 || len(report.UnreachableWitnesses) > 0 {
		t.Fatalf("the recovery reported %+v, expected generation 1 with no awaited witness", report)
	}
	harness.ExpectWorkingArchive(t, cluster, documents, witnesses[1:]...)
}

func TestConcurrentRecoveriesOfOneGroupFoundEachGenerationOnce(t *testing.T) {
	t.Parallel()
	const runCount = 6
	cluster, documents := harness.StartRecoveryCluster(t)
	witnesses := cluster.GetWitnesses(0)
	harness.DestroyPeers(cluster, witnesses...)
	var runs sync.WaitGroup
	exitCodes := make([]int, runCount)
	for index := range exitCodes {
		runs.Go(func() {
			exitCodes[index] = cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss", "--timeout", "1m").ExitCode
		})
	}
	runs.Wait()
	bootstrapMembers := map[string]protocol.PeerID{}
	for _, peer := range cluster.GetPeers() {
		log, err := os.ReadFile(peer.LogPath)
		testassert.RequireNoError(t, err)
		for _, match := range regexp.MustCompile(`starting a new generation.*generation\D+(\d+)`).FindAllStringSubmatch(string(log), -1) {
			if earlier, isFounded := bootstrapMembers[match[1]]; isFounded {
				t.Fatalf("peers %s and %s both started generation %s; the exit codes are %v", earlier, peer.ID, match[1], exitCodes)
			}
			bootstrapMembers[match[1]] = peer.ID
		}
	}
	if !slices.Contains(exitCodes, 0) { // The runs may have split the grants.
		cluster.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(0)
	} else if len(bootstrapMembers) == 0 {
		t.Fatalf("no log names a bootstrap member, although the exit codes are %v", exitCodes)
	}
	harness.ExpectWorkingArchive(t, cluster, documents, witnesses...)
}

func TestRecoverGroupSkipsGenerationThatWasClaimedBeforeARestart(t *testing.T) {
	t.Parallel()
	cluster, documents := harness.StartRecoveryCluster(t)
	witnesses := cluster.GetWitnesses(0)
	harness.DestroyPeers(cluster, witnesses...)
	peers := slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(peer *testcluster.Peer) bool { return slices.Contains(witnesses, peer) })
	for _, peer := range peers {
		_, err := session.Call[*protocol.ClaimGrants](t.Context(), cluster.Admin.GetSession(), peer.ID,
			&protocol.ClaimGenerations{Claims: []protocol.GenerationClaim{{Generation: 1, Claimant: 1}}})
		testassert.RequireNoError(t, err)
		peer.Kill()
		directoryPath := filepath.Join(peer.DataDirectory, "directory")
		testassert.RequireNoError(t, errors.Join(os.Remove(directoryPath), os.WriteFile(directoryPath, []byte("damaged"), 0o600)))
		cluster.StartPeer(peer)
	}
	if report := harness.RunReportCommand[recovery.Report](t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss"); report.Generation != 2 {
		t.Fatalf("the recovery reported %+v, expected generation 2", report)
	}
	harness.ExpectWorkingArchive(t, cluster, documents, witnesses...)
}
