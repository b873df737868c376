package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// connectLoopback returns both ends of a TLS 1.3 connection whose handshake is complete.
func connectLoopback() (ends [2]*tls.Conn, err error) {
	config, err := createTLSConfig()
	if err != nil {
		return ends, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return ends, err
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return ends, err
	}
	accepted, err := listener.Accept()
	if err != nil {
		return ends, err
	}
	ends = [2]*tls.Conn{tls.Client(dialled, config), tls.Server(accepted, config)}
	var server errgroup.Group
	server.Go(ends[1].Handshake)
	return ends, errors.Join(ends[0].Handshake(), server.Wait())
}

// createTLSConfig returns a configuration that presents and trusts one self-signed certificate.
func createTLSConfig() (*tls.Config, error) {
	const serverName = "peer"
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: []string{serverName}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName, RootCAs: roots,
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
	}, nil
}
