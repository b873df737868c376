package handoff

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
	"custody/test/testdisk"
)

// exceededTimeout is a timeout that a command cannot wait out, because it is killed first.
var exceededTimeout = (2 * testcluster.Timeout).String()

func waitUntilAbsent(cluster *testcluster.Cluster, peer *testcluster.Peer) {
	harness.WaitForListedPeer(cluster, peer, "the peer is absent", func(row admin.Peer) bool { return !row.AbsentSince.IsZero() })
}

// With one timeout for each document, instead of one for the holder, the commands would be killed.
func TestBulkCommandsReportTheDocumentsOfAFrozenHolder(t *testing.T) {
	t.Parallel()
	const documentCount = 8000
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	cluster.PutDocuments(testcluster.GenerateDocuments("papers", documentCount, 20))
	counts := map[protocol.PeerID]int{}
	for record, err := range cluster.Client.List(t.Context(), client.ListOptions{RecordsOnly: true}) {
		testassert.RequireNoError(t, err)
		counts[record.Holder]++
	}
	holder := slices.MaxFunc(cluster.GetPeers(), func(left, right *testcluster.Peer) int { return counts[left.ID] - counts[right.ID] })
	heldCount, directory := counts[holder.ID], testdisk.MountTmpfs(t, 64<<20).Path // A busy disk needs minutes for the fsyncs.
	cluster.PausePeer(holder)
	type report struct {
		CopiedCount     int `json:"copied_count"`
		UnreadableCount int `json:"unreadable_count"`
		FailedCount     int `json:"failed_count"`
	}
	expectReport := func(exitCode int, expected report, arguments ...string) {
		if actual := harness.RunReportCommand[report](t, cluster, exitCode, arguments...); actual != expected {
			t.Errorf("custody %q reported %+v, expected %+v", arguments, actual, expected)
		}
	}
	expectReport(4, report{UnreadableCount: heldCount}, "verify", "papers")
	waitUntilAbsent(cluster, holder)
	expectReport(4, report{CopiedCount: documentCount - heldCount, FailedCount: heldCount}, "export", "papers", directory)
	cluster.ResumePeer(holder)
	harness.WaitForListedPeer(cluster, holder, "the holder is back", func(row admin.Peer) bool { return row.IsAccepting })
	expectReport(0, report{CopiedCount: heldCount}, "export", "papers", directory)
}

func TestAbsentPeerWithoutDocumentsCausesNoWarningAndNoWait(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, WitnessCount: 5, Epoch: time.Hour})
	witness := cluster.GetWitnesses(0)[0]
	cluster.PausePeer(witness)
	waitUntilAbsent(cluster, witness)
	harness.StoreGeneratedDocuments(cluster, 10)
	if status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status", "--reply-timeout", exceededTimeout); status.Verdict.Code != "healthy" || status.UnreachablePeerCount != 1 {
		t.Errorf("status is %+v, expected a healthy archive with 1 unreachable peer", status)
	}
	report := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit", "--reply-timeout", exceededTimeout)
	if report.CheckedCount != 10 || !report.HasCheckedEveryRecord() || !slices.Equal(report.UnreachablePeers, []protocol.PeerID{witness.ID}) {
		t.Errorf("the audit reported %+v, expected 10 records and the unchecked peer %s", report, witness.ID)
	}
}

func TestStatusBeginsWithAVolunteerInDanger(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	peer := cluster.GetPeers()[0]
	register := admin.Layout(filepath.Dir(cluster.GetAdminProfilePath())).GetRegister(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())))
	testassert.RequireNoError(t, register.RecordCredentials(admin.Credential{ID: peer.ID, Role: "peer", Name: "Ada Roe"}))
	credentials := testassert.RequireValue(register.ListCredentials())
	name := credentials[slices.IndexFunc(credentials, func(credential admin.Credential) bool { return credential.ID == peer.ID })].Name
	cluster.RunCommand("danger", "--wait", "--data-dir", peer.DataDirectory).ExpectExitCode(0)
	expectFirstLine := func(parts ...string) {
		t.Helper()
		line, _, _ := strings.Cut(cluster.RunCommand("status").ExpectExitCode(0).Stdout, "\n")
		for _, part := range append(parts, "FAILED: 1 volunteer reported danger", name, peer.ID.String()) {
			harness.ExpectOutputText(t, line, part)
		}
	}
	expectFirstLine(") at 2", "disk empty")

	peer.Kill()
	expectFirstLine()
	reportedAt := time.Date(2026, time.March, 4, 5, 6, 7, 0, time.UTC)
	testassert.RequireNoError(t, os.Chtimes(filepath.Join(peer.DataDirectory, "state"), reportedAt, reportedAt))
	cluster.StartPeer(peer)
	expectFirstLine("at 2026-03-04T05:06:07Z")
}

func TestInterruptedVerifyPromisesNoResumption(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	directory := t.TempDir()
	for index := range 2000 {
		testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, strconv.Itoa(index)), nil, 0o600))
	}
	// The reports of the absent documents fill the pipe, so the command is still running when the signal arrives.
	command := cluster.NewCommand("verify", "papers", "--against", directory)
	command.Stderr = nil
	stderr := testassert.RequireValue(command.StderrPipe())
	testassert.RequireNoError(t, command.Start())
	testassert.RequireValue(stderr.Read(make([]byte, 1)))
	testassert.RequireNoError(t, command.Process.Signal(os.Interrupt))
	text := string(testassert.RequireValue(io.ReadAll(iotest.OneByteReader(stderr))))
	command.WaitForOutput().ExpectExitCode(1)
	harness.ExpectOutputText(t, text[max(len(text)-200, 0):], "starts from the beginning")
}

func TestAdviceAboutALostDocumentWorksForADepositor(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	profilePath, original := filepath.Join(t.TempDir(), "depositor.toml"), harness.WriteInputFile(t, "letter", "Dear Ada")
	cluster.RunCommand("invite", "--role", "depositor", "--out", profilePath).ExpectExitCode(0)
	cluster.RunCommand("put", "deposits/letter", original, "--profile", profilePath).ExpectExitCode(0)
	harness.CorruptCurrentCopy(t, cluster, "deposits/letter", 50)
	harness.ExpectOutputText(t, cluster.RunCommand("verify", "deposits", "--profile", profilePath).ExpectExitCode(1).Stderr, "with a writer's profile")
	harness.ExpectOutputText(t, cluster.RunCommand("get", "deposits/letter", "-", "--profile", profilePath).ExpectExitCode(4).Stderr, "with a writer's profile")
	harness.ExpectOutputText(t, cluster.RunCommand("put", "deposits/letter", original, "--profile", profilePath).Stderr, "writer")
	harness.ExpectOutputText(t, cluster.RunCommand("import", filepath.Dir(original), "deposits", "--profile", profilePath).Stderr, "writer")
	cluster.RunCommand("import", filepath.Dir(original), "deposits", "--profile", cluster.GetClientProfilePath()).ExpectExitCode(0)
	cluster.RunCommand("verify", "deposits", "--profile", profilePath).ExpectExitCode(0)
}
