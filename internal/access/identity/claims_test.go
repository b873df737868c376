package identity

import (
	"maps"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRenewalKeepsTheKeyChecksOfOtherScopes(t *testing.T) {
	authority, expiry := testassert.RequireValue(CreateAuthority()), time.Now().Add(time.Hour)
	issuer := authority.CopyWithKeyChecks(KeyChecks{ArchiveScope: "00", "collection/Zoë & co": "11"})
	credentials := testassert.RequireValue(issuer.Issue(protocol.Caller{ID: 1, Role: protocol.RoleReader}, expiry))
	for _, renewer := range []*Authority{authority.CopyWithKeyChecks(KeyChecks{ArchiveScope: "22"}), authority} {
		credentials.Certificate = testassert.RequireValue(renewer.Renew(credentials.Certificate, expiry))
		if actual, expected := credentials.GetKeyChecks(), (KeyChecks{ArchiveScope: "22", "collection/Zoë & co": "11"}); !maps.Equal(actual, expected) {
			t.Errorf("the key checks are %v, expected %v", actual, expected)
		}
	}
}

func TestWarningPeriodFollowsTheLifetime(t *testing.T) {
	const day = 24 * time.Hour
	authority := testassert.RequireValue(CreateAuthority())
	for lifetime, expectedPeriod := range map[time.Duration]time.Duration{DefaultLifetime: 30 * day, 30 * day: 7*day + day/2, 3 * day: 2 * day} {
		credentials := testassert.RequireValue(authority.Issue(protocol.Caller{ID: 1, Role: protocol.RoleReader}, time.Now().Add(lifetime)))
		description := testassert.RequireValue(DescribeCertificate(credentials.Certificate))
		start := description.Expiry.Add(-expectedPeriod)
		if description.GetExpiryWarning() != "" || description.IsExpiring(start.Add(-time.Minute), ownerWarningPeriod) || !description.IsExpiring(start.Add(time.Minute), ownerWarningPeriod) {
			t.Errorf("the warning of a lifetime of %s does not start %s before the expiry", lifetime, expectedPeriod)
		}
	}
	if earlier := (Description{Expiry: time.Now().Add(29 * day)}); earlier.GetExpiryWarning() == "" {
		t.Error("a certificate without a time of issue has no warning 29 days before its expiry")
	}
}
