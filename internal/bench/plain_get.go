package bench

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"custody/internal/bench/testbed"
)

const plainServerName = "reference.invalid"

// plainServers are the reference for the latency of reads: HTTPS servers in idle homes, one with the link of each peer.
type plainServers struct {
	server *http.Server
	client *http.Client
	idle   chan netip.AddrPort
}

func newPlainServers(dataset Dataset, capacity int) (*plainServers, error) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil) // The default source of randomness does not fail.
	template := &x509.Certificate{DNSNames: []string{plainServerName}, NotAfter: time.Now().AddDate(1, 0, 0)}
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
	serveDocument := func(response http.ResponseWriter, request *http.Request) {
		index, _ := strconv.Atoi(request.URL.Path[1:]) // The client checks the contents.
		response.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(response, request, "", time.Time{}, dataset.OpenDocument(index, 0))
	}
	return &plainServers{
		server: &http.Server{
			Handler: http.HandlerFunc(serveDocument), ErrorLog: log.New(io.Discard, "", 0),
			TLSConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}},
		},
		client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: plainServerName}}},
		idle:   make(chan netip.AddrPort, capacity),
	}, nil
}

func (s *plainServers) serveOn(host testbed.Host) error {
	listener, err := host.Home.Listen(host.Listen.String())
	if err != nil {
		return err
	}
	go func() { _ = s.server.ServeTLS(listener, "", "") }() // If it fails, so do the requests.
	s.idle <- host.Advertise
	return nil
}

// downloadDocument gets a document on a new connection, from the server that has been idle for longest.
func (s *plainServers) downloadDocument(ctx context.Context, index int, consume func(io.Reader) error) (Verdict, error) {
	var address netip.AddrPort
	select {
	case address = <-s.idle:
		defer func() { s.idle <- address }()
	default:
		return VerdictNotSent, nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s/%d", address, index), nil)
	if err != nil {
		return VerdictNotSent, err
	}
	response, err := s.client.Do(request)
	if err == nil {
		defer response.Body.Close()
		err = consume(response.Body)
	}
	if err != nil {
		return VerdictOtherRefusal, err
	}
	return VerdictAnswered, nil
}

// measurePlainGet is the reference for one read of the workload.
func (t *traffic) measurePlainGet(ctx context.Context, index int) {
	start := time.Now()
	t.measureOperation(start, func() (Verdict, error) {
		return t.links.plainServers.downloadDocument(ctx, index, func(body io.Reader) error {
			t.series[SeriesPlainGetFirstByte].recordOperation(VerdictAnswered, time.Since(start))
			_, err := t.Dataset.IdentifyWrite(index, body)
			return err
		})
	}, t.series[SeriesPlainGet])
}
