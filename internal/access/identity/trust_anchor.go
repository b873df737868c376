package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"

	"custody/internal/protocol"
)

// TrustAnchor is the certificate of an archive's authority. It checks signatures that outlive their credentials, and needs no secret.
type TrustAnchor struct{ certificate *x509.Certificate }

// ParseTrustAnchor parses the result of TrustAnchor.GetCertificate.
func ParseTrustAnchor(encoded []byte) (TrustAnchor, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return TrustAnchor{}, fmt.Errorf("invalid authority certificate: %w", err)
	}
	return TrustAnchor{certificate}, nil
}

// GetTrustAnchor returns the authority that has signed the certificate.
func (i *Identity) GetTrustAnchor() TrustAnchor { return TrustAnchor{i.authority} }

// GetCertificate returns DER, which the caller must not modify.
func (a TrustAnchor) GetCertificate() []byte { return a.certificate.Raw }

// GetKeyDigest returns the SHA-256 of the authority's SubjectPublicKeyInfo.
func (a TrustAnchor) GetKeyDigest() [sha256.Size]byte {
	return sha256.Sum256(a.certificate.RawSubjectPublicKeyInfo)
}

// GetFingerprint returns the first half of GetKeyDigest as 32 hexadecimal digits.
func (a TrustAnchor) GetFingerprint() string {
	digest := a.GetKeyDigest()
	return hex.EncodeToString(digest[:16])
}

// VerifyCertificate returns the subject and the key of a DER certificate that the authority has signed. It may have expired, or be revoked.
func (a TrustAnchor) VerifyCertificate(encoded []byte) (protocol.Caller, ed25519.PublicKey, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return protocol.Caller{}, nil, fmt.Errorf("invalid certificate: %w", err)
	}
	subject, err := verifyIssuer(certificate, a.certificate)
	if err != nil {
		return protocol.Caller{}, nil, err
	}
	return subject, certificate.PublicKey.(ed25519.PublicKey), nil
}
