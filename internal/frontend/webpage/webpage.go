// Package webpage is what the dashboard, the volunteer's page and the reading page share: embedded files, security headers and tokens.
//
// A page's files contain no data and need no token. Its script sends the token in a header, which no other site can make a browser add.
package webpage

import (
	"crypto/subtle"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

const minTokenLength = 16

// contentSecurityPolicy admits only the embedded files, and makes the browser reject a string used as markup.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed shared
var sharedFiles embed.FS

// NewMux serves the directory "assets" of pageFiles at the root, and the files of all pages below /shared/.
func NewMux(pageFiles embed.FS) *http.ServeMux {
	files, _ := fs.Sub(pageFiles, "assets") // It fails only for a malformed name.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /shared/", http.FileServerFS(sharedFiles))
	return mux
}

// ProtectPage keeps other sites from framing the page, loading its files, and sending it any request but GET, HEAD and OPTIONS.
func ProtectPage(next http.Handler) http.HandlerFunc {
	next = http.NewCrossOriginProtection().Handler(next)
	return func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		next.ServeHTTP(response, request)
	}
}

// RequireLoopbackHost refuses a site whose DNS name has been pointed at loopback. It accepts any port, because a tunnel changes that.
func RequireLoopbackHost(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		name := (&url.URL{Host: request.Host}).Hostname()
		if address, _ := netip.ParseAddr(name); !address.IsLoopback() && !strings.EqualFold(name, "localhost") {
			http.Error(response, "the Host header is no loopback address", http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(response, request)
	}
}

// ValidateToken returns an error unless RequireToken can accept token.
func ValidateToken(token string) error {
	if len(token) >= minTokenLength {
		return nil
	}
	return fmt.Errorf("the token has %d bytes, expected at least %d", len(token), minTokenLength)
}

// RequireToken calls getToken for each request. While its result is not valid, every request is refused.
func RequireToken(getToken func() string, next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		token := getToken()
		if ValidateToken(token) != nil || subtle.ConstantTimeCompare([]byte(GetToken(request)), []byte(token)) != 1 {
			RefuseToken(response)
			return
		}
		next.ServeHTTP(response, request)
	}
}

// GetToken returns the bearer token of a request, or the empty string.
func GetToken(request *http.Request) string {
	if token, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); isBearer {
		return token
	}
	return ""
}

// RefuseToken answers with status 401.
func RefuseToken(response http.ResponseWriter) {
	response.Header().Set("WWW-Authenticate", "Bearer")
	http.Error(response, "the access token is missing or incorrect", http.StatusUnauthorized)
}

// FormatURL puts token in the fragment, which browsers send to no server.
func FormatURL(baseURL, token string) string { return baseURL + "/#token=" + url.QueryEscape(token) }
