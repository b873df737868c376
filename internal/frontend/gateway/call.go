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
	"custody/internal/frontend/gateway/compat"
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
	guarded      compat.Request // What the hooks of the guard know of the call.
	response     *responseWriter
	invocationID string // The same in all attempts of one call of an Amazon SDK; otherwise empty.

	// From the handler to the backend.
	body            *payload.Reader // nil unless method is PUT or POST.
	hasUploadHeader bool            // Of CreateBucket.
	conditions      writeConditions
	readConditions  readConditions // Of the object that the call reads: its own, or the source of a copy.
	ifRange         string         // The If-Range header of GetObject; empty if absent.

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
	sourceName    string
	sourceETag    string
	// replacedVersion, if not zero, is the version of the destination from which the call has copied.
	replacedVersion client.Version
	copyResult      *client.Info      // Of a successful CopyObject.
	nextMarker      string            // Of a truncated listing.
	etag            string            // Replaces the ETag header, if not empty.
	checksums       map[string]string // Of the object that a multipart upload has stored.
	errorStatus     int               // Replaces status 500, if not zero.
}

func (c *call) getName() string { return joinName(c.bucket, c.key) }

// setTarget requires operation and query.
func (c *call) setTarget(path string) {
	c.bucket, c.key = splitPath(path)
	c.guarded.Operation, c.guarded.IsCopy = guardedOperations[c.operation], c.operation == copyObject
	c.guarded.Name, c.guarded.ListedPrefix = c.getName(), joinName(c.bucket, c.query.Get("prefix"))
}

var guardedOperations = map[operation]compat.Operation{
	headObject: compat.HeadObject, getObject: compat.GetObject, listObjects: compat.ListObjects, deleteObject: compat.DeleteObject,
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// adaptHeaders takes over the headers that gofakes3 would ignore or evaluate incorrectly.
func (c *call) adaptHeaders(request *http.Request) error {
	header := request.Header
	normalizeCopySource(header)
	c.guarded.SignedAt, _ = time.Parse("20060102T150405Z", header.Get("X-Amz-Date")) // The header may be absent.
	if c.operation == putObject || c.operation == copyObject || c.operation == createMultipartUpload {
		if err := decodeMetadataHeaders(header); err != nil {
			return err
		}
	}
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
		c.guarded.HasRange = header.Get("Range") != ""
		if c.guarded.HasRange {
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
