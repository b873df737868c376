package dashboard

import (
	"crypto/subtle"
	"fmt"
	"net/http"
)

const minTokenLength = 16

// contentSecurityPolicy admits only the embedded assets, and makes the browser reject a string used as markup.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// ValidateToken returns an error unless token is acceptable as Config.Token.
func ValidateToken(token string) error {
	if len(token) >= minTokenLength {
		return nil
	}
	return fmt.Errorf("the dashboard token has %d bytes, expected at least %d", len(token), minTokenLength)
}

// protectPage sets the security headers.
func protectPage(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		next.ServeHTTP(response, request)
	}
}

func requireToken(token string, next http.Handler) http.HandlerFunc {
	expected := []byte("Bearer " + token)
	return func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), expected) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "the access token is missing or incorrect", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(response, request)
	}
}
