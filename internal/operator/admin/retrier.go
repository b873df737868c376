package admin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/internal/base/concurrency"
	"custody/internal/core/reactor"
	"custody/internal/network/fanout"
	"custody/internal/network/session"
)

const (
	// maxAttemptCount bounds the repetitions of a request whose target answers pings in between.
	maxAttemptCount = 3
	// maxPingInterval bounds the pause between the pings of a target that fails at once, such as a stopped peer.
	maxPingInterval = 4 * time.Second
)

// retryPolicy describes how to find out whether a peer or group is down.
type retryPolicy[ID comparable] struct {
	period       time.Duration // How long a target is pinged after a failure.
	maxPingCount int           // Pings in progress, over all targets.
	sendPing     func(context.Context, ID) error
	isTransient  func(error) bool // Must be false for nil.
}

// retrier repeats the requests to peers or to groups that fail transiently. After a failure it pings the target,
// and all requests to that target wait. A target that answers no ping within the period is down, and every later
// request to it fails at once. So a dead target costs one period, however many requests it has.
type retrier[ID comparable] struct {
	retryPolicy[ID]
	lifetime  context.Context
	pingSlots *semaphore.Weighted

	mutex   sync.Mutex
	outages map[ID]*outage
}

// outage is the state of a target that has failed and has not answered since.
type outage struct {
	decided chan struct{}
	err     error // Set before decided is closed, if the target is down.
}

// newRetrier returns a retrier whose pings end with lifetime.
func newRetrier[ID comparable](lifetime context.Context, policy retryPolicy[ID]) *retrier[ID] {
	return &retrier[ID]{
		retryPolicy: policy, lifetime: lifetime, pingSlots: semaphore.NewWeighted(int64(policy.maxPingCount)), outages: map[ID]*outage{},
	}
}

// runRequest calls send, which must be idempotent, until its result is not transient or target is down.
// A nil retrier calls it once.
func (r *retrier[ID]) runRequest(ctx context.Context, target ID, send func() error) error {
	if r == nil {
		return send()
	}
	for attempt := 1; ; attempt++ {
		if err := r.waitForTarget(ctx, target); err != nil {
			return err
		}
		err := send()
		if !r.isTransient(err) || ctx.Err() != nil {
			return err
		}
		if attempt == maxAttemptCount {
			r.markDown(target, err)
			return err
		}
		r.beginOutage(target, err)
	}
}

// probeTargets pings each target, so that the outages of all unresponsive ones overlap. It fails if this machine cannot tell which those are.
func (r *retrier[ID]) probeTargets(
	ctx context.Context, connection *session.Session, targets []ID, newCall func(ID) fanout.Call, onFailure func(ID, error),
) error {
	return concurrency.VisitItems(ctx, targets, r.maxPingCount, func(ctx context.Context, _ int, target ID) error {
		_, err := session.RunPacedCall(ctx, connection, newCall(target), func(ctx context.Context) (struct{}, error) {
			return struct{}{}, r.sendPing(ctx, target)
		})
		if selectLocalFailure(err) == nil && r.isTransient(err) {
			onFailure(target, err)
		}
		return selectLocalFailure(err)
	})
}

// markDown makes every later request to target fail with err.
func (r *retrier[ID]) markDown(target ID, err error) {
	final := &outage{decided: make(chan struct{}), err: err}
	close(final.decided)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outages[target] = final
}

// listDownTargets omits the targets that are still being pinged.
func (r *retrier[ID]) listDownTargets() (targets []ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for target, current := range r.outages {
		select {
		case <-current.decided:
			targets = append(targets, target)
		default:
		}
	}
	return targets
}

// waitForTarget returns nil unless target is down or ctx ends.
func (r *retrier[ID]) waitForTarget(ctx context.Context, target ID) error {
	r.mutex.Lock()
	current := r.outages[target]
	r.mutex.Unlock()
	if current == nil {
		return nil
	}
	select {
	case <-current.decided:
		return current.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// beginOutage starts to ping target in the background, unless it has an outage already.
func (r *retrier[ID]) beginOutage(target ID, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.outages[target] != nil {
		return
	}
	current := &outage{decided: make(chan struct{})}
	r.outages[target] = current
	go func() {
		defer close(current.decided)
		if !r.pingUntilAnswered(target) {
			current.err = cause
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.outages[target] == current {
			delete(r.outages, target)
		}
	}()
}

// pingUntilAnswered reports whether target answered within the period, which excludes the wait for a ping slot.
// It uses at most half of the time until the deadline of lifetime, so that the caller can still finish.
func (r *retrier[ID]) pingUntilAnswered(target ID) bool {
	ctx := r.lifetime
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	backoff := reactor.Backoff{Min: minPollInterval, Max: maxPingInterval}
	for remaining, pingCount := r.period, 0; remaining > 0; pingCount++ {
		pause := min(backoff.GetDelay(pingCount), remaining/2)
		if concurrency.SleepFor(ctx, pause) != nil || r.pingSlots.Acquire(ctx, 1) != nil {
			return false
		}
		startedAt := time.Now()
		pingContext, cancel := context.WithTimeout(ctx, remaining-pause)
		err := r.sendPing(pingContext, target)
		cancel()
		r.pingSlots.Release(1)
		if !r.isTransient(err) {
			return true
		}
		remaining -= max(pause, minPollInterval) + time.Since(startedAt)
	}
	return false
}
