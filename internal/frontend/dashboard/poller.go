package dashboard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/operator/admin"
)

const (
	minPollInterval = time.Second
	// pollIntervalPerPeer limits the dashboard to about 1,000 requests per second, whatever the size of the archive.
	pollIntervalPerPeer = time.Millisecond
	watchTimeout        = 5 * time.Second // The poller stops when no browser has asked for this long.
	surveyTimeout       = 2 * time.Minute
	firstResultTimeout  = 10 * time.Second // Below the request timeout of request.js.
)

var errSurveyPending = errors.New("the survey of the archive has not finished")

// poller surveys the archive for as long as getSnapshot is being called.
type poller struct {
	lifetime context.Context
	surveyor Surveyor
	trends   trends // Used only by the polling goroutine.

	mutex       sync.Mutex
	hasResult   chan struct{} // Closed after the first survey of the polling goroutine; nil while there is none.
	requestedAt time.Time
	latest      *snapshot // Of the latest survey that succeeded.
	staleAt     time.Time // When latest is no longer current.
	err         error     // Of the latest survey.
}

// getSnapshot returns the latest successful survey, marked as stale if its successor has failed or is late.
// If the poller was stopped, it first waits up to maxWait for a new survey.
func (p *poller) getSnapshot(ctx context.Context, maxWait time.Duration) (*snapshot, error) {
	p.mutex.Lock()
	p.requestedAt = time.Now()
	if p.hasResult == nil {
		p.hasResult = make(chan struct{})
		go p.pollWhileWatched(p.hasResult)
	}
	hasResult := p.hasResult
	p.mutex.Unlock()

	select {
	case <-hasResult:
	case <-time.After(maxWait):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestedAt = time.Now()
	var staleCause error
	if p.err != nil || time.Now().After(p.staleAt) {
		staleCause = cmp.Or(p.err, errSurveyPending)
	}
	if p.latest == nil {
		return nil, staleCause
	}
	return p.latest.copyWithAge(staleCause), nil
}

func (p *poller) pollWhileWatched(hasResult chan struct{}) {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	go p.followDirectory(ctx)
	interval := p.pollArchive()
	close(hasResult)
	for concurrency.SleepFor(p.lifetime, interval) == nil && !p.stopIfUnwatched() {
		interval = p.pollArchive()
	}
}

// followDirectory keeps Surveyor.IsReportCurrent up to date while a survey waits for an unresponsive peer.
func (p *poller) followDirectory(ctx context.Context) {
	for concurrency.SleepFor(ctx, minPollInterval) == nil {
		_ = p.surveyor.RefreshDirectory(ctx) // The next survey reports a failure.
	}
}

// pollArchive publishes one survey and returns the interval until the next.
func (p *poller) pollArchive() time.Duration {
	ctx, cancel := context.WithTimeout(p.lifetime, surveyTimeout)
	defer cancel()
	startedAt := time.Now().Round(0) // The monotonic clock can stop while the machine is suspended.
	survey, err := p.surveyor.SurveyArchive(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err != nil || time.Now().After(p.staleAt) {
		p.trends.markGap()
	}
	if p.err = err; err != nil {
		return minPollInterval
	}
	survey.Status.Time = startedAt // Most groups answer at once, while one unresponsive peer delays the end by seconds.
	p.latest = newSnapshot(survey, &p.trends)
	interval := max(minPollInterval, time.Duration(len(survey.Peers))*pollIntervalPerPeer)
	maxExpectedDuration := admin.DefaultReplyTimeout + 2*interval
	p.staleAt = startedAt.Add(min(time.Since(startedAt), maxExpectedDuration) + interval + maxExpectedDuration)
	return interval
}

func (p *poller) stopIfUnwatched() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.requestedAt) < watchTimeout {
		return false
	}
	p.trends.markGap()
	p.hasResult = nil
	return true
}
