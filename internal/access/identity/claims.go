package identity

import (
	"crypto/x509"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The claims of a certificate are the query of one URI among its subject alternative names, such as
// "custody:claims?issued_at=1800000000&key_check.archive=0123456789abcdef". Earlier releases ignore
// that URI, and this release ignores unknown claims, so a new claim needs no new format.
const (
	claimsScheme        = "custody"
	claimsName          = "claims"
	issuedAtClaim       = "issued_at" // In Unix seconds.
	keyCheckClaimPrefix = "key_check."
)

// KeyScope names what a set of keys seals.
type KeyScope string

// The scopes.
const (
	ArchiveScope     KeyScope = "archive"     // The archive's sealing key.
	CollectionsScope KeyScope = "collections" // The keyrings in the profile of this certificate.
)

// KeyChecks has a one-way digest of the keys of each scope. The authority signs it into certificates,
// so that a client can tell a wrong key, under which every name would seem absent.
type KeyChecks map[KeyScope]string

// claims is what a certificate states beside its subject and expiry. A certificate of an earlier release has none.
type claims struct {
	issuedAt  time.Time
	keyChecks KeyChecks
}

func (c claims) encodeURI() *url.URL {
	values := url.Values{issuedAtClaim: {strconv.FormatInt(c.issuedAt.Unix(), 10)}}
	for scope, check := range c.keyChecks {
		values.Set(keyCheckClaimPrefix+string(scope), check)
	}
	return &url.URL{Scheme: claimsScheme, Opaque: claimsName, RawQuery: values.Encode()}
}

func parseClaims(certificate *x509.Certificate) claims {
	parsed := claims{keyChecks: KeyChecks{}}
	for _, uri := range certificate.URIs {
		if uri.Scheme != claimsScheme || uri.Opaque != claimsName {
			continue
		}
		values := uri.Query()
		if seconds, err := strconv.ParseInt(values.Get(issuedAtClaim), 10, 64); err == nil {
			parsed.issuedAt = time.Unix(seconds, 0)
		}
		for name := range values {
			if scope, isKeyCheck := strings.CutPrefix(name, keyCheckClaimPrefix); isKeyCheck {
				parsed.keyChecks[KeyScope(scope)] = values.Get(name)
			}
		}
	}
	return parsed
}

// GetKeyChecks returns the key checks of the certificate. They are signed if Load accepts the credentials.
func (c Credentials) GetKeyChecks() KeyChecks {
	certificate, err := parseCertificate(c.Certificate)
	if err != nil {
		return nil
	}
	return parseClaims(certificate).keyChecks
}

// observedKeyChecks has the distinct key checks of verified certificates, by scope. It is safe for concurrent use.
type observedKeyChecks struct {
	mutex  sync.Mutex
	checks map[KeyScope][]string
}

func (o *observedKeyChecks) addCertificate(certificate *x509.Certificate) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.checks == nil {
		o.checks = map[KeyScope][]string{}
	}
	for scope, check := range parseClaims(certificate).keyChecks {
		if !slices.Contains(o.checks[scope], check) {
			o.checks[scope] = append(o.checks[scope], check)
		}
	}
}

// ListObservedKeyChecks returns the distinct key checks of scope in the certificates that peers have presented to this client.
func (i *Identity) ListObservedKeyChecks(scope KeyScope) []string {
	i.observed.mutex.Lock()
	defer i.observed.mutex.Unlock()
	return slices.Clone(i.observed.checks[scope])
}
