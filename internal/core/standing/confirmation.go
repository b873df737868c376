package standing

import (
	"time"

	"custody/internal/base/tokenbucket"
)

// Each check that clients start takes one token, because it costs up to directory.SampleSize calls, and any number of clients may ask.
var confirmationBudget = tokenbucket.Bucket{Capacity: 10, RefillInterval: time.Second}

// confirmLease passes to done whether most of the sample answered a check that began after this call.
// No clock shows the pause of a virtual machine, so the lease alone may predate a revocation.
// Concurrent calls share a check, and a slow sample only delays done.
func (m *Monitor) confirmLease(done func(isConnected bool)) {
	if m.hasFailedCheck() || len(m.confirmations) == maxHeldCount {
		done(false)
		return
	}
	m.confirmations = append(m.confirmations, done)
	m.scheduleConfirmation()
}

func (m *Monitor) hasFailedCheck() bool {
	return m.isRevoked() || m.retryCount > 0 && !m.current.awaitsLateReplies
}

func (m *Monitor) scheduleConfirmation() {
	if len(m.confirmations) > 0 && m.current.hasEnded && m.retryCount == 0 {
		m.checkTimer.RunWithin(m.confirmationBudget.GetDelay(m.reactor.GetNow()))
	}
}

// takeConfirmations returns the calls of confirmLease that a new check answers, and charges that check to the budget.
func (m *Monitor) takeConfirmations() (confirmations []func(bool)) {
	confirmations, m.confirmations = m.confirmations, nil
	if len(confirmations) > 0 {
		m.confirmationBudget.ChargeTokens(m.reactor.GetNow(), 1)
	}
	if m.current != nil {
		confirmations = append(confirmations, m.current.confirmations...)
	}
	return confirmations
}

// resolveConfirmations does not wait for the rest of the sample if most of a majority is connected, and so has not just returned.
func (m *Monitor) resolveConfirmations() {
	round := m.current
	isConnected := m.lease == round || round.isMajority(round.answeredCount) && 2*len(round.connected) > round.answeredCount
	if !isConnected && !m.hasFailedCheck() {
		return
	}
	if !isConnected {
		round.confirmations, m.confirmations = append(round.confirmations, m.confirmations...), nil
	}
	for _, done := range round.confirmations {
		done(isConnected)
	}
	round.confirmations = nil
	m.scheduleConfirmation()
}
