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
	copySourceHeader = "X-Amz-Copy-Source"
	objectSizeHeader = "X-Amz-Mp-Object-Size"
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	// encryptionAlgorithm is true of every object: the gateway seals it with AES-256-GCM under a key that the S3 client does not supply.
	encryptionAlgorithm = "AES256"
)

// call is the state of one request that the interfaces of gofakes3 do not carry.
// Only the request's goroutine may modify it.
type call struct {
	logger       *slog.Logger
	method       string
	query        url.Values
	operation    operation
	bucket, key  string
	caller       callerID
	response     *responseWriter
	startedAt    time.Time
	signedAt     time.Time // On the client's clock.
	invocationID string    // The same in all attempts of one call of an Amazon SDK; otherwise empty.

	// From the handler to the backend.
	body            *payload.Reader // nil unless method is PUT or POST.
	hasUploadHeader bool            // Of CreateBucket.
	conditions      writeConditions
	readConditions  readConditions // Of the object that the call reads: its own, or the source of a copy.
	ifRange         string         // The If-Range header of GetObject; empty if absent.
	hasRange        bool

	// About the attempts of a write. See retries.go.
	writeID       string         // The same in all attempts of one write; empty if they cannot be recognized.
	attemptNumber int            // From 1, or zero if the request does not state it.
	attempts      *attemptSeries // nil unless the write may be repeated.
	mayBeApplied  bool           // An earlier attempt may have been applied.

	// From the handler to the backend, about the object that a multipart upload assembles.
	objectChecksum        http.Header
	objectSize            string // Empty if absent.
	hasFullObjectChecksum bool   // Otherwise objectChecksum is composite: a checksum of the checksums of the parts.
	checksumAlgorithm     string // Of CreateMultipartUpload or CopyObject; empty if absent.
	completion            completionDocument

	// From the backend to itself and to the response.
	sourceVersion client.Version // The version on which a copy's conditions were evaluated.
	// hasPlaceholderSource tells that the caller may know the source of its copy by a placeholder.
	hasPlaceholderSource bool
	sourceName           string
	hasForeignPart       bool // Of the upload that the call completes. See staging.Upload.
	// replacedVersion, if not zero, is the version of the destination from which the call has copied.
	replacedVersion client.Version
	copyResult      *client.Info      // Of a successful CopyObject.
	nextMarker      string            // Of a truncated listing.
	etag            string            // Replaces the ETag header, if not empty.
	checksums       map[string]string // Of the object that a multipart upload has stored.
	errorStatus     int               // Replaces status 500, if not zero.
}

func (c *call) getName() string { return joinName(c.bucket, c.key) }

// isCopy reports whether the call stores contents that another object has supplied.
func (c *call) isCopy() bool { return c.operation == copyObject || c.hasForeignPart }

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// adaptHeaders takes over the headers that gofakes3 would ignore or evaluate incorrectly.
func (c *call) adaptHeaders(request *http.Request) error {
	header := request.Header
	normalizeCopySource(header)
	c.signedAt, _ = time.Parse("20060102T150405Z", header.Get("X-Amz-Date")) // The header may be absent.
	switch c.operation {
	case createBucket:
		for name := range header {
			c.hasUploadHeader = c.hasUploadHeader || hasAnyPrefix(name, uploadHeaderPrefixes)
		}
	case putObject, copyObject, uploadPartCopy:
		c.checksumAlgorithm = header.Get(payload.ChecksumPrefix + "Algorithm")
		c.conditions, c.readConditions = takeWriteConditions(header), takeReadConditions(header, copySourceHeader+"-")
	case createMultipartUpload:
		c.hasFullObjectChecksum, c.checksumAlgorithm = isFullObjectChecksum(header), header.Get(payload.ChecksumPrefix+"Algorithm")
	case completeMultipartUpload:
		c.hasFullObjectChecksum, c.objectSize = isFullObjectChecksum(header), header.Get(objectSizeHeader)
		c.conditions, c.objectChecksum = takeWriteConditions(header), takeObjectChecksum(header)
	case getObject, headObject:
		c.readConditions, c.ifRange = takeReadConditions(header, ""), header.Get("If-Range")
		if c.hasRange = header.Get("Range") != ""; c.hasRange {
			request.Method = http.MethodGet // gofakes3 evaluates Range only for GET. net/http still sends no body.
		}
	}
	if c.conditions.ifNoneMatch != "" && c.conditions.ifNoneMatch != "*" {
		return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "If-None-Match is %q, but a write supports only *", c.conditions.ifNoneMatch)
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

// convertingReader returns the errors of source as S3 errors, and records their status for the response.
type convertingReader struct {
	call   *call
	source io.Reader
}

func (r convertingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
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
