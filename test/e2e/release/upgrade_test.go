package release

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// startPreviousArchive starts an archive that the previous release has created, and whose peers all run that release.
func startPreviousArchive(t *testing.T, peerCount int) (c *testcluster.Cluster, binaryPath string) {
	binaryPath = harness.BuildPreviousRelease(t)
	return testcluster.Start(t, testcluster.Options{
		PeerCount: peerCount, GroupCount: 4, InitBinary: binaryPath,
		ConfigurePeers: func(peers []*testcluster.Peer) { testcluster.UseBinary(binaryPath, peers...) },
	}), binaryPath
}

// restartWithBinary restarts one peer at a time. An empty binaryPath selects this release.
func restartWithBinary(c *testcluster.Cluster, binaryPath string, peers ...*testcluster.Peer) {
	for _, peer := range peers {
		c.StopPeer(peer)
		testcluster.UseBinary(binaryPath, peer)
		c.StartPeer(peer)
		c.WaitForFullStrength()
	}
}

func readLog(peer *testcluster.Peer) string {
	return string(testassert.RequireValue(os.ReadFile(peer.LogPath)))
}

func listFindingCodes(t *testing.T, c *testcluster.Cluster) (codes []string) {
	verdict := harness.RunReportCommand[admin.Status](t, c, 0, "status").Verdict
	for _, finding := range append(verdict.OtherFindings, verdict.Finding) {
		codes = append(codes, string(finding.Code))
	}
	return codes
}

// writeInBackground overwrites one document until the returned function is called, which fails the test if a write or read has failed.
func writeInBackground(t *testing.T, c *testcluster.Cluster, documents testcluster.Documents) (stop func()) {
	const name = "load/counter"
	writeCount := 0
	return c.RepeatInBackground(1, 20*time.Millisecond, func(context.Context, int) {
		writeCount++
		documents[name] = fmt.Append(nil, writeCount)
		_, err := harness.PutText(t.Context(), c.Client, name, string(documents[name]), client.PutOptions{})
		actual, readErr := testcluster.ReadDocument(t.Context(), c.Client, name, client.GetOptions{})
		if err := errors.Join(err, readErr); err != nil || string(actual) != string(documents[name]) {
			t.Errorf("write %d reads as %q with the error %v", writeCount, actual, err)
		}
	})
}

func TestFinalizeBesideLateUpgraders(t *testing.T) {
	t.Parallel()
	c, _ := startPreviousArchive(t, 12)
	documents := testcluster.GenerateDocuments("papers", 60, 1000)
	c.PutDocuments(documents)
	// Group 0 keeps only witnesses of the previous release, so no leader of this one can replace them.
	late := c.GetWitnesses(0)
	others := harness.ListNonWitnesses(c)
	late, upgraded := append(late, others[6:]...), others[:6]

	restartWithBinary(c, "", upgraded[:4]...)
	refusal := c.RunCommand("upgrade", "finalize").ExpectExitCode(4)
	harness.ExpectOutputText(t, refusal.Stderr, "4 upgraded peers are dialable and in service, expected at least 6", late[0].ID.String())
	restartWithBinary(c, "", upgraded[4:]...)
	plan := harness.RunReportCommand[admin.Upgrade](t, c, 0, "upgrade", "finalize", "--dry-run")
	if !plan.IsDryRun || plan.ReadyPeerCount != len(upgraded) || len(plan.OutdatedPeers) != len(late) || plan.PendingGroupCount != 4 {
		t.Errorf("the dry run reports %+v, expected %d ready peers, %d outdated ones and 4 pending groups", plan, len(upgraded), len(late))
	}
	if codes := listFindingCodes(t, c); !slices.Contains(codes, "upgrade_unfinished") || slices.Contains(codes, "peers_outdated") {
		t.Errorf("after the refusal and the dry run, status has the findings %v", codes)
	}

	stopWrites := writeInBackground(t, c, documents)
	if result := harness.RunReportCommand[admin.Upgrade](t, c, 0, "upgrade", "finalize"); result.PendingGroupCount != 0 {
		t.Errorf("the command reports %+v, expected no pending group", result)
	}
	c.WaitForSurvey("the late peers are empty, and listed as outdated", func(survey *admin.Survey) bool {
		return !slices.ContainsFunc(late, func(peer *testcluster.Peer) bool {
			row := harness.FindSurveyedPeer(survey, peer.ID)
			return !row.IsEmpty || row.ReplicaCount > 0 || row.State != admin.StateActive || row.Reason != admin.ReasonOutdated
		})
	})
	stopWrites()
	if codes := listFindingCodes(t, c); slices.Contains(codes, "upgrade_unfinished") || !slices.Contains(codes, "peers_outdated") {
		t.Errorf("after the command, status has the findings %v", codes)
	}
	for _, peer := range late {
		harness.ExpectOutputText(t, readLog(peer), "upgrade custody on this machine")
	}
	c.WaitForFullStrength()
	c.WaitForHandoffs(2, documents.ListNames()...)
	c.RunCommand("revoke", "--drain", late[1].ID.String()).ExpectExitCode(0)

	restartWithBinary(c, "", late[0])
	harness.WaitForListedPeer(c, late[0], "the late upgrader holds documents again", func(row admin.Peer) bool { return row.IsAccepting && row.ObjectCount > 0 })
	c.WaitForProtection() // That peer is the fourth beside the witnesses, which parity needs.
	c.ExpectDocuments(documents)
	c.PauseRotation()
	c.WaitForSingleCopies(len(documents))
}

// The pause keeps some documents on a peer that cannot decode a request for their columns.
func TestParityStartsBesideAHolderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c, _ := startPreviousArchive(t, 9)
	c.PauseRotation()
	documents := testcluster.GenerateDocuments("papers", 60, 1000)
	c.PutDocuments(documents)
	late := c.GetHolder("papers/0")
	restartWithBinary(c, "", slices.DeleteFunc(c.GetPeers(), func(peer *testcluster.Peer) bool { return peer == late })...)
	c.RunCommand("upgrade", "finalize").ExpectExitCode(0)
	c.WaitUntil("parity protects the documents of the upgraded peers", func(ctx context.Context) error {
		// The previous release knows no classes, so the members of a stripe may share a holder, and IsProtected may be false for that alone.
		var expected int64
		for record, err := range c.Client.List(ctx, client.ListOptions{RecordsOnly: true}) {
			if err != nil {
				return err
			}
			if record.Holder == late.ID && record.IsProtected {
				return fmt.Errorf("%s on the late peer is protected", record.Name)
			} else if record.Holder == late.ID {
				expected++
			}
		}
		survey, err := c.Admin.SurveyArchive(ctx)
		if err != nil {
			return err
		}
		if actual := survey.Status.UnprotectedCount - survey.Status.WeakCount; actual != expected {
			return fmt.Errorf("%d documents are in no established stripe, expected the %d of the late peer", actual, expected)
		}
		return nil
	})
	for _, peer := range c.GetPeers() {
		if strings.Contains(readLog(peer), "has enough sources") {
			t.Errorf("peer %d has failed a derivation for lack of sources", peer.Index)
		}
	}
	c.ResumeRotation()
	c.WaitForProtection()
	c.ExpectDocuments(documents)
	c.WaitForSingleCopies(len(documents))
}

func TestDowngradedWitnessIsRefusedOnlyAfterTheRaise(t *testing.T) {
	t.Parallel()
	c, binaryPath := startPreviousArchive(t, 7)
	documents := testcluster.GenerateDocuments("papers", 20, 1000)
	c.PutDocuments(documents)
	restartWithBinary(c, "", c.GetPeers()...)
	c.WaitForHandoffs(1, documents.ListNames()...)
	witness := c.GetWitnesses(0)[0]
	restartWithBinary(c, binaryPath, witness)
	c.WaitForHandoffs(1, documents.ListNames()...)
	c.ExpectDocuments(documents)
	restartWithBinary(c, "", witness)

	c.PauseRotation()
	c.RunCommand("upgrade", "finalize").ExpectExitCode(0)
	documents["papers/after"] = []byte("after the raise")
	c.PutDocuments(documents)
	c.WaitForProtection()
	witness = c.GetLeader(0)
	expectRefusal(t, witness, binaryPath)
	c.ExpectDocuments(testcluster.Documents{"papers/after": documents["papers/after"]})
	c.StartPeer(witness)
	c.WaitForFullStrength()
	c.ExpectDocuments(documents)
}

func TestPreviousReleaseRefusesTheWitnessLogOfANewArchive(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	expectRefusal(t, c.GetWitnesses(0)[0], harness.BuildPreviousRelease(t))
	if status := harness.RunReportCommand[admin.Status](t, c, 0, "status"); status.FormatVersion != protocol.NewestFormat {
		t.Errorf("a new archive has format version %d, expected %d", status.FormatVersion, protocol.NewestFormat)
	}
}

// The order stands for the finalize of a later release.
func TestPeerBelowTheTargetServesAndAsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	documents := harness.StoreGeneratedDocuments(c, 10)
	testassert.RequireNoError(t, c.Admin.PublishUpgrade(t.Context(), &admin.Upgrade{FormatVersion: protocol.NewestFormat + 1}))
	c.WaitUntil("doctor asks for an upgrade", func(context.Context) error {
		if output := harness.RunOnPeerDirectory(c, c.GetPeers()[0], "doctor"); !strings.Contains(output.Stdout, "upgrade custody") {
			return errors.New(output.Stdout)
		}
		return nil
	})
	harness.ExpectOutputText(t, c.RunCommand("upgrade", "finalize").ExpectExitCode(2).Stderr, "upgrade custody")
	c.ExpectDocuments(documents)
}

// expectRefusal kills a witness, and expects that binaryPath does not start on its disk.
func expectRefusal(t *testing.T, witness *testcluster.Peer, binaryPath string) {
	t.Helper()
	witness.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, "peer", "--data-dir", witness.DataDirectory, "--listen", witness.Host.Listen.String())
	command.Env = append(command.Environ(), datadir.RuntimeDirectoryVariable+"="+t.TempDir())
	output, _ := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "witness log record") {
		t.Errorf("the previous release ends with %v and prints %q, expected a refusal of the witness log", command.ProcessState, output)
	}
}

func TestBuildsBeforeThePreviousReleaseAreRefused(t *testing.T) {
	t.Parallel()
	obsoletePath := harness.BuildRelease(t, "71a83a0")
	c := testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, InitBinary: obsoletePath})
	documents := testcluster.GenerateDocuments("papers", 20, 1000)
	c.PutDocuments(documents)

	command := exec.CommandContext(t.Context(), obsoletePath, "get", "papers/0", "-", "--profile", c.GetClientProfilePath(), "--timeout", "10s")
	command.Env = append(command.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	output, err := command.CombinedOutput()
	if harness.ExpectOutputText(t, string(output), "before c229af4"); err == nil {
		t.Error("the client of an obsolete build has read a document")
	}

	peer := harness.ListNonWitnesses(c)[0]
	c.StopPeer(peer)
	testcluster.UseBinary(obsoletePath, peer)
	c.StartPeer(peer)
	harness.WaitForListedPeer(c, peer, "the peer is listed as outdated", func(row admin.Peer) bool { return row.Reason == admin.ReasonOutdated })
	c.WaitForHandoffs(3, documents.ListNames()...)
	if copies := harness.ListPeerCopies(t, peer); len(copies) > 0 {
		t.Errorf("the peer of an obsolete build has received %d copies", len(copies))
	}
	c.ExpectDocuments(documents)
}
