// Package webserver runs the HTTP servers of the S3 gateway and the dashboard.
// It permits plain HTTP on loopback addresses only.
package webserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	readHeaderTimeout = 10 * time.Second
	// readTimeout bounds the wait for a body, also one that the handler leaves unread. A handler may extend it.
	readTimeout     = time.Minute
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 5 * time.Second
	maxHeaderSize   = 32 << 10

	certificateReloadInterval = time.Second
)

// ErrTLSRequired is returned by Listen for a non-loopback address without a certificate.
var ErrTLSRequired = errors.New("TLS is required on a non-loopback address")

// Config selects the address and the optional TLS certificate of a Listener.
type Config struct {
	Address         string // host:port
	CertificatePath string // PEM certificate chain; empty for plain HTTP.
	KeyPath         string // PEM private key.
}

// Listener is a bound TCP socket that satisfies the TLS requirement.
type Listener struct {
	net.Listener
	isTLS      bool
	isLoopback bool
	hostNames  []string
}

// Listen binds config.Address.
func Listen(config Config) (*Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("resolve listen address %q: %w", config.Address, err)
	}
	certificate, err := loadCertificate(config)
	if err != nil {
		return nil, err
	}
	if certificate == nil && !address.IP.IsLoopback() {
		return nil, fmt.Errorf("listen on %q: %w; pass --tls-cert and --tls-key, or listen on 127.0.0.1", config.Address, ErrTLSRequired)
	}
	socket, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	listener := &Listener{Listener: socket, isTLS: certificate != nil, isLoopback: address.IP.IsLoopback()}
	if listener.isTLS {
		listener.Listener, listener.hostNames = tls.NewListener(socket, newTLSConfig(config, certificate)), certificate.Leaf.DNSNames
	}
	return listener, nil
}

// newTLSConfig presents the latest valid pair in the files of config, beginning with certificate.
func newTLSConfig(config Config, certificate *tls.Certificate) *tls.Config {
	var current atomic.Pointer[tls.Certificate]
	current.Store(certificate)
	reloads := rate.Sometimes{Interval: certificateReloadInterval}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		reloads.Do(func() {
			if !isRegularFile(config.CertificatePath) || !isRegularFile(config.KeyPath) {
				return // Opening a FIFO would block.
			}
			// A renewal replaces the two files one after the other.
			if renewed, err := loadCertificate(config); err == nil {
				current.Store(renewed)
			}
		})
		return current.Load(), nil
	}}
}

func isRegularFile(path string) bool {
	status, err := os.Stat(path)
	return err == nil && status.Mode().IsRegular()
}

// loadCertificate returns nil if config names neither a certificate nor a key.
func loadCertificate(config Config) (*tls.Certificate, error) {
	if config.CertificatePath == "" && config.KeyPath == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(config.CertificatePath, config.KeyPath)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %q and key %q: %w", config.CertificatePath, config.KeyPath, err)
	}
	return &certificate, nil
}

// IsLoopback reports whether only the local host can connect.
func (l *Listener) IsLoopback() bool { return l.isLoopback }

// ListHostNames returns the DNS names in the certificate, including its wildcards.
func (l *Listener) ListHostNames() []string { return l.hostNames }

// GetURL returns the base URL of the listener, without a trailing slash.
func (l *Listener) GetURL() string {
	base := url.URL{Scheme: "http", Host: l.Addr().String()}
	if l.isTLS {
		base.Scheme = "https"
	}
	return base.String()
}

// Serve answers requests until ctx ends, then gives active requests 5 s to finish and returns nil.
// It closes the listener.
func (l *Listener) Serve(ctx context.Context, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(l) }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve %s: %w", l.GetURL(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}
