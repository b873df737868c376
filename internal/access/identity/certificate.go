package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"custody/internal/protocol"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
)

// Description is the content of a certificate.
type Description struct {
	Subject  protocol.Caller
	Expiry   time.Time
	IssuedAt time.Time // Zero in a handshake, and for a certificate of an earlier release.
}

// DescribeCertificate parses a PEM certificate. It does not verify the signature.
func DescribeCertificate(text string) (Description, error) {
	certificate, err := parseCertificate(text)
	if err != nil {
		return Description{}, err
	}
	subject, err := parseSubject(certificate.Subject)
	return Description{Subject: subject, Expiry: certificate.NotAfter, IssuedAt: parseClaims(certificate).issuedAt}, err
}

func parseSubject(name pkix.Name) (protocol.Caller, error) {
	id, err := protocol.ParsePeerID(name.CommonName)
	if err != nil || id == 0 || len(name.OrganizationalUnit) != 1 {
		return protocol.Caller{}, fmt.Errorf("certificate subject %q does not hold one ID and one role", name)
	}
	roleName, scopeText, hasScope := strings.Cut(name.OrganizationalUnit[0], scopeSeparator)
	subject := protocol.Caller{ID: id}
	if subject.Role, err = protocol.ParseRole(roleName); err != nil || !hasScope {
		return subject, err
	}
	if err = subject.Collections.UnmarshalText([]byte(scopeText)); err == nil && (subject.Collections == "" || subject.Role&(protocol.RolePeer|protocol.RoleAdministrator) != 0) {
		err = fmt.Errorf("certificate subject %q has an empty scope, or one that its role does not allow", name)
	}
	return subject, err
}

// scopeSeparator follows the role of a credential of collections. A release that knows no scope therefore refuses its certificate.
const scopeSeparator = " of "

func encodeSubject(subject protocol.Caller) pkix.Name {
	unit := subject.Role.String()
	if scopeText, _ := subject.Collections.MarshalText(); len(scopeText) > 0 {
		unit += scopeSeparator + string(scopeText)
	}
	return pkix.Name{CommonName: subject.ID.String(), OrganizationalUnit: []string{unit}}
}

// verifyIssuer returns the subject of a certificate that authority signed, or a CodeDenied error.
func verifyIssuer(certificate, authority *x509.Certificate) (protocol.Caller, error) {
	if certificate.PublicKeyAlgorithm != x509.Ed25519 || certificate.CheckSignatureFrom(authority) != nil {
		return protocol.Caller{}, protocol.NewError(protocol.CodeDenied,
			"certificate %q belongs to another archive: its issuer is %q, expected %q",
			certificate.Subject.CommonName, certificate.Issuer.CommonName, authority.Subject.CommonName)
	}
	subject, err := parseSubject(certificate.Subject)
	if err != nil {
		return protocol.Caller{}, protocol.NewError(protocol.CodeDenied, "%v", err)
	}
	return subject, nil
}

// HasExpired compares the expiry with the local clock.
func (d Description) HasExpired() bool { return time.Now().After(d.Expiry) }

func (d Description) newExpiryError(code protocol.Code) error {
	return protocol.NewError(code, "certificate of %s expired at %s: check the clock, or ask the administrator to renew it",
		d.Subject.ID, d.Expiry.Format(time.RFC3339))
}

// IsExpiryError reports whether err says that the certificate of id has expired. The error of a call keeps only its code and text.
func IsExpiryError(err error, id protocol.PeerID) bool {
	return err != nil && strings.Contains(err.Error(), "certificate of "+id.String()+" expired at")
}

func (d Description) checkExpiry() error {
	if d.HasExpired() {
		return d.newExpiryError(protocol.CodeDenied)
	}
	return nil
}

func encodeCertificate(encoded []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: encoded}))
}

func encodePrivateKey(key ed25519.PrivateKey) string {
	encoded, _ := x509.MarshalPKCS8PrivateKey(key) // It fails only for an unsupported key type.
	return string(pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded}))
}

func findBlock(text, blockType string) ([]byte, error) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			return block.Bytes, nil
		}
	}
	return nil, fmt.Errorf("no PEM block of type %q", blockType)
}

func parseCertificate(text string) (*x509.Certificate, error) {
	encoded, err := findBlock(text, certificateBlockType)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

func parseKeyPair(certificateText, keyText string) (*x509.Certificate, ed25519.PrivateKey, error) {
	certificate, err := parseCertificate(certificateText)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := findBlock(keyText, privateKeyBlockType)
	if err != nil {
		return nil, nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("parse private key: %w", err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 || !key.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, nil, errors.New("the private key does not match the certificate")
	}
	return certificate, key, nil
}
