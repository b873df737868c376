package readingpage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"custody/client"
)

// slowLister yields one name each 250 ms, and then err.
type slowLister struct {
	names       []string
	err         error
	startCount  atomic.Int32
	activeCount atomic.Int32
}

func (l *slowLister) List(ctx context.Context, _ client.ListOptions) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		l.startCount.Add(1)
		l.activeCount.Add(1)
		defer l.activeCount.Add(-1)
		for _, name := range l.names {
			if time.Sleep(250 * time.Millisecond); !yield(client.Record{Info: client.Info{Name: name}}, ctx.Err()) {
				return
			}
		}
		if l.err != nil {
			yield(client.Record{}, l.err)
		}
	}
}

func (l *slowLister) ListLevel(ctx context.Context, options client.ListOptions) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		l.List(ctx, options)(func(record client.Record, err error) bool { return yield(client.Entry{Record: record}, err) })
	}
}

// expectPage compares the state and the names, and returns the parameter for the next poll.
func expectPage(t *testing.T, listings *catalog, query, expected string) (notBefore string) {
	t.Helper()
	response := httptest.NewRecorder()
	listings.serveListing(response, httptest.NewRequest(http.MethodGet, "/?"+query, nil), nil)
	var page listingPage
	if err := json.Unmarshal(response.Body.Bytes(), &page); err != nil {
		t.Fatalf("%s: %s", query, response.Body)
	}
	actual := string(page.State)
	for _, listed := range page.Rows {
		actual += " " + listed.Name
	}
	if actual != expected {
		t.Errorf("the page of %q is %q, expected %q", query, actual, expected)
	}
	return "&not_before=" + page.NotBefore
}

func TestOnlyAWholeAndCurrentListingIsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lister := &slowLister{names: []string{"d", "c", "b", "a"}}
		listings := newCatalog(t.Context(), lister)
		poll := expectPage(t, listings, "", "partial c d")
		expectPage(t, listings, poll, "complete a b c d")
		expectPage(t, listings, poll, "complete a b c d")

		lister.names = []string{"e", "c", "b", "a"}
		poll = expectPage(t, listings, "", "partial c e")
		lister.names = []string{"f", "c", "b", "a"}
		laterPoll := expectPage(t, listings, "", "partial c f") // It does not join the listing that had started before this request.
		expectPage(t, listings, poll, "complete a b c e")
		expectPage(t, listings, laterPoll, "complete a b c f")
		time.Sleep(time.Second)
		synctest.Wait()

		lister.names, lister.err = []string{"a"}, errors.New("no majority")
		expectPage(t, listings, "", "failed a")
		lister.names, lister.err, listings.maxListingSize = []string{"a", "b"}, nil, 200
		expectPage(t, listings, "", "failed a")
	})
}

func TestEverySearchListsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lister := &slowLister{names: []string{"ΟΔΌΣ", "Straße"}}
		listings := newCatalog(t.Context(), lister)
		expectPage(t, listings, "search=οδος", "complete ΟΔΌΣ")
		expectPage(t, listings, "search=ß+stra", "complete Straße")
		lister.names = []string{"new"}
		poll := expectPage(t, listings, "search=new", "complete new")
		expectPage(t, listings, "search=new"+poll, "complete new")
		if count := lister.startCount.Load(); count != 3 {
			t.Errorf("%d listings have started, expected 3", count)
		}
		time.Sleep(retentionTimeout + time.Second)
		synctest.Wait()
		if count := len(listings.listings); count != 0 {
			t.Errorf("%d unused listings are retained, expected 0", count)
		}
	})
}

func TestStreamOfRequestsLetsTheFirstListingEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lister := &slowLister{names: slices.Repeat([]string{"a"}, 40)}
		listings, firstRequestAt := newCatalog(t.Context(), lister), time.Now()
		for range 20 {
			if _, err := listings.getSnapshot(t.Context(), listingKey{}, time.Now()); err != nil || lister.activeCount.Load() > 2 {
				t.Fatalf("%d listings run, and the error is %v, expected at most 2 and none", lister.activeCount.Load(), err)
			}
		}
		if result, _ := listings.getSnapshot(t.Context(), listingKey{}, firstRequestAt); result.state != stateComplete {
			t.Errorf("the first listing is %s, expected complete", result.state)
		}
		time.Sleep(abandonTimeout)
	})
}

func TestListingsAreBoundedAndEndWithoutABrowser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lister := &slowLister{names: make([]string, 1000)}
		listings := newCatalog(t.Context(), lister)
		for index := range maxRunningCount + 1 {
			_, err := listings.getSnapshot(t.Context(), listingKey{prefix: fmt.Sprint(index)}, time.Now())
			if errors.Is(err, errTooManyListings) != (index == maxRunningCount) {
				t.Errorf("listing %d has the error %v", index, err)
			}
		}
		time.Sleep(abandonTimeout + time.Second)
		synctest.Wait()
		if count := lister.activeCount.Load(); count != 0 || len(listings.listings) != 0 {
			t.Errorf("%d abandoned listings run, and %d are retained, expected none", count, len(listings.listings))
		}
	})
}

func TestSessionEndsWhenIdleOrDisplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &sessionTable{sessions: map[sessionID]*session{}}
		isValid := func(s *session) bool { return table.isTicketValid(s.createTicket("box/a", 1), "box/a", 1) }
		idle, active := table.createSession(""), table.createSession("")
		for range 2 {
			if time.Sleep(sessionIdleTimeout - time.Second); !isValid(active) {
				t.Error("the active session has ended")
			}
		}
		if isValid(idle) || table.isTicketValid(active.createTicket("box/a", 1), "box/a", 2) {
			t.Error("the ticket of an idle session, or of another version, is valid")
		}
		for range maxSessionCount - 1 {
			table.createSession("")
		}
		if len(table.sessions) != maxSessionCount || !isValid(active) {
			t.Errorf("the table has %d sessions, expected %d with the active one", len(table.sessions), maxSessionCount)
		}
	})
}
