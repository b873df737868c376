package peerpage

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"custody/internal/base/health"
	"custody/internal/frontend/webpage"
	"custody/internal/peer/volunteer"
	"custody/internal/protocol"
)

// diagnosisTimeout is below the request timeout of request.js.
const diagnosisTimeout = 10 * time.Second

// phase selects what the page shows first, and which buttons it offers.
type phase string

const (
	phaseRunning      phase = "running"
	phasePausing      phase = "pausing"
	phasePaused       phase = "paused"
	phaseUnresponsive phase = "unresponsive"
	phaseEvacuating   phase = "evacuating"
	phaseOnlyParity   phase = "only_parity"
	phaseOnlyDamage   phase = "only_damage"
	phaseSafe         phase = "safe"
)

// choosePhase reports a safe disk only on the word of the running peer, which has then also removed the addresses of others.
func choosePhase(progress volunteer.Progress) phase {
	isActive := !progress.IsEvacuating()
	switch {
	case isActive && progress.Pause != "":
		return phasePaused
	case isActive && !progress.IsRunning:
		return phaseUnresponsive
	case isActive && progress.IsPausing:
		return phasePausing
	case isActive:
		return phaseRunning
	case progress.IsEmpty && progress.IsRunning:
		return phaseSafe
	case progress.HasOnlyDamagedCopies() && !progress.AwaitsRebuild():
		return phaseOnlyDamage
	case progress.HasOnlyParity():
		return phaseOnlyParity
	}
	return phaseEvacuating
}

func describeOrder(progress volunteer.Progress) string {
	switch {
	case progress.IsRevoked:
		return "The administrator has revoked this peer."
	case progress.IsAlerted:
		return "The administrator's alert has put this peer in danger."
	case progress.IsDraining:
		return "The administrator is retiring this peer."
	}
	return ""
}

type status struct {
	ID                 protocol.PeerID `json:"id"`
	Phase              phase           `json:"phase"`
	State              string          `json:"state"`
	IsEvacuating       bool            `json:"is_evacuating"`
	Order              string          `json:"order"` // The administrator's order that causes the evacuation, as a sentence.
	IsStateUnconfirmed bool            `json:"is_state_unconfirmed"`
	IsPauseRecorded    bool            `json:"is_pause_recorded"`
	Pause              string          `json:"pause"`
	Outlook            string          `json:"outlook"`    // Of an evacuation, like the next.
	SentShare          float64         `json:"sent_share"` // From 0 to 1.

	DocumentCount     int   `json:"document_count"`
	DocumentByteCount int64 `json:"document_byte_count"`
	ParityCount       int   `json:"parity_count"`
	ParityByteCount   int64 `json:"parity_byte_count"`
	ReplicaCount      int   `json:"replica_count"`
	TrafficByteCount  int64 `json:"traffic_byte_count"`
	TrafficLimit      int64 `json:"traffic_limit"` // Zero for none.
}

type diagnosis struct {
	Verdict health.Verdict    `json:"verdict"`
	Checks  []volunteer.Check `json:"checks"`
}

type api struct {
	volunteer.Describer

	monitorMutex sync.Mutex
	monitor      *volunteer.Monitor
}

func newAPI(describer volunteer.Describer) http.Handler {
	a := &api{Describer: describer, monitor: volunteer.NewMonitor(describer.Directory)}
	mux := http.NewServeMux()
	mux.Handle("GET /api/status", serveView(a.getStatus))
	mux.Handle("GET /api/diagnosis", serveView(a.getDiagnosis))
	mux.Handle("POST /api/danger", serveAction(func() error {
		return volunteer.RecordState(a.Directory, func(protocol.PeerState) protocol.PeerState { return protocol.PeerDanger })
	}))
	mux.Handle("POST /api/clear-danger", serveAction(func() error {
		return volunteer.RecordState(a.Directory, func(previous protocol.PeerState) protocol.PeerState {
			if previous == protocol.PeerDanger {
				return protocol.PeerActive
			}
			return previous // Only the command cancels a departure.
		})
	}))
	mux.Handle("POST /api/pause", serveAction(func() error { return a.Directory.RecordPause(true) }))
	mux.Handle("POST /api/resume", serveAction(func() error { return a.Directory.RecordPause(false) }))
	return mux
}

func serveView[View any](getView func(context.Context) (View, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if view, err := getView(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
		} else {
			webpage.WriteJSON(response, view)
		}
	}
}

// serveAction answers once the action is durable. The page's next request for the status makes the peer apply it.
func serveAction(record func() error) http.HandlerFunc {
	return serveView(func(context.Context) (struct{}, error) { return struct{}{}, record() })
}

func (a *api) getStatus(ctx context.Context) (status, error) {
	a.monitorMutex.Lock()
	defer a.monitorMutex.Unlock()
	progress, err := a.monitor.GetProgress(ctx)
	if err != nil {
		return status{}, err
	}
	view := status{
		ID: a.Directory.Identity.ID, Phase: choosePhase(progress), State: progress.State.String(), IsStateUnconfirmed: progress.IsStateUnconfirmed,
		IsEvacuating: progress.IsEvacuating(), Order: describeOrder(progress),
		IsPauseRecorded: a.Directory.IsPauseRecorded(), Pause: progress.Pause,
		DocumentCount: progress.GetDocumentCount(), DocumentByteCount: progress.ByteCount - progress.ParityByteCount,
		ParityCount: progress.ParityCount, ParityByteCount: progress.ParityByteCount, ReplicaCount: progress.ReplicaCount,
		TrafficByteCount: int64(progress.Traffic.Used), TrafficLimit: int64(progress.Traffic.Limit),
	}
	switch {
	case !view.IsEvacuating:
		a.monitor = volunteer.NewMonitor(a.Directory) // The rate and the stalls of an evacuation count from its start.
	case view.Phase == phaseOnlyDamage:
		view.Outlook = fmt.Sprintf("Run `%s` for their list, and give that to the administrator.", a.FormatCommand("danger --wait"))
	case view.Phase != phaseSafe:
		view.Outlook = a.DescribeOutlook(progress)
	}
	if progress.PeakByteCount > 0 {
		view.SentShare = 1 - float64(progress.ByteCount)/float64(progress.PeakByteCount)
	}
	return view, nil
}

func (a *api) getDiagnosis(ctx context.Context) (diagnosis, error) {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	result, err := volunteer.Diagnose(ctx, a.Directory, volunteer.TrustScrubbing)
	return diagnosis{result.GetVerdict(), result.Checks}, err
}
