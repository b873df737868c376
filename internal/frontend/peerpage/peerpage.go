// Package peerpage serves the volunteer's page from the peer's process.
//
// The page acts as the volunteer's commands do, through the data directory and the control socket, so it also works while the peer is paused.
// Without a browser it costs one listening socket and no timer.
package peerpage

import (
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"custody/internal/frontend/webpage"
	"custody/internal/frontend/webserver"
	"custody/internal/peer/control"
	"custody/internal/peer/volunteer"
	"custody/internal/storage/datadir"
)

//go:embed assets
var assets embed.FS

// ErrNotServed is returned by CreateURL if the peer runs without its page.
var ErrNotServed = errors.New("the peer serves no page: remove disable_page from peer.toml, or see the log, and restart the peer")

func formatAddress(port uint16) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Start serves the page until stop is called. It prefers the port of the last CreateURL, so that a bookmark outlasts a restart.
// It only logs a failure, and then returns port zero, because the peer must run without its page.
func Start(describer volunteer.Describer, logger *slog.Logger) (port uint16, stop func()) {
	access, _ := describer.Directory.ReadPageAccess() // Without the file, the system chooses a port.
	listener, err := webserver.Listen(webserver.Config{Address: formatAddress(access.Port)})
	if err != nil && access.Port != 0 {
		logger.Warn("the page's port is in use, so its address has changed: run 'custody page'", "port", access.Port)
		listener, err = webserver.Listen(webserver.Config{Address: formatAddress(0)})
	}
	if err != nil {
		logger.Warn("the peer runs without its page", "error", err)
		return 0, func() {}
	}
	getHandler := sync.OnceValue(func() http.Handler { return newHandler(describer) })
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		handler := func(response http.ResponseWriter, request *http.Request) { getHandler().ServeHTTP(response, request) }
		if err := listener.Serve(ctx, http.HandlerFunc(handler), logger); err != nil {
			logger.Warn("the peer continues without its page", "error", err)
		}
	}()
	return uint16(listener.Addr().(*net.TCPAddr).Port), stop
}

// CreateURL returns the address of the running peer's page, with a token that stays valid until a call with replacesToken.
func CreateURL(ctx context.Context, directory *datadir.Directory, replacesToken bool) (string, error) {
	report, err := control.GetReport(ctx, directory.Path, control.Request{})
	if err != nil {
		return "", err
	}
	if report.PagePort == 0 {
		return "", ErrNotServed
	}
	saved, _ := directory.ReadPageAccess() // A new token replaces an unreadable one.
	access := datadir.PageAccess{Port: report.PagePort, Token: saved.Token}
	// A browser may have sent the token to the program that has taken the saved port.
	if replacesToken || access != saved || webpage.ValidateToken(saved.Token) != nil {
		access.Token = rand.Text()
		if err := directory.WritePageAccess(access); err != nil {
			return "", fmt.Errorf("save the page's token: %w", err)
		}
	}
	return webpage.FormatURL("http://"+formatAddress(access.Port), access.Token), nil
}

func newHandler(describer volunteer.Describer) http.Handler {
	getToken := func() string {
		access, _ := describer.Directory.ReadPageAccess() // The empty token admits nobody.
		return access.Token
	}
	api := webpage.RequireToken(getToken, newAPI(describer))
	mux := webpage.NewMux(assets)
	mux.Handle("GET /api/", api)
	mux.Handle("POST /api/", api)
	return webpage.ProtectPage(webpage.RequireLoopbackHost(mux))
}
