package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// expectAgreedDamage compares the lost and stranded documents of status, audit, ls --stranded and /metrics.
func expectAgreedDamage(t *testing.T, cluster *testcluster.Cluster, lostCount, strandedCount int64) {
	t.Helper()
	status := harness.RunReportCommand[admin.Status](t, cluster, 0, "status", "--reply-timeout", "2s")
	audit := testcluster.ParseJSON[admin.AuditReport](cluster.RunCommand("audit", "--json", "--reply-timeout", "1s"))
	listedCount := int64(strings.Count(cluster.RunCommand("ls", "--stranded", "--json").ExpectExitCode(0).Stdout, "\n"))
	actual := []int64{status.LostCount, status.StrandedCount, audit.LostCount + audit.MissingCount + audit.CorruptCount, audit.StrandedCount, listedCount}
	if expected := []int64{lostCount, strandedCount, lostCount, strandedCount, lostCount + strandedCount}; !slices.Equal(actual, expected) {
		t.Errorf("lost and stranded by status, by audit, and their sum by ls are %v, expected %v", actual, expected)
	}
	harness.ExpectOutputText(t, scrapeArchiveMetrics(t, cluster),
		fmt.Sprintf("\ncustody_archive_lost_documents %d\n", lostCount), fmt.Sprintf("\ncustody_archive_stranded_documents %d\n", strandedCount))
}

// scrapeArchiveMetrics returns /metrics of a new dashboard.
func scrapeArchiveMetrics(t *testing.T, cluster *testcluster.Cluster) (metrics string) {
	t.Helper()
	url, kill := harness.StartHTTPServer(t, "dashboard", "--profile", cluster.GetAdminProfilePath())
	defer kill()
	url, token, _ := strings.Cut(url, "/#token=")
	cluster.WaitUntil("the first survey has ended", func(ctx context.Context) error {
		request := testassert.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if metrics = string(body); response.StatusCode != http.StatusOK {
			return errors.New(metrics)
		}
		return err
	})
	return metrics
}

func TestReportsAgreeOnStrandedAndLostDocuments(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 20)
	holder := cluster.GetHolder("papers/0")
	heldCount := int64(len(harness.ListNamesOnPeer(cluster, documents, holder)))
	holder.Kill()
	expectAgreedDamage(t, cluster, 0, heldCount)
	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	expectAgreedDamage(t, cluster, heldCount, 0)
}

func TestBucketMarkersAreNeitherStrandedNorLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	testassert.RequireNoError(t, cluster.Client.CreateBucket(t.Context(), "letters"))
	_, status, err := cluster.Admin.GetGroupStatus(t.Context(), 0, protocol.GetGroupStatus{IncludeHolders: true})
	testassert.RequireNoError(t, err)
	holder := cluster.GetPeer(status.Holders[0].Holder)
	holder.Kill()
	expectAgreedDamage(t, cluster, 0, 0)
	cluster.RunCommand("revoke", holder.ID.String(), "--force").ExpectExitCode(0)
	expectAgreedDamage(t, cluster, 0, 0)
	testassert.RequireValue(cluster.Client.HeadBucket(t.Context(), "letters"))
}

func TestRevokeDryRunListsNoBucketMarker(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	testassert.RequireNoError(t, cluster.Client.CreateBucket(t.Context(), "letters"))
	harness.StoreGeneratedDocuments(cluster, 1)
	var listed []admin.RecordedCopy
	for _, peer := range harness.ListNonWitnesses(cluster) {
		listed = append(listed, harness.RunReportCommand[admin.RevocationPreview](t, cluster, 0, "revoke", "--dry-run", peer.ID.String()).Documents...)
	}
	if len(listed) != 1 || listed[0].Name != "papers/0" {
		t.Errorf("the dry runs list %+v, expected only papers/0", listed)
	}
}

func TestStatusCountsACorruptCopyThatStatHasSeen(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	holder := cluster.GetHolder("papers/0")
	harness.CorruptCurrentCopy(t, cluster, "papers/0", 50)
	if report := harness.RunReportCommand[admin.AuditReport](t, cluster, 1, "audit"); report.CorruptCount != 1 {
		t.Errorf("the audit reported %+v, expected 1 corrupt copy", report)
	}
	cluster.WaitForSurvey("the document is lost", func(survey *admin.Survey) bool {
		cluster.RunCommand("stat", "papers/0")
		return survey.Status.LostCount == 1
	})
	expectAgreedDamage(t, cluster, 1, 0)
	holder.Kill()
	expectAgreedDamage(t, cluster, 1, 0)
}

func TestStatusCountsACopyWithAReadErrorUntilItIsReadable(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, UsesBreakpoints: true})
	harness.StoreGeneratedDocuments(cluster, 3)
	testassert.RequireNoError(t, cluster.Breakpoints.Arm(breakpoint.HolderReadsCopy))
	audit, status := harness.RunReportCommand[admin.AuditReport](t, cluster, 4, "audit"), harness.RunReportCommand[admin.Status](t, cluster, 0, "status")
	listedCount := strings.Count(cluster.RunCommand("ls", "--stranded", "--json").Stdout, "\n")
	if audit.StrandedCount != 3 || status.StrandedCount != 3 || listedCount != 3 || status.LostCount != 0 {
		t.Errorf("audit counts %d stranded documents, ls %d, and status %d and %d lost ones, expected 3 and none",
			audit.StrandedCount, listedCount, status.StrandedCount, status.LostCount)
	}
	harness.ExpectOutputText(t, scrapeArchiveMetrics(t, cluster), "\ncustody_archive_stranded_documents 3\n", "\ncustody_archive_lost_documents 0\n")
	testassert.RequireNoError(t, cluster.Breakpoints.Disarm(breakpoint.HolderReadsCopy))
	cluster.WaitForSurvey("no document is stranded", func(survey *admin.Survey) bool { return survey.Status.StrandedCount == 0 })
}

// An Issuer without a register records nothing, as release 0.1.0 did.
func TestKnownIssueCredentialsOmitsAProfileOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	issuer := testassert.RequireValue(admin.LoadIssuer(testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath())), cluster.GetAuthorityPath()))
	path := filepath.Join(t.TempDir(), "reader.toml")
	id := testassert.RequireValue(issuer.InviteClient(path, protocol.RoleReader))
	cluster.RunCommand("ls", "--profile", path).ExpectExitCode(0)
	var violation error
	if !strings.Contains(cluster.RunCommand("credentials").ExpectExitCode(0).Stdout, id.String()) {
		violation = errors.New("credentials lacks a reader that has access")
	}
	harness.ExpectOutputText(t, cluster.RunCommand("credentials").ExpectExitCode(0).Stderr, "may be incomplete", "0.1.0")
	cluster.RunCommand("renew", path).ExpectExitCode(0)
	harness.ExpectOutputText(t, cluster.RunCommand("credentials").ExpectExitCode(0).Stdout, id.String())
	testassert.ExpectKnownIssue(t, violation)
}

func TestEventsReportsAGapForAGroupThatNeverAnswers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	harness.KillEachPeer(cluster.GetWitnesses(0))
	for _, replyTimeout := range []string{"1s", "1m"} {
		output := cluster.RunCommand("events", "--timeout", "5s", "--reply-timeout", replyTimeout, "--json").ExpectExitCode(0)
		if events := testcluster.ParseJSONLines[admin.Event](output); len(events) != 1 || !events[0].IsGap {
			t.Errorf("the events are %+v with a reply timeout of %s, expected one gap", events, replyTimeout)
		}
	}
}

func TestIncompleteRenewPublishesCredentials(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1})
	secondAdministrator, operator := harness.InviteProfile(t, cluster, "admin"), testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath()))
	offline := testassert.RequireValue(admin.LoadIssuer(operator, cluster.GetAuthorityPath()))
	offline.Register = cluster.GetRegister(operator)
	id := testassert.RequireValue(offline.InviteClient(filepath.Join(t.TempDir(), "writer.toml"), protocol.RoleWriter))
	harness.ListNonWitnesses(cluster)[0].Kill()
	cluster.RunCommand("renew").ExpectExitCode(4)
	harness.WaitForCredential(cluster, secondAdministrator.Path, id, false)
}

func TestConcurrentRostersGiveEachNameOneID(t *testing.T) {
	t.Parallel()
	const nameCount = 50
	cluster, names := testcluster.Start(t, testcluster.Options{PeerCount: 5}), "name\n"
	for index := range nameCount {
		names += fmt.Sprintln("volunteer", index)
	}
	rosterPath, outputDirectory := harness.WriteInputFile(t, "roster.csv", names), t.TempDir()
	var commands sync.WaitGroup
	for range 2 {
		commands.Go(func() {
			cluster.RunCommand("invite", "--role", "peer", "--roster", rosterPath, "--out-dir", outputDirectory)
		})
	}
	commands.Wait()
	if count := strings.Count(cluster.RunCommand("credentials").ExpectExitCode(0).Stdout, "volunteer"); count != nameCount {
		t.Errorf("%d names have %d IDs, expected one each", nameCount, count)
	}
}

func TestLostBucketMarkerBlocksNoEvacuation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	testassert.RequireNoError(t, cluster.Client.CreateBucket(t.Context(), "letters"))
	expected := testassert.RequireValue(cluster.Client.HeadBucket(t.Context(), "letters"))
	getLoad := func() (load protocol.HolderLoad) {
		cluster.WaitUntil("the group answers", func(ctx context.Context) error {
			_, status, err := cluster.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeHolders: true})
			if err == nil {
				load = status.Holders[0]
			}
			return err
		})
		return load
	}
	emptied := cluster.GetPeer(getLoad().Holder)
	emptied.Kill()
	cluster.EmptyDisk(emptied)
	cluster.StartPeer(emptied)
	cluster.RunCommand("revoke", emptied.ID.String(), "--drain").ExpectExitCode(0)

	seized := cluster.GetPeer(getLoad().Holder)
	harness.DestroyPeers(cluster, seized)
	original := harness.WriteInputFile(t, "letter", "Dear Ada")
	cluster.WaitUntil("import stores the marker again", func(ctx context.Context) error {
		cluster.RunCommand("import", filepath.Dir(original), "letters").ExpectExitCode(0)
		testassert.RequireNoError(t, cluster.Client.Delete(ctx, "letters/letter", client.DeleteOptions{}))
		if getLoad().Holder == seized.ID {
			return errors.New("the revoked peer holds it")
		}
		return nil
	})
	if actual := testassert.RequireValue(cluster.Client.HeadBucket(t.Context(), "letters")); !actual.CreatedAt.Equal(expected.CreatedAt) {
		t.Errorf("the bucket is %+v, expected %+v", actual, expected)
	}
}
