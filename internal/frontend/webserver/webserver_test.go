package webserver

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"
)

func TestListenRequiresTLSOutsideLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Listen(Config{Address: address}); !errors.Is(err, ErrTLSRequired) {
			t.Errorf("Listen(%q) returned %v, expected ErrTLSRequired", address, err)
		}
	}
}

func TestListenRejectsCertificateWithoutKey(t *testing.T) {
	_, err := Listen(Config{Address: "127.0.0.1:0", CertificatePath: "absent.pem"})
	if err == nil || !strings.Contains(err.Error(), "absent.pem") {
		t.Errorf("Listen returned %v, expected an error that names absent.pem", err)
	}
}

func TestServeAnswersUntilContextEnds(t *testing.T) {
	listener, err := Listen(Config{Address: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- listener.Serve(ctx, http.NotFoundHandler(), slog.New(slog.DiscardHandler)) }()

	response, err := http.Get(listener.GetURL())
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if response.StatusCode != http.StatusNotFound {
		t.Errorf("status is %d, expected 404", response.StatusCode)
	}
	cancel()
	if err := <-result; err != nil {
		t.Errorf("Serve returned %v, expected nil", err)
	}
}
