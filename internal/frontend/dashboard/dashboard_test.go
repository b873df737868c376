package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/core/directory"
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

func (*countingSurveyor) GetArchive() directory.Archive { return directory.Archive{WitnessCount: 5} }

func (s *countingSurveyor) SurveyArchive(context.Context) (*admin.Survey, error) {
	if s.isFailing.Load() {
		return nil, errors.New("no contact replied")
	}
	survey := &admin.Survey{Status: admin.Status{ObjectCount: s.surveyCount.Add(1), Time: time.Now()}}
	for index := range s.peerCount {
		survey.Peers = append(survey.Peers, admin.Peer{ID: protocol.PeerID(index + 1), ObjectCount: int64(index), State: admin.StateDanger})
	}
	return survey, nil
}

func newTestHandler(t *testing.T, surveyor Surveyor, token string) http.Handler {
	t.Helper()
	handler, err := newHandler(t.Context(), Config{Surveyor: surveyor, Token: token})
	if err != nil {
		t.Fatal(err)
	}
	return handler
}

func sendRequest(handler http.Handler, url, token string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	handler.ServeHTTP(response, request)
	return response
}

func TestAccess(t *testing.T) {
	for _, testCase := range []struct {
		serverToken, url, requestToken string
		expectedStatus                 int
	}{
		{"", "http://127.0.0.1:7098/api/overview", "", http.StatusOK},
		{"", "http://[::1]:7098/", "", http.StatusOK},
		{"", "http://localhost/", "", http.StatusOK},
		{"", "http://site.example/api/overview", "", http.StatusForbidden},
		{"", "http://localhost.site.example/", "", http.StatusForbidden},
		{testToken, "https://site.example/", "", http.StatusOK},
		{testToken, "https://site.example/api/overview", testToken, http.StatusOK},
		{testToken, "https://site.example/api/overview", "wrong", http.StatusUnauthorized},
		{testToken, "https://127.0.0.1/api/history", "", http.StatusUnauthorized},
	} {
		response := sendRequest(newTestHandler(t, &countingSurveyor{}, testCase.serverToken), testCase.url, testCase.requestToken)
		if response.Code != testCase.expectedStatus {
			t.Errorf("%+v: status is %d", testCase, response.Code)
		}
	}
	if ValidateToken("", false) == nil || ValidateToken("short", true) == nil {
		t.Error("ValidateToken accepted a missing or short token")
	}
}

func TestResponsesStaySmallWithManyPeers(t *testing.T) {
	handler := newTestHandler(t, &countingSurveyor{peerCount: 12_000}, "")
	for _, path := range []string{"overview", "evacuations", "stranded", "groups", "peers?page=-1", "transfers?page=x"} {
		if response := sendRequest(handler, "http://localhost/api/"+path, ""); response.Code != http.StatusOK || response.Body.Len() > 4096 {
			t.Errorf("%s: status %d with %d bytes, expected 200 with at most 4,096", path, response.Code, response.Body.Len())
		}
	}
	var lastPage page[admin.Peer]
	if err := json.NewDecoder(sendRequest(handler, "http://localhost/api/peers?page=99999", "").Body).Decode(&lastPage); err != nil {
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
			watchers.Go(func() { _, _ = surveys.getSnapshot(t.Context()) })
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
		if latest, err := surveys.getSnapshot(t.Context()); err != nil || latest.overview.Status.ObjectCount != idleCount+1 {
			t.Fatalf("a returning watcher got %+v and error %v, expected a new survey", latest, err)
		}
		surveyor.isFailing.Store(true)
		time.Sleep(2 * minPollInterval)
		if _, err := surveys.getSnapshot(t.Context()); err == nil {
			t.Error("a failed survey returned the outdated snapshot, expected its error")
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
			Groups: []admin.Group{{ID: 7, HasMajority: step.hasMajority}},
		})
	}
	if len(samples) != 2 || samples[0].HandoffRate != 10 || samples[1].HandoffRate != 10 {
		t.Errorf("samples are %+v, expected two with a rate of 10", samples)
	}
}

func TestEvacuationIsCompleteOnlyWhenTheDiskIsEmpty(t *testing.T) {
	var history trends
	for _, step := range []struct {
		peer             admin.Peer
		expectedProgress float64
	}{
		{admin.Peer{State: admin.StateActive, ObjectCount: 98, ReplicaCount: 2}, 0},
		{admin.Peer{State: admin.StateDanger, ObjectCount: 24, ReplicaCount: 1}, 0.75},
		{admin.Peer{State: admin.StateDanger}, maxIncompleteProgress},
		{admin.Peer{State: admin.StateDanger, IsEmpty: true}, 1},
	} {
		if progress := history.trackEvacuation(&step.peer); math.Abs(progress-step.expectedProgress) > 1e-9 {
			t.Errorf("progress of %+v is %v, expected %v", step.peer, progress, step.expectedProgress)
		}
	}
}
