package gateway

import (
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
		if strings.HasPrefix(name, "X-Amz-") && !isEmptyBodyChecksum(name, values[0]) && name != "X-Amz-Content-Sha256" {
			header[name] = values
		}
	}
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
		}
	}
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

// encodeETagConditions converts each ETag of the read conditions to hexadecimal. gofakes3 compares
// them with the hexadecimal form of Object.Hash, in which an ETag such as "digest-12" cannot be written.
func encodeETagConditions(header http.Header) {
	for _, name := range []string{"If-Match", "If-None-Match", copySourceHeader + "-If-Match", copySourceHeader + "-If-None-Match"} {
		list := header.Get(name)
		if list == "" || list == "*" {
			continue
		}
		var encoded []string
		for etag := range strings.SplitSeq(list, ",") {
			etag = strings.Trim(strings.TrimPrefix(strings.TrimSpace(etag), "W/"), `"`)
			encoded = append(encoded, quoteETag(hex.EncodeToString([]byte(etag))))
		}
		header.Set(name, strings.Join(encoded, ","))
	}
}
