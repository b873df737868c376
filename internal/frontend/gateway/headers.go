package gateway

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"

	"custody/internal/frontend/gateway/payload"
)

// normalizeHeaders gives gofakes3, which reads only the first value of a header, all that an authenticated request states.
func normalizeHeaders(header http.Header, query url.Values) {
	for name, values := range query {
		// Presigners move X-Amz-* headers to the query. They have no body, so a digest there is that of an empty one unless the caller supplied it.
		name = http.CanonicalHeaderKey(name)
		if strings.HasPrefix(name, "X-Amz-") && !isEmptyBodyChecksum(name, values[0]) && (name != "X-Amz-Content-Sha256" || isBodyDigest(values[0])) {
			header[name] = values
		}
	}
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
		}
	}
}

// isBodyDigest reports whether a value of X-Amz-Content-Sha256 is the digest of a body that is not empty.
func isBodyDigest(value string) bool {
	digest, err := hex.DecodeString(value)
	return err == nil && len(digest) == sha256.Size && [sha256.Size]byte(digest) != sha256.Sum256(nil)
}

func isEmptyBodyChecksum(name, value string) bool {
	digest, err := payload.NewChecksumHash(name)
	return err == nil && value == base64.StdEncoding.EncodeToString(digest.Sum(nil))
}

// normalizeCopySource leaves only the key encoded, because gofakes3 looks for the bucket's slash before it decodes.
func normalizeCopySource(header http.Header) {
	encoded, _, _ := strings.Cut(header.Get(copySourceHeader), "?")
	name, err := url.QueryUnescape(encoded)
	if bucket, key, hasKey := strings.Cut(strings.TrimPrefix(name, "/"), "/"); err == nil && hasKey {
		header.Set(copySourceHeader, "/"+joinName(bucket, url.QueryEscape(key)))
	}
}
