package identity

import (
	"crypto/tls"

	"custody/internal/protocol"
)

// NewServerConfig returns a mutual TLS 1.3 configuration that accepts each
// unexpired certificate of the archive for whose subject admit returns nil.
func (i *Identity) NewServerConfig(admit func(protocol.Caller) error, protocols ...string) *tls.Config {
	config := i.newConfig(admit, protocols)
	config.ClientAuth = tls.RequireAnyClientCert
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.current.Load(), nil }
	return config
}

// NewClientConfig returns a mutual TLS 1.3 configuration that accepts only the peer with the expected ID.
// The handshake error has CodeUnreachable if another peer of the archive answers,
// and CodeDenied if the server's certificate is foreign, expired or not a peer's.
func (i *Identity) NewClientConfig(expected protocol.PeerID, protocols ...string) *tls.Config {
	config := i.newConfig(func(server protocol.Caller) error {
		if server.ID != expected {
			return protocol.NewError(protocol.CodeUnreachable, "the address belongs to %s, expected %s", server.ID, expected)
		}
		if server.Role != protocol.RolePeer {
			return protocol.NewError(protocol.CodeDenied, "%s has role %s, but only a peer may serve", server.ID, server.Role)
		}
		return nil
	}, protocols)
	config.InsecureSkipVerify = true // VerifyConnection replaces host name verification.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return i.current.Load(), nil
	}
	return config
}

func (i *Identity) newConfig(admit func(protocol.Caller) error, protocols []string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// crypto/tls fails a TLS 1.3 handshake without a certificate before it calls VerifyConnection.
		VerifyConnection: func(state tls.ConnectionState) error {
			subject, err := i.verifyCertificate(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			return admit(subject)
		},
	}
}

// GetRemoteSubject returns the other side of a handshake that completed under a configuration of this package.
func GetRemoteSubject(state tls.ConnectionState) protocol.Caller {
	subject, _ := parseSubject(state.PeerCertificates[0].Subject) // VerifyConnection has accepted the subject.
	return subject
}
