package dashboard

import (
	"context"
	"sync"
	"time"

	"custody/internal/base/concurrency"
)

const (
	minPollInterval = time.Second
	// pollIntervalPerPeer limits the dashboard to about 1,000 requests per second, whatever the size of the archive.
	pollIntervalPerPeer = time.Millisecond
	watchTimeout        = 5 * time.Second // The poller stops when no browser has asked for this long.
	surveyTimeout       = 2 * time.Minute
)

// poller surveys the archive for as long as getSnapshot is being called.
type poller struct {
	lifetime context.Context
	surveyor Surveyor
	trends   trends // Used only by the polling goroutine.

	mutex       sync.Mutex
	hasResult   chan struct{} // Closed after the first survey of the polling goroutine; nil while there is none.
	requestedAt time.Time
	latest      *snapshot
	err         error
}

// getSnapshot returns the result of the latest survey. If the poller was
// stopped, it waits for a new survey instead of returning an outdated one.
func (p *poller) getSnapshot(ctx context.Context) (*snapshot, error) {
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
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestedAt = time.Now()
	return p.latest, p.err
}

func (p *poller) pollWhileWatched(hasResult chan struct{}) {
	interval := p.pollArchive()
	close(hasResult)
	for concurrency.SleepFor(p.lifetime, interval) == nil && !p.stopIfUnwatched() {
		interval = p.pollArchive()
	}
}

// pollArchive publishes one survey and returns the interval until the next.
func (p *poller) pollArchive() time.Duration {
	ctx, cancel := context.WithTimeout(p.lifetime, surveyTimeout)
	defer cancel()
	var latest *snapshot
	interval := minPollInterval
	startedAt := time.Now()
	survey, err := p.surveyor.SurveyArchive(ctx)
	if err == nil {
		survey.Status.Time = startedAt // Most groups answer at once, while one unresponsive peer delays the end by seconds.
		latest = newSnapshot(survey, p.surveyor.GetArchive().WitnessCount, &p.trends)
		interval = max(interval, time.Duration(len(survey.Peers))*pollIntervalPerPeer)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latest, p.err = latest, err
	return interval
}

func (p *poller) stopIfUnwatched() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.requestedAt) < watchTimeout {
		return false
	}
	p.trends.clearSeries()
	p.hasResult = nil
	return true
}
