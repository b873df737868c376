// Package readingpage serves the page on which people browse, search and read the archive, beside the S3 gateway.
//
// It uses only the gateway's client, so it shows what the gateway's profile may read and nothing else.
package readingpage

import (
	"context"
	"embed"
	"errors"
	"iter"
	"net/http"

	"golang.org/x/sync/semaphore"

	"custody/client"
	"custody/internal/frontend/webpage"
)

// Path is where the page is served. No S3 request names it, because a bucket has at least three characters.
const Path = "/-/"

//go:embed assets
var assets embed.FS

// Lister is the part of client.Client from which the page lists.
type Lister interface {
	List(ctx context.Context, options client.ListOptions) iter.Seq2[client.Record, error]
	ListLevel(ctx context.Context, options client.ListOptions) iter.Seq2[client.Entry, error]
}

// Config holds the gateway's client and credentials.
type Config struct {
	Client    *client.Client
	AccessKey string
	SecretKey string
}

// NewHandler answers the requests below Path. Its listings stop when ctx ends.
func NewHandler(ctx context.Context, config Config) http.Handler {
	sessions := &sessionTable{accessKey: config.AccessKey, secretKey: config.SecretKey, sessions: map[sessionID]*session{}}
	documents := &documentServer{client: config.Client, sessions: sessions, readSlots: semaphore.NewWeighted(maxReadCount)}
	listings := newCatalog(ctx, config.Client)
	mux := webpage.NewMux(assets)
	mux.HandleFunc("POST /api/sign-in", sessions.serveSignIn)
	mux.HandleFunc("POST /api/sign-out", sessions.serveSignOut)
	mux.Handle("GET /api/listing", sessions.requireSession(listings.serveListing))
	mux.Handle("GET /api/document", sessions.requireSession(documents.serveDescription))
	mux.HandleFunc("GET /contents/{filename}", documents.serveContents)
	return http.StripPrefix(Path[:len(Path)-1], webpage.ProtectPage(mux))
}

// writeError answers with an error of the client, as plain text.
func writeError(response http.ResponseWriter, err error) {
	status := webpage.GetErrorStatus(err)
	if errors.Is(err, errReplaced) {
		status = http.StatusConflict
	}
	http.Error(response, err.Error(), status)
}
