// Package identity issues and verifies the certificates of an archive.
//
// One ed25519 certificate authority signs every certificate. The subject holds
// a protocol.PeerID as its common name and a protocol.Role, with any
// protocol.Scope, as its organizational unit. Host names play no part in verification.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"maps"
	"net/url"
	"time"

	"custody/internal/protocol"
)

const (
	// DefaultLifetime is the validity period of a certificate that is issued or renewed with default settings.
	DefaultLifetime   = 2 * 365 * 24 * time.Hour
	authorityLifetime = 100 * 365 * 24 * time.Hour
)

// validityStart is the NotBefore of every certificate, so that no backward clock step invalidates one.
var validityStart = time.Date(1969, time.December, 1, 0, 0, 0, 0, time.UTC)

// Authority signs the certificates of one archive. It is safe for concurrent use.
type Authority struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
	keyChecks   KeyChecks
}

// CreateID returns a random ID that is not zero.
func CreateID() protocol.PeerID {
	var bytes [8]byte
	rand.Read(bytes[:])
	return protocol.PeerID(max(binary.BigEndian.Uint64(bytes[:]), 1))
}

// CreateAuthority returns an Authority with a new key.
func CreateAuthority() (*Authority, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate authority key: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "custody " + CreateID().String()},
		NotBefore:             validityStart,
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return nil, fmt.Errorf("sign authority certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse authority certificate: %w", err)
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// ParseAuthority parses the PEM text that Authority.Encode returns.
func ParseAuthority(text string) (*Authority, error) {
	certificate, key, err := parseKeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("parse authority: %w", err)
	}
	if !certificate.IsCA {
		return nil, fmt.Errorf("parse authority: certificate %q is not a certificate authority", certificate.Subject)
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// Encode returns the authority's certificate and private key as PEM text, which is secret.
func (a *Authority) Encode() string { return a.GetCertificate() + encodePrivateKey(a.key) }

// GetCertificate returns the authority's certificate as PEM text. It equals Credentials.Authority.
func (a *Authority) GetCertificate() string { return encodeCertificate(a.certificate.Raw) }

// GetKey returns the private key, which also signs the revocation of an administrator.
func (a *Authority) GetKey() ed25519.PrivateKey { return a.key }

// CopyWithKeyChecks returns an Authority that signs keyChecks into each certificate. The caller must know that they are the archive's.
func (a *Authority) CopyWithKeyChecks(keyChecks KeyChecks) *Authority {
	return &Authority{certificate: a.certificate, key: a.key, keyChecks: keyChecks}
}

// Issue returns credentials with a new key for subject, valid until expiry.
func (a *Authority) Issue(subject protocol.Caller, expiry time.Time) (Credentials, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return Credentials{}, fmt.Errorf("generate key for %s: %w", subject.ID, err)
	}
	certificate, err := a.signCertificate(subject, publicKey, expiry, a.keyChecks)
	if err != nil {
		return Credentials{}, err
	}
	return Credentials{Authority: a.GetCertificate(), Certificate: certificate, PrivateKey: encodePrivateKey(key)}, nil
}

// Renew returns a PEM certificate with the subject and public key of certificateText, valid until expiry.
// The old certificate may have expired, but this authority must have signed it. It keeps the key checks that the Authority lacks.
func (a *Authority) Renew(certificateText string, expiry time.Time) (string, error) {
	certificate, err := parseCertificate(certificateText)
	if err != nil {
		return "", err
	}
	subject, err := verifyIssuer(certificate, a.certificate)
	if err != nil {
		return "", err
	}
	keyChecks := parseClaims(certificate).keyChecks
	maps.Copy(keyChecks, a.keyChecks)
	return a.signCertificate(subject, certificate.PublicKey.(ed25519.PublicKey), expiry, keyChecks)
}

func (a *Authority) signCertificate(subject protocol.Caller, key ed25519.PublicKey, expiry time.Time, keyChecks KeyChecks) (string, error) {
	template := &x509.Certificate{
		Subject:   encodeSubject(subject),
		NotBefore: validityStart,
		NotAfter:  expiry,
		KeyUsage:  x509.KeyUsageDigitalSignature,
		URIs:      []*url.URL{claims{issuedAt: time.Now(), keyChecks: keyChecks}.encodeURI()},
	}
	if _, err := parseSubject(template.Subject); err != nil {
		return "", fmt.Errorf("issue certificate: %w", err)
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key, a.key)
	if err != nil {
		return "", fmt.Errorf("sign certificate for %s: %w", subject.ID, err)
	}
	return encodeCertificate(encoded), nil
}
