package identity

import (
	"fmt"
	"time"
)

const (
	// ownerWarningPeriod is how long before a certificate expires its owner is warned, unless its lifetime is short.
	ownerWarningPeriod = 30 * 24 * time.Hour
	// A warning covers at most one of warnedLifetimeDivisor parts of a lifetime. One that starts on the first day would be ignored.
	warnedLifetimeDivisor = 4
	// minWarningPeriod leaves time to reach an administrator, whatever the lifetime.
	minWarningPeriod = 2 * 24 * time.Hour
)

// IsExpiring reports whether the certificate has expired at now, or does so within period. A short lifetime shortens the period.
func (d Description) IsExpiring(now time.Time, period time.Duration) bool {
	lifetime := d.Expiry.Sub(d.IssuedAt) // It saturates if IssuedAt is unknown.
	return d.Expiry.Sub(now) < min(period, max(lifetime/warnedLifetimeDivisor, minWarningPeriod))
}

// GetExpiryWarning returns the empty string unless the certificate has expired, or does so soon.
func (d Description) GetExpiryWarning() string {
	if !d.IsExpiring(time.Now(), ownerWarningPeriod) {
		return ""
	}
	verb := "expires"
	if d.HasExpired() {
		verb = "expired"
	}
	return fmt.Sprintf("the certificate of %s %s %s at %s: an administrator can extend it with 'custody renew'",
		d.Subject.Role, d.Subject.ID, verb, d.Expiry.Format(time.RFC3339))
}
