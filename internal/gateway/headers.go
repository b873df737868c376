package gateway

import (
	"net/http"
	"net/url"
	"strings"

	"custody/internal/gateway/payload"
)

// normalizeHeaders gives gofakes3, which reads only the first value of a header, all that an authenticated request states.
func normalizeHeaders(header http.Header, query url.Values) {
	for name, values := range query {
		// Presigners move X-Amz-* headers to the query. They have no body, so the digests there are those of an empty one.
		name = http.CanonicalHeaderKey(name)
		if strings.HasPrefix(name, "X-Amz-") && !strings.HasPrefix(name, payload.ChecksumPrefix) && name != "X-Amz-Content-Sha256" {
			header[name] = values
		}
	}
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
		}
	}
}

// normalizeCopySource leaves only the key encoded, because gofakes3 looks for the bucket's slash before it decodes.
func normalizeCopySource(header http.Header) {
	encoded, _, _ := strings.Cut(header.Get(copySourceHeader), "?")
	name, err := url.QueryUnescape(encoded)
	if bucket, key, hasKey := strings.Cut(strings.TrimPrefix(name, "/"), "/"); err == nil && hasKey {
		header.Set(copySourceHeader, "/"+joinName(bucket, url.QueryEscape(key)))
	}
}
