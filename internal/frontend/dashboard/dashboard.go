// Package dashboard serves the operator page. The page and its assets are embedded.
//
// One poller surveys the archive while a browser or Prometheus asks. All browsers read its latest
// snapshot, as totals and as pages of tables, so no response grows with the number of peers.
package dashboard

import (
	"context"
	"embed"
	"errors"
	"iter"
	"log/slog"
	"net/http"

	"custody/client"
	"custody/internal/frontend/webpage"
	"custody/internal/frontend/webserver"
	"custody/internal/operator/admin"
)

//go:embed assets
var assets embed.FS

// Surveyor is the part of admin.Admin that the dashboard uses.
type Surveyor interface {
	SurveyArchive(ctx context.Context) (*admin.Survey, error)
	RefreshDirectory(ctx context.Context) error
	IsReportCurrent(basis admin.ReportBasis) bool
}

// Catalog is the part of client.Client that the dashboard uses.
type Catalog interface {
	Stat(ctx context.Context, name string) (client.Record, error)
	StatRecord(ctx context.Context, name string) (client.Record, error)
	History(ctx context.Context, name string) ([]client.Tenure, error)
	List(ctx context.Context, options client.ListOptions) iter.Seq2[client.Record, error]
}

// Config holds the dependencies of a dashboard.
type Config struct {
	Surveyor Surveyor
	Catalog  Catalog
	// Token must accompany each request for data. The embedded files contain none.
	Token  string
	Logger *slog.Logger
}

// Serve answers requests until ctx ends, and then returns nil. It closes listener.
func Serve(ctx context.Context, listener *webserver.Listener, config Config) error {
	if err := webpage.ValidateToken(config.Token); err != nil {
		return errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return listener.Serve(ctx, newHandler(ctx, config), config.Logger)
}

// newHandler returns the page and its API. The poller stops when ctx ends.
func newHandler(ctx context.Context, config Config) http.Handler {
	surveys := &poller{lifetime: ctx, surveyor: config.Surveyor}
	getToken := func() string { return config.Token }
	mux := webpage.NewMux(assets)
	mux.Handle("GET /api/", webpage.RequireToken(getToken, newAPI(surveys, config.Catalog)))
	mux.Handle("GET /metrics", webpage.RequireToken(getToken, serveMetrics(surveys)))
	return webpage.ProtectPage(mux)
}

func newAPI(surveys *poller, catalog Catalog) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/api/overview", serveView(surveys, func(_ *http.Request, s *snapshot) (overview, error) { return s.getOverview(surveys.surveyor), nil }))
	mux.Handle("/api/evacuations", serveTable(surveys, func(s *snapshot) []evacuationRow { return s.listEvacuations(surveys.surveyor) }))
	mux.Handle("/api/stranded", serveTable(surveys, func(s *snapshot) []*admin.Peer { return s.impairedHolders }))
	mux.Handle("/api/groups", serveTable(surveys, func(s *snapshot) []*admin.Group { return s.impairedGroups }))
	mux.Handle("/api/transfers", serveTable(surveys, func(s *snapshot) []transferRow { return s.transfers }))
	mux.Handle("/api/peers", serveView(surveys, func(request *http.Request, s *snapshot) (page[*admin.Peer], error) {
		return selectPage(request, s, filterPeers(s.peers, request.FormValue("filter"))), nil
	}))
	mux.Handle("/api/history", serveView(surveys, func(request *http.Request, s *snapshot) (objectHistory, error) {
		return getHistory(request.Context(), catalog, request.FormValue("name"), &s.overview)
	}))
	return mux
}

// serveView answers with the JSON form of a view of the latest snapshot, or with an error as plain text.
func serveView[View any](surveys *poller, getView func(*http.Request, *snapshot) (View, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var view View
		latest, err := surveys.getSnapshot(request.Context(), firstResultTimeout)
		if err == nil {
			view, err = getView(request, latest)
		}
		if errors.Is(err, errNoObjects) {
			http.Error(response, err.Error(), http.StatusNotFound)
			return
		} else if err != nil {
			http.Error(response, err.Error(), webpage.GetErrorStatus(err))
			return
		}
		webpage.WriteJSON(response, view)
	}
}

const pageRowCount = 6

// page is one page of a table.
type page[Row any] struct {
	Rows      []Row `json:"rows"`
	PageIndex int   `json:"page_index"`
	PageCount int   `json:"page_count"`
	IsPartial bool  `json:"is_partial"` // As in admin.Status.
}

func serveTable[Row any](surveys *poller, getRows func(*snapshot) []Row) http.HandlerFunc {
	return serveView(surveys, func(request *http.Request, latest *snapshot) (page[Row], error) {
		return selectPage(request, latest, getRows(latest)), nil
	})
}

func selectPage[Row any](request *http.Request, latest *snapshot, rows []Row) page[Row] {
	selected := page[Row]{IsPartial: latest.overview.Status.IsPartial}
	selected.Rows, selected.PageIndex, selected.PageCount = webpage.SelectPage(request, rows, pageRowCount)
	return selected
}
