package readingpage

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"custody/client"
	"custody/internal/frontend/webpage"
)

const (
	sessionIdleTimeout = 2 * time.Hour
	maxSessionCount    = 1024 // A further sign-in ends the session that has been idle for longest.
	maxSignInSize      = 4 << 10
)

type sessionID string

// browserID is a random value that all tabs of a browser send at sign-in and sign-out. It can only end sessions.
type browserID string

// session is one sign-in. It uses no cookie, because a browser would also send that to every other port of the gateway's host.
type session struct {
	id      sessionID
	token   string // The ID, a dot and a secret. It never appears in a URL.
	browser browserID
	usedAt  time.Time
}

// createTicket returns what lets a URL read one version of one document while the session lasts. An image or a video can send no header.
func (s *session) createTicket(name string, version client.Version) string {
	digest := hmac.New(sha256.New, []byte(s.token))
	fmt.Fprintf(digest, "%d/%s", version, name)
	return string(s.id) + "." + base64.RawURLEncoding.EncodeToString(digest.Sum(nil))
}

type sessionTable struct {
	accessKey, secretKey string

	mutex    sync.Mutex
	sessions map[sessionID]*session
}

func (t *sessionTable) serveSignIn(response http.ResponseWriter, request *http.Request) {
	request.Body = http.MaxBytesReader(response, request.Body, maxSignInSize)
	if !isEqualSecret(request.PostFormValue("access_key"), t.accessKey) || !isEqualSecret(request.PostFormValue("secret_key"), t.secretKey) {
		http.Error(response, "the access key or the secret key is incorrect", http.StatusUnauthorized)
		return
	}
	webpage.WriteJSON(response, map[string]string{"token": t.createSession(getBrowserID(request)).token})
}

func getBrowserID(request *http.Request) browserID {
	return browserID(request.PostFormValue("browser_id"))
}

func isEqualSecret(actual, expected string) bool {
	return expected != "" && subtle.ConstantTimeCompare([]byte(actual), []byte(expected)) == 1
}

func (t *sessionTable) createSession(browser browserID) *session {
	id := rand.Text()
	created := &session{id: sessionID(id), token: id + "." + rand.Text(), browser: browser, usedAt: time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.sessions) >= maxSessionCount {
		oldest := slices.MinFunc(slices.Collect(maps.Values(t.sessions)), func(left, right *session) int { return left.usedAt.Compare(right.usedAt) })
		delete(t.sessions, oldest.id)
	}
	t.sessions[created.id] = created
	return created
}

// findSession returns the session of a token or a ticket, or nil. getExpected returns what the session accepts.
func (t *sessionTable) findSession(credential string, getExpected func(*session) string) *session {
	id, _, _ := strings.Cut(credential, ".")
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The wall clock also advances during a suspend.
	found, now := t.sessions[sessionID(id)], time.Now().Round(0)
	if found == nil || now.Sub(found.usedAt) > sessionIdleTimeout || !isEqualSecret(credential, getExpected(found)) {
		return nil
	}
	found.usedAt = now
	return found
}

func (t *sessionTable) isTicketValid(ticket, name string, version client.Version) bool {
	return t.findSession(ticket, func(s *session) string { return s.createTicket(name, version) }) != nil
}

type sessionHandler func(http.ResponseWriter, *http.Request, *session)

func (t *sessionTable) requireSession(next sessionHandler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		found := t.findSession(webpage.GetToken(request), func(s *session) string { return s.token })
		if found == nil {
			webpage.RefuseToken(response)
			return
		}
		next(response, request, found)
	}
}

// serveSignOut requires no session: the tab's own may have ended while another tab's, open or closed, has not.
func (t *sessionTable) serveSignOut(response http.ResponseWriter, request *http.Request) {
	request.Body = http.MaxBytesReader(response, request.Body, maxSignInSize)
	token, browser := webpage.GetToken(request), getBrowserID(request)
	t.mutex.Lock()
	maps.DeleteFunc(t.sessions, func(_ sessionID, s *session) bool {
		return isEqualSecret(token, s.token) || isEqualSecret(string(browser), string(s.browser))
	})
	t.mutex.Unlock()
	webpage.WriteJSON(response, struct{}{})
}
