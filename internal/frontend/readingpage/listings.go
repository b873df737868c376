package readingpage

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"custody/client"
	"custody/internal/frontend/webpage"
)

const (
	pageRowCount = 100
	maxWordCount = 16
)

// listingPage is one page of a directory or a search.
type listingPage struct {
	Rows        []*row       `json:"rows"`
	PageIndex   int          `json:"page_index"`
	PageCount   int          `json:"page_count"`
	MatchCount  int          `json:"match_count"`
	ListedCount int          `json:"listed_count"`
	State       listingState `json:"state"`
	Error       string       `json:"error,omitempty"`
	AgeSeconds  float64      `json:"age_seconds"` // Since the listing started.
	// NotBefore is the parameter of that name for the following polls, so that they do not start further listings.
	// It counts nanoseconds on the gateway's clock.
	NotBefore string `json:"not_before"`
}

// serveListing takes the parameters prefix, search, page and not_before. Without the last, it starts a listing.
func (c *catalog) serveListing(response http.ResponseWriter, request *http.Request, _ *session) {
	query := request.URL.Query()
	key := listingKey{prefix: query.Get("prefix"), isRecursive: query.Has("search")}
	words := strings.Fields(foldText(query.Get("search")))
	if key.prefix != "" && (!strings.HasSuffix(key.prefix, "/") || client.ValidateName(key.prefix+"*") != nil) {
		http.Error(response, fmt.Sprintf("prefix is %q, expected a bucket or a directory with its final slash", key.prefix), http.StatusBadRequest)
		return
	}
	if len(words) > maxWordCount {
		http.Error(response, fmt.Sprintf("the search has %d words, expected at most %d", len(words), maxWordCount), http.StatusBadRequest)
		return
	}
	notBefore := time.Since(c.createdAt)
	if earlier, err := strconv.ParseInt(query.Get("not_before"), 10, 64); err == nil {
		notBefore = min(notBefore, time.Duration(earlier))
	}
	result, err := c.getSnapshot(request.Context(), key, c.createdAt.Add(notBefore))
	if err != nil {
		writeError(response, err)
		return
	}
	matches := filterRows(result.rows, words)
	if result.state == statePartial {
		slices.SortFunc(matches, compareRows)
	}
	page := listingPage{
		MatchCount: len(matches), ListedCount: len(result.rows), State: result.state,
		AgeSeconds: time.Since(result.startedAt).Seconds(), NotBefore: strconv.FormatInt(int64(notBefore), 10),
	}
	page.Rows, page.PageIndex, page.PageCount = webpage.SelectPage(request, matches, pageRowCount)
	if result.err != nil {
		page.Error = result.err.Error()
	}
	webpage.WriteJSON(response, page)
}
