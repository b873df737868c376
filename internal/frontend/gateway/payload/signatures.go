package payload

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rclone/gofakes3"
)

const emptySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// signatureChain verifies the SigV4 signatures of a chunked body. Each signature
// covers its predecessor, and the first covers the signature of the request.
type signatureChain struct {
	signer     hash.Hash // HMAC under the signing key.
	data       hash.Hash // SHA-256 of the current chunk or of the trailer.
	timestamp  string
	scope      string
	previous   string
	hasTrailer bool
}

// newSignatureChain starts a chain at the request's Authorization header.
// If that header is malformed, no chunk signature matches.
func newSignatureChain(header http.Header, secretKey string, hasTrailer bool) *signatureChain {
	authorization := header.Get("Authorization")
	credential := strings.Split(getAuthorizationField(authorization, "Credential"), "/")
	scope := credential[max(0, len(credential)-4):] // Date, region, service and terminator.
	key := []byte("AWS4" + secretKey)
	for _, element := range scope {
		derivation := hmac.New(sha256.New, key)
		derivation.Write([]byte(element))
		key = derivation.Sum(nil)
	}
	return &signatureChain{
		signer:     hmac.New(sha256.New, key),
		data:       sha256.New(),
		timestamp:  header.Get("X-Amz-Date"),
		scope:      strings.Join(scope, "/"),
		previous:   getAuthorizationField(authorization, "Signature"),
		hasTrailer: hasTrailer,
	}
}

func getAuthorizationField(authorization, name string) string {
	_, rest, _ := strings.Cut(authorization, name+"=")
	value, _, _ := strings.Cut(rest, ",")
	return strings.TrimSpace(value)
}

func (c *signatureChain) addData(data []byte) { c.data.Write(data) }

func (c *signatureChain) verifyChunk(signature string) error {
	return c.verifyNext("AWS4-HMAC-SHA256-PAYLOAD", emptySHA256+"\n", signature)
}

func (c *signatureChain) verifyTrailer(trailer http.Header) error {
	if !c.hasTrailer {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(trailer)) {
		if name != trailerSignatureHeader {
			fmt.Fprintf(c.data, "%s:%s\n", strings.ToLower(name), trailer.Get(name))
		}
	}
	return c.verifyNext("AWS4-HMAC-SHA256-TRAILER", "", trailer.Get(trailerSignatureHeader))
}

// verifyNext checks signature against the data added since the last call.
func (c *signatureChain) verifyNext(algorithm, headerDigestLine, signature string) error {
	c.signer.Reset()
	fmt.Fprintf(c.signer, "%s\n%s\n%s\n%s\n%s%x", algorithm, c.timestamp, c.scope, c.previous, headerDigestLine, c.data.Sum(nil))
	c.data.Reset()
	c.previous = hex.EncodeToString(c.signer.Sum(nil))
	if !hmac.Equal([]byte(c.previous), []byte(signature)) {
		return gofakes3.ErrorMessagef(ErrSignatureMismatch, "the %s signature %q does not match the body", algorithm, signature)
	}
	return nil
}
