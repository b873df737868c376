package transport

import (
	"cmp"
	"context"
	"time"
)

// attempt is one way to obtain a connection.
type attempt[Connection any] func(context.Context) (Connection, error)

type attemptResult[Connection any] struct {
	connection Connection
	err        error
}

// race runs attempts concurrently. A connection that arrives after endRace goes to discard.
type race[Connection any] struct {
	ctx     context.Context
	cancel  context.CancelFunc
	discard func(Connection)
	results chan attemptResult[Connection]
	ended   chan struct{}
}

func newRace[Connection any](ctx context.Context, discard func(Connection)) *race[Connection] {
	ctx, cancel := context.WithCancel(ctx)
	return &race[Connection]{ctx, cancel, discard, make(chan attemptResult[Connection]), make(chan struct{})}
}

func (r *race[Connection]) startAttempt(connect attempt[Connection]) {
	go func() { r.reportResult(connect(r.ctx)) }()
}

func (r *race[Connection]) reportResult(connection Connection, err error) {
	select {
	case r.results <- attemptResult[Connection]{connection, err}:
	case <-r.ended:
		if err == nil {
			r.discard(connection)
		}
	}
}

func (r *race[Connection]) endRace() {
	close(r.ended)
	r.cancel()
}

// raceAttempts starts each attempt when the previous one has failed or has run for delay.
// It returns the first connection, or the first error. attempts must not be empty.
func raceAttempts[Connection any](ctx context.Context, attempts []attempt[Connection], delay time.Duration, discard func(Connection)) (Connection, error) {
	if len(attempts) == 1 {
		return attempts[0](ctx)
	}
	pending := newRace(ctx, discard)
	defer pending.endRace()
	var firstErr error
	for startedCount, failedCount := 0, 0; ; {
		if startedCount < len(attempts) {
			pending.startAttempt(attempts[startedCount])
			startedCount++
		}
		select {
		case result := <-pending.results:
			if result.err == nil {
				return result.connection, nil
			}
			firstErr = cmp.Or(firstErr, result.err)
			if failedCount++; failedCount == len(attempts) {
				return result.connection, firstErr
			}
		case <-time.After(delay):
		}
	}
}
