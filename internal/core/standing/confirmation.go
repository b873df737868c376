package standing

import (
	"time"

	"custody/internal/core/reactor"
)

// The timeouts are below a client's grace period, so that the view of a peer with a slow sample still arrives in time.
const (
	confirmationTimeout    = 500 * time.Millisecond
	maxConfirmationTimeout = time.Second
)

// confirmation is one call of confirmLease.
type confirmation struct {
	timer *reactor.Timer
	done  func(isConnected bool)
}

// confirmLease passes to done whether most of the sample answered a check that began after this call.
// No clock shows the pause of a virtual machine, so the lease alone may predate a revocation. Concurrent calls share a check.
func (m *Monitor) confirmLease(done func(isConnected bool)) {
	if !m.isConnected() && (m.needsLease() || m.retryCount > 0) {
		done(false)
		return
	}
	timer := m.reactor.RunAfter(m.getConfirmationTimeout(), func() { done(false) })
	if m.confirmations = append(m.confirmations, &confirmation{timer, done}); m.current.hasEnded {
		m.startCheck()
	}
}

func (m *Monitor) getConfirmationTimeout() time.Duration {
	return min(m.reactor.ScaleTimeout(confirmationTimeout), maxConfirmationTimeout)
}

func (m *Monitor) finishConfirmations(round *check) {
	confirmations := round.confirmations
	round.confirmations = nil
	for _, waiting := range confirmations {
		if waiting.timer.IsRunning() {
			waiting.timer.Stop()
			waiting.done(m.lease == round)
		}
	}
	if len(m.confirmations) > 0 {
		m.startCheck()
	}
}
