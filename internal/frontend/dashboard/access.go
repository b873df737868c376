package dashboard

import (
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
)

const minTokenLength = 16

// contentSecurityPolicy admits only the embedded assets, and makes the browser reject a string used as markup.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// ValidateToken returns an error unless token is acceptable as Config.Token.
func ValidateToken(token string, isLoopback bool) error {
	if len(token) >= minTokenLength || token == "" && isLoopback {
		return nil
	}
	return fmt.Errorf("the dashboard token has %d bytes, expected at least %d; only a loopback address needs no token", len(token), minTokenLength)
}

// protectPage sets the security headers. With requireLoopbackHost it refuses any other Host,
// so that a web site cannot read the dashboard by resolving its own name to 127.0.0.1.
func protectPage(next http.Handler, requireLoopbackHost bool) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		if requireLoopbackHost && !isLoopbackHost(request.Host) {
			http.Error(response, fmt.Sprintf("Host is %q, expected localhost or a loopback address", request.Host), http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	}
}

func isLoopbackHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return strings.EqualFold(name, "localhost") || net.ParseIP(name).IsLoopback()
}

// requireToken admits every request if token is empty.
func requireToken(token string, next http.Handler) http.HandlerFunc {
	expected := []byte("Bearer " + token)
	return func(response http.ResponseWriter, request *http.Request) {
		if token != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "Enter the access token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(response, request)
	}
}
