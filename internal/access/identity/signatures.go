package identity

import (
	"crypto/ed25519"
	"crypto/x509"

	"custody/internal/protocol"
)

// SignMessage returns the certificate in DER, and its key's signature. message must start with a prefix that names its purpose.
func (i *Identity) SignMessage(message []byte) (certificate, signature []byte) {
	current := i.current.Load()
	return current.Leaf.Raw, ed25519.Sign(current.PrivateKey.(ed25519.PrivateKey), message)
}

// VerifySignature returns the signer of a result of SignMessage, whose certificate must be an unexpired one of this archive.
func (i *Identity) VerifySignature(encodedCertificate, message, signature []byte) (protocol.Caller, error) {
	certificate, err := x509.ParseCertificate(encodedCertificate)
	if err != nil {
		return protocol.Caller{}, protocol.NewError(protocol.CodeDenied, "invalid certificate: %v", err)
	}
	signer, err := i.verifyCertificate(certificate)
	if err != nil {
		return protocol.Caller{}, err
	}
	if !ed25519.Verify(certificate.PublicKey.(ed25519.PublicKey), message, signature) {
		return protocol.Caller{}, protocol.NewError(protocol.CodeDenied, "the signature is not that of %s", signer.ID)
	}
	return signer, nil
}
