package identity

import (
	"fmt"
	"time"
)

// ExpiryWarningPeriod is how long before a certificate expires its owner is warned.
const ExpiryWarningPeriod = 30 * 24 * time.Hour

// GetExpiryWarning returns the empty string unless the certificate has expired, or does so within ExpiryWarningPeriod.
func (d Description) GetExpiryWarning() string {
	if time.Until(d.Expiry) >= ExpiryWarningPeriod {
		return ""
	}
	verb := "expires"
	if d.HasExpired() {
		verb = "expired"
	}
	return fmt.Sprintf("the certificate of %s %s %s at %s: an administrator can extend it with 'custody renew'",
		d.Subject.Role, d.Subject.ID, verb, d.Expiry.Format(time.RFC3339))
}
