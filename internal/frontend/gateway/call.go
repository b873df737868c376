package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/payload"
)

const (
	copySourceHeader   = "X-Amz-Copy-Source"
	invocationIDHeader = "Amz-Sdk-Invocation-Id"
	objectSizeHeader   = "X-Amz-Mp-Object-Size"
	encryptionHeader   = "X-Amz-Server-Side-Encryption"
	// encryptionAlgorithm is true of every object: the gateway seals it with AES-256-GCM under a key that the S3 client does not supply.
	encryptionAlgorithm = "AES256"
)

// call is the state of one request that the interfaces of gofakes3 do not carry.
// Only the request's goroutine may modify it.
type call struct {
	logger    *slog.Logger
	method    string
	query     url.Values
	operation operation

	// From the handler to the backend.
	body         *payload.Reader // nil unless method is PUT or POST.
	invocationID string          // The same in all of an SDK's attempts; empty if absent.
	conditions   writeConditions
	ifRange      string // The If-Range header of GetObject; empty if absent.
	ifNoneMatch  string // Likewise its If-None-Match header, after encodeETagConditions.

	// From the handler to the backend, about the object that a multipart upload assembles.
	objectChecksum        http.Header
	objectSize            string        // Empty if absent.
	hasFullObjectChecksum bool          // Otherwise objectChecksum is composite: a checksum of the checksums of the parts.
	checksumAlgorithm     string        // Of CreateMultipartUpload; empty if absent.
	partChecksums         []http.Header // One for each listed part.

	// From the backend to itself and to the response.
	sourceVersion client.Version    // The version on which a copy's conditions were evaluated.
	etag          string            // Replaces the ETag header, if not empty.
	checksums     map[string]string // Of the object that a multipart upload has stored.
	errorStatus   int               // Replaces status 500, if not zero.
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// adaptHeaders takes over the headers that gofakes3 would ignore or evaluate incorrectly.
func (c *call) adaptHeaders(request *http.Request) error {
	header := request.Header
	c.invocationID = header.Get(invocationIDHeader)
	normalizeCopySource(header)
	switch c.operation {
	case putObject:
		c.conditions = takeWriteConditions(header)
	case createMultipartUpload:
		c.hasFullObjectChecksum, c.checksumAlgorithm = isFullObjectChecksum(header), header.Get(payload.ChecksumPrefix+"Algorithm")
	case completeMultipartUpload:
		c.hasFullObjectChecksum, c.objectSize = isFullObjectChecksum(header), header.Get(objectSizeHeader)
		c.conditions, c.objectChecksum = takeWriteConditions(header), takeObjectChecksum(header)
	case getObject:
		c.ifRange = header.Get("If-Range")
	case headObject:
		if header.Get("Range") != "" {
			request.Method = http.MethodGet // gofakes3 evaluates Range only for GET. net/http still sends no body.
		}
	}
	if c.conditions.ifNoneMatch != "" && c.conditions.ifNoneMatch != "*" {
		return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "If-None-Match is %q, but a write supports only *", c.conditions.ifNoneMatch)
	}
	encodeETagConditions(header)
	if c.operation == getObject {
		c.ifNoneMatch = header.Get("If-None-Match")
	}
	return nil
}

func isFullObjectChecksum(header http.Header) bool {
	return header.Get(payload.ChecksumPrefix+"Type") == "FULL_OBJECT" || header.Get(payload.ChecksumPrefix+"Crc64nvme") != "" ||
		header.Get(payload.ChecksumPrefix+"Algorithm") == "CRC64NVME"
}

// takeObjectChecksum removes the checksum of a CompleteMultipartUpload, which does not describe that request's body.
func takeObjectChecksum(header http.Header) http.Header {
	checksum := http.Header{}
	for name, values := range header {
		if payload.IsChecksumHeader(name) {
			delete(header, name)
			checksum[name] = values
		}
	}
	return checksum
}

// bodyReader reads a call's body, and records the status of an error for the response.
type bodyReader struct{ call *call }

func (r bodyReader) Read(buffer []byte) (int, error) {
	count, err := r.call.body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = r.call.convertError(err)
	}
	return count, err
}

// stallLimitedReader fails a read that takes longer than stallTimeout.
type stallLimitedReader struct {
	source     io.Reader
	controller *http.ResponseController
}

func (r *stallLimitedReader) Read(buffer []byte) (int, error) {
	if err := r.controller.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return r.source.Read(buffer)
}
