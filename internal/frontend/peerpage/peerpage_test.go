package peerpage

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"custody/internal/peer/control"
	"custody/internal/peer/volunteer"
	"custody/internal/protocol"
)

func TestPhaseIsSafeOnlyForAnEmptyPeerThatAcceptsNothing(t *testing.T) {
	const danger = protocol.PeerDanger
	for _, test := range []struct {
		progress volunteer.Progress
		expected phase
	}{
		{volunteer.Progress{IsRunning: true, IsEmpty: true}, phaseRunning},
		{volunteer.Progress{IsRunning: true, IsEmpty: true, State: danger}, phaseSafe},
		{volunteer.Progress{IsEmpty: true, State: danger}, phaseEvacuating},
		{volunteer.Progress{State: danger, Pause: "paused", Obstacle: volunteer.ObstaclePaused}, phaseEvacuating},
		{volunteer.Progress{IsRunning: true, State: danger, CopyCount: 2, ParityCount: 1}, phaseEvacuating},
		{volunteer.Progress{IsRunning: true, State: danger, CopyCount: 1, ParityCount: 1}, phaseOnlyParity},
		{volunteer.Progress{IsRunning: true, State: danger, CopyCount: 1, ParityCount: 1, DamagedLabelCount: 1}, phaseEvacuating},
		{volunteer.Progress{IsRunning: true, State: danger, CopyCount: 1, Damaged: make([]control.DamagedCopy, 1)}, phaseOnlyDamage},
		{volunteer.Progress{Obstacle: volunteer.ObstacleUnresponsive}, phaseUnresponsive},
	} {
		if actual := choosePhase(test.progress); actual != test.expected {
			t.Errorf("the phase is %s for %+v", actual, test)
		}
	}
}

func TestPageForbidsFraming(t *testing.T) {
	response := httptest.NewRecorder()
	newHandler(volunteer.Describer{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://127.0.0.1:1/", nil))
	if policy := response.Header().Get("Content-Security-Policy"); response.Code != http.StatusOK || !strings.Contains(policy, "frame-ancestors 'none'") {
		t.Errorf("the status is %d and the policy %q, expected 200 and frame-ancestors 'none'", response.Code, policy)
	}
}
