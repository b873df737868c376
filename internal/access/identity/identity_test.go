package identity

import (
	"cmp"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

var (
	peerSubject   = protocol.Caller{ID: 1, Role: protocol.RolePeer}
	readerSubject = protocol.Caller{ID: 2, Role: protocol.RoleReader}
)

func issueIdentity(authority *Authority, subject protocol.Caller, lifetime time.Duration) *Identity {
	return testassert.RequireValue(Load(testassert.RequireValue(authority.Issue(subject, time.Now().Add(lifetime)))))
}

// runHandshake returns the client's error, or else the server's. A rejected ClientHello has CodeInvalid.
func runHandshake(t *testing.T, client, server *Identity, expected protocol.PeerID) error {
	t.Helper()
	listener := testassert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	clientSocket := testassert.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer clientSocket.Close()
	serverSocket := testassert.RequireValue(listener.Accept())
	defer serverSocket.Close()
	serverResult := make(chan error, 1)
	go func() {
		hello, err := server.ReadHello(serverSocket)
		if err != nil {
			serverResult <- errors.Join(protocol.NewError(protocol.CodeInvalid, "%v", err), RejectHello(serverSocket))
			return
		}
		accepted := server.NewServer(serverSocket, hello)
		if err = accepted.Handshake(); err == nil && DescribeRemote(accepted) != (Description{Subject: client.Caller, Expiry: client.GetExpiry()}) {
			t.Errorf("server saw %v, expected %v", DescribeRemote(accepted), client.Caller)
		}
		serverResult <- err
	}()
	clientErr := client.NewClient(clientSocket, Target{Peer: expected}).Handshake()
	if serverErr := <-serverResult; clientErr == nil || protocol.GetCode(clientErr) == protocol.CodeInternal {
		return cmp.Or(serverErr, clientErr)
	}
	return clientErr
}

func TestHandshakeVerifiesBothSides(t *testing.T) {
	authority, foreign := testassert.RequireValue(CreateAuthority()), testassert.RequireValue(CreateAuthority())
	peer, reader := issueIdentity(authority, peerSubject, time.Hour), issueIdentity(authority, readerSubject, time.Hour)
	foreignClient := issueIdentity(foreign, readerSubject, time.Hour)
	foreignServer, impostor := issueIdentity(foreign, peerSubject, time.Hour), issueIdentity(authority, peerSubject, time.Hour)
	foreignClient.authority, foreignServer.authority, impostor.ID = authority.certificate, authority.certificate, 9
	for name, test := range map[string]struct {
		client, server *Identity
		expectedID     protocol.PeerID
		expectedCode   protocol.Code
	}{
		"valid":          {reader, peer, peer.ID, protocol.CodeOK},
		"other peer":     {reader, peer, 9, protocol.CodeInvalid},
		"other archive":  {issueIdentity(foreign, readerSubject, time.Hour), peer, peer.ID, protocol.CodeInvalid},
		"impostor":       {reader, impostor, 9, protocol.CodeUnreachable},
		"client serves":  {peer, reader, reader.ID, protocol.CodeDenied},
		"foreign server": {reader, foreignServer, peer.ID, protocol.CodeDenied},
		"foreign client": {foreignClient, peer, peer.ID, protocol.CodeDenied},
		"expired server": {reader, issueIdentity(authority, peerSubject, -time.Hour), peer.ID, protocol.CodeUnreachable},
		"expired client": {issueIdentity(authority, readerSubject, -time.Hour), peer, peer.ID, protocol.CodeOK},
	} {
		if err := runHandshake(t, test.client, test.server, test.expectedID); protocol.GetCode(err) != test.expectedCode {
			t.Errorf("%s: error is %v, expected code %s", name, err, test.expectedCode)
		}
	}
}

func TestRepeatedHandshakeChecksEverythingButTheIssuerAgain(t *testing.T) {
	authority := testassert.RequireValue(CreateAuthority())
	peer, reader := issueIdentity(authority, peerSubject, time.Hour), issueIdentity(authority, readerSubject, time.Hour)
	expired, foreign := issueIdentity(authority, peerSubject, -time.Hour), issueIdentity(testassert.RequireValue(CreateAuthority()), readerSubject, time.Hour)
	foreign.authority = authority.certificate
	for range 2 {
		testassert.RequireCode(t, runHandshake(t, reader, peer, peer.ID), protocol.CodeOK)
		testassert.RequireCode(t, runHandshake(t, reader, expired, peer.ID), protocol.CodeUnreachable)
		testassert.RequireCode(t, runHandshake(t, foreign, peer, peer.ID), protocol.CodeDenied)
	}
	foreign.current.Load().Certificate = reader.current.Load().Certificate
	if runHandshake(t, foreign, peer, peer.ID) == nil {
		t.Error("a verified certificate was accepted without its private key")
	}
}

func TestRenewalRestoresExpiredIdentity(t *testing.T) {
	authority := testassert.RequireValue(ParseAuthority(testassert.RequireValue(CreateAuthority()).Encode()))
	peer, reader := issueIdentity(authority, peerSubject, -time.Hour), issueIdentity(authority, readerSubject, time.Hour)
	expiry := time.Now().Add(time.Hour).Truncate(time.Second)
	renewed := testassert.RequireValue(authority.Renew(peer.GetCertificate(), expiry))
	if description := testassert.RequireValue(DescribeCertificate(renewed)); description.Subject != peerSubject || !description.Expiry.Equal(expiry) {
		t.Errorf("renewed certificate is %v, expected %v until %v", description, peerSubject, expiry)
	}
	if err := peer.ReplaceCertificate(renewed); err != nil {
		t.Fatal(err)
	}
	if err := runHandshake(t, reader, peer, peer.ID); err != nil {
		t.Error(err)
	}
	if err := peer.ReplaceCertificate(issueIdentity(authority, peerSubject, time.Hour).GetCertificate()); err == nil {
		t.Error("a certificate for another key was accepted")
	}
	if _, err := testassert.RequireValue(CreateAuthority()).Renew(renewed, expiry); protocol.GetCode(err) != protocol.CodeDenied {
		t.Errorf("renewal by another authority returned %v, expected a denial", err)
	}
}

func TestLoadNamesTheInconsistency(t *testing.T) {
	authority, expiry := testassert.RequireValue(CreateAuthority()), time.Now().Add(time.Hour)
	valid, other := testassert.RequireValue(authority.Issue(peerSubject, expiry)), testassert.RequireValue(authority.Issue(peerSubject, expiry))
	for expected, credentials := range map[string]Credentials{
		"does not match":  {valid.Authority, valid.Certificate, other.PrivateKey},
		"another archive": {testassert.RequireValue(CreateAuthority()).GetCertificate(), valid.Certificate, valid.PrivateKey},
		"no PEM block":    {valid.Authority, "", valid.PrivateKey},
	} {
		if _, err := Load(credentials); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	authority := testassert.RequireValue(CreateAuthority())
	valid := testassert.RequireValue(authority.Issue(peerSubject, time.Now()))
	f.Add(valid.Certificate, valid.PrivateKey)
	f.Add(valid.Authority, authority.Encode())
	f.Fuzz(func(t *testing.T, certificate, key string) {
		if loaded, err := Load(Credentials{valid.Authority, certificate, key}); err == nil && loaded.Caller != peerSubject {
			t.Errorf("loaded subject %v, which the authority never signed", loaded.Caller)
		}
	})
}

func BenchmarkIssue(b *testing.B) {
	authority := testassert.RequireValue(CreateAuthority())
	for b.Loop() {
		testassert.RequireValue(authority.Issue(peerSubject, time.Now()))
	}
}
