package membership

import (
	"time"

	"custody/internal/protocol"
)

const (
	// absenceCostFactor lets the credit grow only on a peer that runs for more than nine tenths of the time.
	absenceCostFactor = 9
	// longUptimeCredit is more than a peer that sleeps every night can reach.
	longUptimeCredit = 24 * time.Hour
	// maxUptimeCredit lets a server stay preferred after an outage of a day, and a peer that begins to sleep lose that within a week.
	maxUptimeCredit = 14 * 24 * time.Hour
	// maxRecordGap is the longest time between two calls of RecordPresence that counts as uptime.
	maxRecordGap = time.Minute
)

// Uptime measures whether a peer is usually present. It compares only readings of the peer's own wall clock, which,
// unlike the monotonic clock, also advances during a suspend and between two processes. A clock step affects only a preference.
type Uptime struct {
	Credit     time.Duration // The time that the peer has run, less absenceCostFactor times each absence.
	RecordedAt protocol.Timestamp
}

// RecordPresence accounts for the time since the last call.
func (u *Uptime) RecordPresence(now protocol.Timestamp) {
	if elapsed := now.Sub(u.RecordedAt); elapsed > maxRecordGap {
		u.Credit = max(0, u.Credit-absenceCostFactor*min(elapsed, maxUptimeCredit))
	} else if elapsed > 0 {
		u.Credit = min(u.Credit+elapsed, maxUptimeCredit)
	}
	u.RecordedAt = now
}

// IsLong reports whether leaders should prefer the peer as a witness.
func (u *Uptime) IsLong() bool { return u.Credit >= longUptimeCredit }
