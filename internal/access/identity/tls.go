package identity

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"custody/internal/protocol"
)

// NewClient returns the TLS client of a mutual TLS 1.3 connection over conn, whichever side dialled.
// Its handshake fails with CodeUnreachable unless the target peer answers.
func (i *Identity) NewClient(conn net.Conn, target Target) *tls.Conn {
	return i.newTargetClient(conn, target, false)
}

// NewUnaddressedClient is NewClient for ChannelProbe and a stable contact, whose ID is unknown.
func (i *Identity) NewUnaddressedClient(conn net.Conn) *tls.Conn {
	return i.newTargetClient(conn, Target{Peer: anyPeer, Channel: ChannelProbe, AcceptsRestricted: true}, true)
}

func (i *Identity) newTargetClient(conn net.Conn, target Target, acceptsAnyPeer bool) *tls.Conn {
	token := make([]byte, tokenSize)
	token[proofSize], token[proofSize+1] = cmp.Or(target.WireVersion, protocol.WireVersion), byte(target.Channel)
	copy(token[announcementOffset:], target.Announcement[:])
	sealToken := func(token []byte, hello helloRecord) { i.maskToken(token, target.Peer, hello) }
	return i.newClient(&helloWriter{Conn: conn, token: token, sealToken: sealToken}, func(server Description) error {
		if server.Subject.ID != target.Peer && !acceptsAnyPeer {
			return protocol.NewError(protocol.CodeUnreachable, "the address belongs to %s, expected %s", server.Subject.ID, target.Peer)
		}
		if server.HasExpired() && !target.AcceptsRestricted {
			return server.newExpiryError(protocol.CodeUnreachable)
		}
		return nil
	})
}

// NewDiscoveryClient is NewClient for ChannelProbe and a peer whose ID is unknown. It accepts an expired peer.
func (i *Identity) NewDiscoveryClient(conn net.Conn, authority *Authority) *tls.Conn {
	writer := &helloWriter{Conn: conn, token: make([]byte, discoveryTokenSize), sealToken: authority.fillDiscoveryToken}
	return i.newClient(writer, func(Description) error { return nil })
}

func (i *Identity) newClient(conn *helloWriter, checkServer func(Description) error) *tls.Conn {
	config := i.newConfig(func(server Description) error {
		if subject := server.Subject; subject.Role != protocol.RolePeer {
			return protocol.NewError(protocol.CodeDenied, "%s has role %s, but only a peer may serve", subject.ID, subject.Role)
		}
		return checkServer(server)
	})
	config.ServerName = tokenEncoding.EncodeToString(conn.token)
	config.InsecureSkipVerify = true // VerifyConnection replaces host name verification.
	return tls.Client(conn, config)
}

// NewServer returns the TLS server of a connection from which ReadHello has read hello. It accepts
// each certificate of the archive, also an expired one: the caller must determine the protocol.CredentialStatus.
func (i *Identity) NewServer(conn net.Conn, hello Hello) *tls.Conn {
	config := i.newConfig(func(Description) error { return nil })
	config.ClientAuth = tls.RequireAnyClientCert
	return tls.Server(&helloReader{Conn: conn, unread: hello.record}, config)
}

func (i *Identity) newConfig(checkRemote func(Description) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{*i.current.Load()},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// crypto/tls fails a TLS 1.3 handshake without a certificate before it calls VerifyConnection.
		VerifyConnection: func(state tls.ConnectionState) error {
			certificate := state.PeerCertificates[0]
			subject, err := i.verifyIssuerOnce(certificate)
			if err != nil {
				return err
			}
			return checkRemote(Description{Subject: subject, Expiry: certificate.NotAfter})
		},
	}
}

// DescribeRemote returns the other side of a connection of this package whose handshake has completed.
func DescribeRemote(secured *tls.Conn) Description {
	certificate := secured.ConnectionState().PeerCertificates[0]
	subject, _ := parseSubject(certificate.Subject) // VerifyConnection has accepted the subject.
	return Description{Subject: subject, Expiry: certificate.NotAfter}
}

// helloWriter replaces the plain token in the first write, which is the ClientHello, by its wire form.
// It refuses the second ClientHello, with which crypto/tls answers a HelloRetryRequest. No peer sends one.
type helloWriter struct {
	net.Conn
	token       []byte // Nil after the first write.
	sealToken   func(token []byte, hello helloRecord)
	isEncrypted bool // An encrypted record has been written, and no plaintext one can follow.
}

func (w *helloWriter) Write(records []byte) (int, error) {
	if w.token != nil {
		records = slices.Clone(records)
		hello, isValid := splitHello(records)
		if !isValid {
			return 0, errors.New("the first write of crypto/tls is not a ClientHello with a server name")
		}
		w.sealToken(w.token, hello)
		tokenEncoding.Encode(hello.serverName, w.token)
		w.token = nil
		return w.Conn.Write(records)
	}
	// crypto/tls writes whole records.
	for rest := records; !w.isEncrypted && len(rest) >= recordHeaderSize; rest = rest[min(recordHeaderSize+getRecordLength(rest), len(rest)):] {
		if rest[0] == handshakeRecordType {
			return 0, protocol.NewError(protocol.CodeUnreachable, "the server sent a HelloRetryRequest, so it is not a peer")
		}
		w.isEncrypted = rest[0] == encryptedRecordType
	}
	return w.Conn.Write(records)
}

// helloReader returns the ClientHello with its plain token before the remaining input.
type helloReader struct {
	net.Conn
	unread []byte
}

func (r *helloReader) Read(destination []byte) (int, error) {
	if r.unread == nil {
		return r.Conn.Read(destination)
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	if len(r.unread) == 0 {
		r.unread = nil
	}
	return count, nil
}
