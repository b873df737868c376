package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/base/health"
	"custody/internal/frontend/webpage"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const testToken = "0123456789abcdef"

// countingSurveyor reports peerCount peers, and the number of its surveys as the object count.
type countingSurveyor struct {
	peerCount   int
	surveyCount atomic.Int64
	isFailing   atomic.Bool
}

func (s *countingSurveyor) SurveyArchive(context.Context) (*admin.Survey, error) {
	if s.isFailing.Load() {
		return nil, errors.New("no contact replied")
	}
	survey := &admin.Survey{Status: admin.Status{ObjectCount: s.surveyCount.Add(1), Time: time.Now()}}
	for index := range s.peerCount {
		survey.Peers = append(survey.Peers, admin.Peer{
			ID: protocol.PeerID(index + 1), ObjectCount: int64(index), State: admin.StateDanger, IsReachable: true, OverdueCount: 1,
		})
	}
	return survey, nil
}

func (*countingSurveyor) RefreshDirectory(context.Context) error { return nil }

func (*countingSurveyor) IsReportCurrent(admin.ReportBasis) bool { return true }

func newTestHandler(t *testing.T, surveyor Surveyor) http.Handler {
	t.Helper()
	return newHandler(t.Context(), Config{Surveyor: surveyor, Token: testToken})
}

func sendRequest(handler http.Handler, url, token string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	handler.ServeHTTP(response, request)
	return response
}

func TestAccess(t *testing.T) {
	for _, testCase := range []struct {
		url, token     string
		expectedStatus int
	}{
		{"http://127.0.0.1:7098/", "", http.StatusOK},
		{"http://127.0.0.1:7098/api/overview", testToken, http.StatusOK},
		{"http://127.0.0.1:7098/api/overview", "wrong", http.StatusUnauthorized},
		{"http://127.0.0.1:7098/api/peers", "", http.StatusUnauthorized},
		{"http://127.0.0.1:7098/metrics", "", http.StatusUnauthorized},
		{"http://localhost/api/history", "", http.StatusUnauthorized},
		{"http://site.example/api/overview", "", http.StatusUnauthorized},
	} {
		response := sendRequest(newTestHandler(t, &countingSurveyor{}), testCase.url, testCase.token)
		if response.Code != testCase.expectedStatus {
			t.Errorf("%+v: status is %d", testCase, response.Code)
		}
	}
	if webpage.ValidateToken("") == nil || webpage.ValidateToken("short") == nil {
		t.Error("ValidateToken accepted a missing or short token")
	}
}

func TestResponsesStaySmallWithManyPeers(t *testing.T) {
	handler := newTestHandler(t, &countingSurveyor{peerCount: 12_000})
	for _, path := range []string{"overview", "evacuations", "stranded", "groups", "peers?page=-1", "transfers?page=x"} {
		if response := sendRequest(handler, "http://localhost/api/"+path, testToken); response.Code != http.StatusOK || response.Body.Len() > 4096 {
			t.Errorf("%s: status %d with %d bytes, expected 200 with at most 4,096", path, response.Code, response.Body.Len())
		}
	}
	var lastPage page[admin.Peer]
	if err := json.NewDecoder(sendRequest(handler, "http://localhost/api/peers?page=99999", testToken).Body).Decode(&lastPage); err != nil {
		t.Fatal(err)
	}
	if lastPage.PageIndex != 12_000/pageRowCount-1 || lastPage.Rows[pageRowCount-1].ID != 1 {
		t.Errorf("page is %+v, expected the last page, ending with the emptiest peer", lastPage)
	}
}

func TestPollerIsSharedAndRunsOnlyWhileWatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		surveyor := &countingSurveyor{}
		surveys := &poller{lifetime: t.Context(), surveyor: surveyor}
		var watchers sync.WaitGroup
		for range 100 {
			watchers.Go(func() { _, _ = surveys.getSnapshot(t.Context(), firstResultTimeout) })
		}
		watchers.Wait()
		if count := surveyor.surveyCount.Load(); count != 1 {
			t.Fatalf("100 watchers caused %d surveys, expected 1", count)
		}
		time.Sleep(time.Hour) // Advances the simulated clock.
		idleCount := surveyor.surveyCount.Load()
		if expected := int64(watchTimeout / minPollInterval); idleCount != expected {
			t.Fatalf("%d surveys after an hour without watchers, expected %d", idleCount, expected)
		}
		if latest, err := surveys.getSnapshot(t.Context(), firstResultTimeout); err != nil || latest.overview.Status.ObjectCount != idleCount+1 {
			t.Fatalf("a returning watcher got %+v and error %v, expected a new survey", latest, err)
		}
		surveyor.isFailing.Store(true)
		time.Sleep(2 * minPollInterval)
		if latest, err := surveys.getSnapshot(t.Context(), firstResultTimeout); err != nil || !latest.overview.IsStale || latest.overview.Status.Verdict.Level != health.LevelUnknown {
			t.Errorf("a failed survey gave %+v and error %v, expected a stale snapshot with an unknown verdict", latest, err)
		}
	})
}

func TestHandoffRateIgnoresAReturningGroup(t *testing.T) {
	var history trends
	var samples []sample
	for index, step := range []struct {
		handoffCount uint64
		hasMajority  bool
	}{{0, false}, {10, false}, {1_000_020, true}, {1_000_030, true}} {
		samples = history.addSample(&admin.Survey{
			Status: admin.Status{HandoffCount: step.handoffCount, Time: time.Unix(int64(index), 0)},
			Groups: []admin.Group{{ID: 7, HasMajority: step.hasMajority}, {ID: 8, HasMajority: true}},
		})
	}
	if len(samples) != 2 || samples[0].HandoffRate != 10 || samples[1].HandoffRate != 10 || !samples[1].FollowsGap {
		t.Errorf("samples are %+v, expected two with a rate of 10, and a gap between them", samples)
	}
}

func TestEvacuationIsCompleteOnlyWhenTheDiskIsEmpty(t *testing.T) {
	var history trends
	history.trackEvacuation(&admin.Peer{State: admin.StateActive, ObjectCount: 100, ReplicaCount: 2}, &admin.Status{})
	for _, step := range []struct {
		peer             admin.Peer
		expectedProgress float64
	}{
		{admin.Peer{State: admin.StateDanger, IsReachable: true, ObjectCount: 100}, 0},
		{admin.Peer{State: admin.StateDanger, IsReachable: true, ObjectCount: 25, ReplicaCount: 1}, 0.75},
		{admin.Peer{State: admin.StateDanger, IsReachable: true}, maxIncompleteProgress},
		{admin.Peer{State: admin.StateDanger, IsReachable: true, IsEmpty: true}, 1},
	} {
		if progress := *history.trackEvacuation(&step.peer, &admin.Status{}).Progress; math.Abs(progress-step.expectedProgress) > 1e-9 {
			t.Errorf("progress of %+v is %v, expected %v", step.peer, progress, step.expectedProgress)
		}
	}
}

func TestEmptyReportDoesNotOutliveAGap(t *testing.T) {
	var history trends
	status, unreachable := &admin.Status{Time: time.Now()}, &admin.Peer{State: admin.StateDanger}
	history.trackEvacuation(&admin.Peer{State: admin.StateDanger, IsReachable: true, IsEmpty: true}, status)
	if row := history.trackEvacuation(unreachable, status); row.EmptyAt.IsZero() {
		t.Error("EmptyAt is zero in the next survey, expected the time of the report")
	}
	history.markGap()
	if row := history.trackEvacuation(unreachable, status); !row.EmptyAt.IsZero() {
		t.Errorf("EmptyAt is %s after a period without surveys, expected zero", row.EmptyAt)
	}
}

func TestMetricsAreBoundedAndIncludeEveryAlertRuleInput(t *testing.T) {
	metrics := sendRequest(newTestHandler(t, &countingSurveyor{peerCount: 12_000}), "http://localhost/metrics", testToken).Body.String()
	rules, err := os.ReadFile("../../../docs/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`custody_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" gauge") {
			t.Errorf("the metrics lack %s", name)
		}
	}
	if count := strings.Count(metrics, "{peer="); count != maxSlowHolderCount {
		t.Errorf("%d series name a peer, expected %d", count, maxSlowHolderCount)
	}
}

func TestEmptyReportOfASilentPeerNeedsEveryGroup(t *testing.T) {
	var history trends
	history.trackEvacuation(&admin.Peer{State: admin.StateDanger, IsReachable: true, IsEmpty: true}, &admin.Status{Time: time.Now()})
	if row := history.trackEvacuation(&admin.Peer{State: admin.StateDanger}, &admin.Status{IsPartial: true}); !row.EmptyAt.IsZero() {
		t.Errorf("EmptyAt is %s beside a group without a majority, expected zero", row.EmptyAt)
	}
}

// evacuatedSurveyor reports one peer in danger whose disk was empty.
type evacuatedSurveyor struct {
	countingSurveyor
	isReportOutdated atomic.Bool
}

func (*evacuatedSurveyor) SurveyArchive(context.Context) (*admin.Survey, error) {
	survey := &admin.Survey{Peers: []admin.Peer{{ID: 1, State: admin.StateDanger, HasReportedDanger: true, IsReachable: true, IsEmpty: true}}}
	survey.AddVerdict()
	return survey, nil
}

func (s *evacuatedSurveyor) IsReportCurrent(admin.ReportBasis) bool {
	return !s.isReportOutdated.Load()
}

func TestVerdictWithdrawsAnOutdatedReportOfAnEmptyDisk(t *testing.T) {
	surveyor := &evacuatedSurveyor{}
	handler := newTestHandler(t, surveyor)
	for _, step := range []struct {
		isOutdated bool
		expected   string
	}{{false, "disk empty"}, {true, "disk not checked"}} {
		surveyor.isReportOutdated.Store(step.isOutdated)
		if body := sendRequest(handler, "http://localhost/api/overview", testToken).Body.String(); !strings.Contains(body, step.expected) {
			t.Errorf("with isOutdated = %t the overview is %s, expected %q", step.isOutdated, body, step.expected)
		}
	}
}
