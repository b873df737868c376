package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"custody/internal/protocol"
)

// Credentials is the stored form of an Identity. Each field is PEM text.
type Credentials struct {
	Authority   string `toml:"authority,multiline"`
	Certificate string `toml:"certificate,multiline"`
	PrivateKey  string `toml:"private_key,multiline"`
}

// GetAuthorityKey returns the authority's public key, or nil if the credentials are invalid.
func (c Credentials) GetAuthorityKey() ed25519.PublicKey {
	authority, err := parseCertificate(c.Authority)
	if err != nil {
		return nil
	}
	key, _ := authority.PublicKey.(ed25519.PublicKey)
	return key
}

// ParseKeyPair returns the certificate in DER, and its private key.
func (c Credentials) ParseKeyPair() ([]byte, ed25519.PrivateKey, error) {
	certificate, key, err := parseKeyPair(c.Certificate, c.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	return certificate.Raw, key, nil
}

// Identity is the certificate and key of one peer or client. It is safe for concurrent use.
type Identity struct {
	protocol.Caller
	authority *x509.Certificate
	current   atomic.Pointer[tls.Certificate]
	verified  verifiedSet
	observed  observedKeyChecks

	isStableContact atomic.Bool
}

// Load parses credentials and checks that their parts belong together. It accepts an expired certificate.
func Load(credentials Credentials) (*Identity, error) {
	authority, err := parseCertificate(credentials.Authority)
	if err != nil {
		return nil, fmt.Errorf("invalid authority certificate: %w", err)
	}
	certificate, key, err := parseKeyPair(credentials.Certificate, credentials.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("invalid credentials: %w", err)
	}
	subject, err := verifyIssuer(certificate, authority)
	if err != nil {
		return nil, err
	}
	identity := &Identity{Caller: subject, authority: authority}
	identity.current.Store(&tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key, Leaf: certificate})
	return identity, nil
}

// GetExpiry returns the end of the certificate's validity.
func (i *Identity) GetExpiry() time.Time { return i.current.Load().Leaf.NotAfter }

// GetDescription returns the content of the certificate.
func (i *Identity) GetDescription() Description {
	certificate := i.current.Load().Leaf
	return Description{Subject: i.Caller, Expiry: certificate.NotAfter, IssuedAt: parseClaims(certificate).issuedAt}
}

// CheckExpiry returns a CodeDenied error if the certificate has expired.
func (i *Identity) CheckExpiry() error {
	return Description{Subject: i.Caller, Expiry: i.GetExpiry()}.checkExpiry()
}

// GetCertificate returns the certificate as PEM text.
func (i *Identity) GetCertificate() string { return encodeCertificate(i.current.Load().Leaf.Raw) }

// GetArchiveFingerprint returns 32 hexadecimal digits that identify the archive's authority.
func (i *Identity) GetArchiveFingerprint() string { return i.GetTrustAnchor().GetFingerprint() }

// CheckRenewal returns an error unless the PEM certificate is an unexpired one for the same subject and key.
func (i *Identity) CheckRenewal(certificateText string) error {
	_, err := i.parseRenewal(certificateText)
	return err
}

// ReplaceCertificate makes later handshakes present a certificate that passes CheckRenewal.
func (i *Identity) ReplaceCertificate(certificateText string) error {
	certificate, err := i.parseRenewal(certificateText)
	if err != nil {
		return err
	}
	key := i.current.Load().PrivateKey
	i.current.Store(&tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key, Leaf: certificate})
	return nil
}

func (i *Identity) parseRenewal(certificateText string) (*x509.Certificate, error) {
	certificate, err := parseCertificate(certificateText)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalid, "invalid certificate: %v", err)
	}
	subject, err := i.verifyCertificate(certificate)
	if err != nil {
		return nil, err
	}
	if subject != i.Caller || !certificate.PublicKey.(ed25519.PublicKey).Equal(i.current.Load().Leaf.PublicKey) {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"certificate for %s %s is not a renewal for the key of %s %s", subject.Role, subject.ID, i.Role, i.ID)
	}
	return certificate, nil
}

func (i *Identity) verifyCertificate(certificate *x509.Certificate) (protocol.Caller, error) {
	subject, err := verifyIssuer(certificate, i.authority)
	if err != nil {
		return protocol.Caller{}, err
	}
	return subject, Description{Subject: subject, Expiry: certificate.NotAfter}.checkExpiry()
}
