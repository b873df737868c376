package gateway

import (
	"cmp"
	"encoding/base64"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/payload"
)

const (
	userMetadataPrefix = "X-Amz-Meta-"
	// systemMetadataPrefix marks a key of client.Attributes.Metadata as a standard header,
	// such as ":Cache-Control". No user's key starts with it, because a header name has no colon.
	systemMetadataPrefix = ":"
	defaultContentType   = "binary/octet-stream"
)

var standardHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires"}

func quoteETag(etag string) string { return `"` + etag + `"` }

// newPutOptions converts the canonical headers that gofakes3 selects for storage.
func newPutOptions(headers map[string]string) client.PutOptions {
	options := client.PutOptions{Metadata: map[string]string{}}
	for name, value := range headers {
		switch key, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix); {
		case isUserMetadata:
			options.Metadata[strings.ToLower(key)] = value
		case name == "Content-Type":
			options.ContentType = value
		case name != "Last-Modified" && name != "X-Amz-Storage-Class":
			options.Metadata[systemMetadataPrefix+name] = value
		}
	}
	return options
}

// recordChecksum returns a client.PutOptions.Finalize that stores the checksum which body has verified.
func recordChecksum(body *payload.Reader) func(*client.Attributes) error {
	return func(attributes *client.Attributes) error {
		if name, value := body.GetChecksum(); name != "" {
			attributes.Checksums = newStoredChecksums(name, value)
		}
		return nil
	}
}

// computeChecksum returns a reader of source, and a client.PutOptions.Finalize that stores the checksum of what was read.
func computeChecksum(source io.Reader, algorithm string) (io.Reader, func(*client.Attributes) error, error) {
	name := http.CanonicalHeaderKey(payload.ChecksumPrefix + algorithm)
	digest, err := payload.NewChecksumHash(name)
	return io.TeeReader(source, digest), func(attributes *client.Attributes) error {
		attributes.Checksums = newStoredChecksums(name, base64.StdEncoding.EncodeToString(digest.Sum(nil)))
		return nil
	}, err
}

// newStoredChecksums converts a checksum header to client.Attributes.Checksums.
func newStoredChecksums(name, value string) map[string]string {
	return map[string]string{strings.ToLower(strings.TrimPrefix(name, payload.ChecksumPrefix)): value}
}

// isStoredHeader reports whether an S3 request can store that header. The Go client can store any key, but a browser would obey Refresh or Link.
func isStoredHeader(name string) bool {
	name = http.CanonicalHeaderKey(name)
	return strings.HasPrefix(name, "X-Amz-") || slices.Contains(standardHeaders, name)
}

// describeObject returns an object without contents. The responseWriter sets its ETag.
func describeObject(key string, info *client.Info) *gofakes3.Object {
	headers := map[string]string{
		"Content-Type":  cmp.Or(info.ContentType, defaultContentType),
		"Last-Modified": info.ModifiedAt.UTC().Format(http.TimeFormat),
	}
	for metadataKey, value := range info.Metadata {
		name, isSystemMetadata := strings.CutPrefix(metadataKey, systemMetadataPrefix)
		if !isSystemMetadata {
			name = userMetadataPrefix + metadataKey
		} else if !isStoredHeader(name) {
			continue
		}
		headers[name] = value
	}
	for algorithm, value := range info.Checksums {
		headers[payload.ChecksumPrefix+algorithm] = value
		if isCompositeChecksum(value) {
			headers[payload.ChecksumPrefix+"Type"] = "COMPOSITE"
		}
	}
	return &gofakes3.Object{Name: key, Metadata: headers, Size: info.Size, Contents: http.NoBody}
}
