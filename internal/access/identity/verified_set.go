package identity

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"

	"custody/internal/protocol"
)

// maxVerifiedCount covers a peer's clients, and the peers to which it connects again after a split.
const maxVerifiedCount = 768

// verifiedSet has the digests of certificates that passed verifyIssuer, which is a tenth of a handshake.
// That result never changes. Expiry, revocation and possession of the key are checked in every handshake.
type verifiedSet struct {
	mutex   sync.Mutex
	digests map[[sha256.Size]byte]bool
}

// verifyIssuerOnce is verifyIssuer for this identity's authority.
func (i *Identity) verifyIssuerOnce(certificate *x509.Certificate) (protocol.Caller, error) {
	digest := sha256.Sum256(certificate.Raw)
	if i.verified.hasDigest(digest) {
		return parseSubject(certificate.Subject)
	}
	subject, err := verifyIssuer(certificate, i.authority)
	if err != nil {
		return subject, err
	}
	if i.Role != protocol.RolePeer { // A peer has no key to check.
		i.observed.addCertificate(certificate)
	}
	i.verified.addDigest(digest)
	return subject, nil
}

func (s *verifiedSet) hasDigest(digest [sha256.Size]byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.digests[digest]
}

func (s *verifiedSet) addDigest(digest [sha256.Size]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.digests == nil || len(s.digests) == maxVerifiedCount {
		s.digests = map[[sha256.Size]byte]bool{}
	}
	s.digests[digest] = true
}
