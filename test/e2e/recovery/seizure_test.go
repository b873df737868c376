package recovery

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

var (
	raidPeerCount     = flag.Int("raid-peers", 0, "peers of TestRaidOnASixthOfThePeers, which runs only with this flag; at least 100")
	raidGroupCount    = flag.Int("raid-groups", 16, "its groups")
	raidDocumentCount = flag.Int("raid-documents", 20000, "its documents")
)

var riskFlags = []string{"--accept-lost-writes", "--accept-stale", "--accept-decoded"}

// seizureReport is the output of recover.
type seizureReport struct {
	RevokedPeers []protocol.PeerID `json:"revoked_peers"`
	Groups       []struct {
		Group protocol.GroupID
		State string
	}
	Risks []struct {
		Flag          string
		IsAccepted    bool  `json:"is_accepted"`
		DocumentCount int64 `json:"document_count"`
	}
	admin.Losses
}

// raid is an archive of which some peers are destroyed, and others are frozen.
type raid struct {
	*testcluster.Cluster
	t              *testing.T
	documents      testcluster.Documents
	seized, asleep []*testcluster.Peer
	listPath       string
}

// seizeAndStopPeers names every second seized peer by its address, in a file as Windows saves it.
func (r *raid) seizeAndStopPeers() {
	r.PausePeers(slices.Concat(r.seized, r.asleep)...)
	list := "\ufeff# Seized on Monday\r\n"
	for index, peer := range r.seized {
		peer.Kill()
		list += []string{strings.ToUpper(peer.ID.String()), peer.Host.Advertise.String()}[index%2] + "\r\n\r\n"
	}
	r.listPath = filepath.Join(r.t.TempDir(), "seized.txt")
	testassert.RequireNoError(r.t, os.WriteFile(r.listPath, []byte(list), 0o600))
}

func (r *raid) newRecoverCommand(flags ...string) *testcluster.Command {
	return r.NewCommand(append([]string{"recover", "--seized", r.listPath}, flags...)...)
}

func (r *raid) runRecovery(expectedExitCode int, flags ...string) seizureReport {
	r.t.Helper()
	return testcluster.ParseJSON[seizureReport](r.newRecoverCommand(append([]string{"--json"}, flags...)...).WaitForOutput().ExpectExitCode(expectedExitCode))
}

func (r *raid) selectDocumentsExcept(omitted ...[]admin.RecordedCopy) testcluster.Documents {
	documents := maps.Clone(r.documents)
	for _, document := range slices.Concat(omitted...) {
		delete(documents, document.Name)
	}
	return documents
}

func (r *raid) expectRefusedReads(documents []admin.RecordedCopy) {
	r.t.Helper()
	for _, document := range documents {
		if _, err := testcluster.ReadDocument(r.t.Context(), r.Client, document.Name, client.GetOptions{}); !errors.Is(err, client.ErrRefused) {
			r.t.Fatalf("the read of %q has error %v, expected a refusal", document.Name, err)
		}
	}
}

// wakeSleepingPeers gives no further command. It waits until every group has finished its recovery and its rebuilds.
func (r *raid) wakeSleepingPeers() (lostCount int64) {
	for _, peer := range r.asleep {
		r.ResumePeer(peer)
	}
	return r.WaitForSurvey("every recovery and rebuild has finished", func(survey *admin.Survey) bool {
		return !survey.Status.IsPartial && survey.Status.UnreachablePeerCount == 0 && survey.Status.DecodableCount == 0
	}).Status.LostCount
}

func (r *raid) listOtherPeers() []*testcluster.Peer {
	return slices.DeleteFunc(r.GetPeers(), func(peer *testcluster.Peer) bool {
		return slices.Contains(r.seized, peer) || slices.Contains(r.asleep, peer)
	})
}

func listNames(documents []admin.RecordedCopy) (names []string) {
	for _, document := range documents {
		names = append(names, document.Name)
	}
	return names
}

func TestRecoverRestoresGroupZeroBesideASleepingHolder(t *testing.T) {
	t.Parallel()
	r := &raid{t: t, Cluster: testcluster.Start(t, testcluster.Options{PeerCount: 20, GroupCount: 1, Epoch: 4 * time.Second, Parity: true})}
	r.documents = harness.StoreGeneratedDocuments(r.Cluster, 64)
	r.WaitForHandoffs(1, r.documents.ListNames()...)
	r.PauseRotation()
	status := waitForGroupStatus(r.Cluster, "every document survives two holders", func(status *protocol.GroupStatus) bool {
		return status.Parity.UnprotectedCount+status.Parity.UndispersedCount == 0 && status.Parity.ToleratedLossCount >= 2 && status.PendingTransferCount == 0
	})
	slices.SortFunc(status.Holders, func(left, right protocol.HolderLoad) int { return int(right.ObjectCount - left.ObjectCount) })
	r.seized, r.asleep = append([]*testcluster.Peer{r.GetPeer(status.Holders[0].Holder)}, r.GetWitnesses(0)[1:]...), []*testcluster.Peer{r.GetPeer(status.Holders[1].Holder)}
	seizedCount, asleepCount := status.Holders[0].ObjectCount, status.Holders[1].ObjectCount
	r.seizeAndStopPeers()

	report := r.runRecovery(4)
	if len(report.RevokedPeers) != len(r.seized) || len(report.Risks) != len(riskFlags) || report.Groups[0].State != "planned" ||
		report.Risks[0].DocumentCount < int64(len(r.documents))-seizedCount-asleepCount || !slices.Equal(report.UncheckedGroups, []protocol.GroupID{0}) {
		t.Fatalf("without flags the report is %+v, expected three risks with their documents, and no rebuilt group", report)
	}

	interrupted := r.newRecoverCommand(riskFlags...)
	testassert.RequireNoError(t, interrupted.Start())
	waitForGroupStatus(r.Cluster, "the next generation has started", func(status *protocol.GroupStatus) bool { return status.Recovering })
	testassert.RequireNoError(t, interrupted.Process.Signal(syscall.SIGKILL))
	interrupted.WaitForOutput()

	report = r.runRecovery(0, riskFlags...)
	if decoded := report.Risks[len(report.Risks)-1]; decoded.DocumentCount != seizedCount+asleepCount || report.Groups[0].State != "open" ||
		len(report.Lost)+len(report.Waiting) > 0 || report.ExposedCount != seizedCount || !slices.Equal(report.UnreachablePeers, []protocol.PeerID{r.asleep[0].ID}) {
		t.Fatalf("the report is %+v, expected an open group that decodes %d documents of the seized holder and %d of the sleeping one", report, seizedCount, asleepCount)
	}
	r.ExpectDocuments(r.documents)
	r.RunCommand("stat", "papers/absent").ExpectExitCode(3)

	r.ResumeRotation()
	if lostCount := r.wakeSleepingPeers(); lostCount != 0 {
		t.Fatalf("%d documents are lost, expected none", lostCount)
	}
	harness.ExpectWorkingArchive(t, r.Cluster, r.documents, r.seized...)
	harness.ExpectOutputText(t, r.newRecoverCommand().WaitForOutput().ExpectExitCode(0).Stdout, fmt.Sprint("copies of ", seizedCount, " documents"), "Lost documents: 0")
}

func TestRecoverSeparatesLostDocumentsFromThoseOfSleepingPeers(t *testing.T) {
	t.Parallel()
	r := &raid{t: t, Cluster: testcluster.Start(t, testcluster.Options{GroupCount: 1})}
	r.documents = harness.StoreGeneratedDocuments(r.Cluster, 40)
	r.WaitUntil("two peers hold documents", func(context.Context) error {
		r.ResumeRotation()
		r.WaitForSingleCopies(len(r.documents))
		if holders := harness.ListHolders(r.Cluster, r.documents.ListNames()...); len(holders) > 1 {
			r.seized, r.asleep = holders[:1], holders[1:2]
			return nil
		}
		return errors.New("one peer holds all")
	})
	listNamesOn := func(peer *testcluster.Peer) []string {
		return slices.DeleteFunc(r.documents.ListNames(), func(name string) bool { return r.GetHolder(name) != peer })
	}
	lost, waiting := listNamesOn(r.seized[0]), listNamesOn(r.asleep[0])

	var allIDs []string
	for _, peer := range r.GetPeers() {
		allIDs = append(allIDs, peer.ID.String())
	}
	for list, expected := range map[string]string{
		allIDs[0] + "\n00000000000000ff": "is not a peer of the archive", r.seized[0].Host.Advertise.String(): "is running at", strings.Join(allIDs, "\n"): "check the list", "": "lists no peer",
	} {
		command := r.NewCommand("recover", "--seized", "-")
		command.Stdin = strings.NewReader(list)
		harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(2).Stderr, expected)
	}
	r.RunCommand("recover").ExpectExitCode(2)

	r.seizeAndStopPeers()
	report := r.runRecovery(0)
	if !slices.Equal(listNames(report.Lost), lost) || !slices.Equal(listNames(report.Waiting), waiting) || len(report.Groups)+len(report.Risks) > 0 {
		t.Fatalf("the report is %+v, expected %v as lost, %v as waiting, and no recovery", report, lost, waiting)
	}
	r.ExpectDocuments(r.selectDocumentsExcept(report.Lost, report.Waiting))
	if lostCount := r.wakeSleepingPeers(); lostCount != int64(len(lost)) {
		t.Fatalf("status counts %d lost documents, expected %d", lostCount, len(lost))
	}
	expectedEnd := fmt.Sprintf("unreachable peer: 0\nLost documents: %d\n  %s\n", len(lost), strings.Join(lost, "\n  "))
	if output := r.newRecoverCommand().WaitForOutput().ExpectExitCode(0).Stdout; !strings.HasSuffix(output, expectedEnd) {
		t.Fatalf("the output is %q, expected it to end in %q", output, expectedEnd)
	}
}

// chooseTargets takes most witnesses of group 0, and of group 1 so many that only its sleeping witness completes a majority. The others are random.
func (r *raid) chooseTargets() {
	first, second := r.GetWitnesses(0), r.GetWitnesses(1)
	r.seized = first[:len(first)/2+1]
	if second = slices.DeleteFunc(second, func(peer *testcluster.Peer) bool { return slices.Contains(first, peer) }); len(second) > len(first)/2 {
		r.seized, r.asleep = slices.Concat(r.seized, second[:len(first)/2]), second[len(first)/2:][:1]
	}
	others := r.listOtherPeers()
	rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	seizedCount, asleepCount := (*raidPeerCount+5)/6-len(r.seized), *raidPeerCount/10-len(r.asleep)
	r.seized, r.asleep = slices.Concat(r.seized, others[:seizedCount]), slices.Concat(r.asleep, others[seizedCount:][:asleepCount])
}

// maxLostShare bounds the mean loss, which the model puts at 0.02%. A stripe loses its members together, so a small archive exceeds it in some runs.
func TestRaidOnASixthOfThePeers(t *testing.T) {
	if *raidPeerCount == 0 {
		t.Skip("needs -raid-peers")
	}
	const maxLostShare, maxRestorationDuration, deletedCount = 0.0003, 2 * time.Minute, 100
	r := &raid{t: t, Cluster: testcluster.Start(t, testcluster.Options{PeerCount: *raidPeerCount, GroupCount: *raidGroupCount, WitnessCount: 7, Epoch: 30 * time.Second, Parity: true})}
	r.documents = testcluster.GenerateDocuments("papers", *raidDocumentCount, 4096)
	r.PutDocuments(r.documents)
	r.WaitForProtection()
	deletedNames := r.documents.ListNames()[:deletedCount]
	for _, name := range deletedNames {
		testassert.RequireNoError(t, r.Client.Delete(t.Context(), name, client.DeleteOptions{}))
		delete(r.documents, name)
	}
	r.WaitForHandoffs(1, r.documents.ListNames()[:100]...)
	r.chooseTargets()
	r.seizeAndStopPeers()

	startedAt := time.Now()
	report := r.runRecovery(0, riskFlags...)
	t.Logf("%s: the command has ended with the groups %+v, the risks %+v, %d exposed, %d waiting and %d lost documents",
		time.Since(startedAt), report.Groups, report.Risks, report.ExposedCount, len(report.Waiting), len(report.Lost))
	r.ExpectDocuments(r.selectDocumentsExcept(report.Lost, report.Waiting))
	t.Logf("%s: all other documents have been read", time.Since(startedAt))
	if time.Since(startedAt) > maxRestorationDuration || len(report.Groups) == 0 || report.Groups[0].Group != 0 {
		t.Errorf("expected the recovery of group 0, and all reads, within %s", maxRestorationDuration)
	}
	r.expectRefusedReads(report.Lost)

	lostCount := r.wakeSleepingPeers()
	report = r.runRecovery(0)
	t.Logf("%s: the sleeping peers are back, every rebuild has ended, and %d of %d documents are lost", time.Since(startedAt), lostCount, len(r.documents))
	if int64(len(report.Lost)) != lostCount || len(report.Waiting) > 0 || float64(lostCount) > maxLostShare*float64(len(r.documents)) {
		t.Errorf("the report has %d lost and %d waiting documents, expected status's %d, at most a share of %g, and none", len(report.Lost), len(report.Waiting), lostCount, maxLostShare)
	}
	r.ExpectDocuments(r.selectDocumentsExcept(report.Lost))
	r.expectRefusedReads(report.Lost)
	for _, name := range deletedNames {
		if _, err := r.Client.StatRecord(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the deleted document %s has error %v, expected %v", name, err, client.ErrNotFound)
		}
	}
	r.WaitForSingleCopies(len(r.documents), r.seized...)
}
