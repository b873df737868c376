// Package compat protects S3 clients that would lose or mix data after a correct answer: they take a failed lookup for an absent
// object, compare the placeholder of an unreadable one, or continue a download without a condition.
//
// It is the only part of the gateway that knows user agents. The handlers call the hooks of a Guard for lookups, reads, listings and writes.
// A Check hook returns an S3 error, or an error of the client package, that the handler must send instead of serving the call.
// docs/s3.md lists the refusals.
package compat

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/listing"
)

// The S3 error codes of refusals that gofakes3 does not define.
const (
	ErrOperationAborted   gofakes3.ErrorCode = "OperationAborted"
	ErrServiceUnavailable gofakes3.ErrorCode = "ServiceUnavailable"
)

// Guard remembers what one gateway process has told each caller. It is safe for concurrent use.
type Guard struct {
	client           *client.Client
	failedListings   failedListingTable
	failedHeads      failedHeadTable
	observedLookups  observedLookupTable
	falseComparisons falseComparisonTable
	descriptions     descriptionTable
	brokenDownloads  brokenDownloadTable
}

// NewGuard returns a Guard that assumes the worst of every lookup before this call.
func NewGuard(archive *client.Client) *Guard {
	return &Guard{client: archive, observedLookups: observedLookupTable{startedAt: time.Now()}}
}

// RecordResponse follows every call, with its HTTP status.
func (g *Guard) RecordResponse(request *Request, status int) {
	g.failedListings.recordLookup(request, status)
	g.failedHeads.recordLookup(request, status)
	g.observedLookups.recordLookup(request, status)
}

// CheckAbsence precedes the answer that a lookup has not found name.
func (g *Guard) CheckAbsence(ctx context.Context, request *Request, name string) error {
	if request.caller.isS3fs() {
		return g.checkS3fsAbsence(ctx, name)
	}
	return nil
}

// RecordLookup takes the result of a HeadObject, or of the lookup of a copy's source.
func (g *Guard) RecordLookup(request *Request, record *client.Record) {
	if request.Operation != HeadObject {
		request.hasPlaceholderSource = g.descriptions.hasPlaceholder(GetPlaceholderETag(&record.Info))
		return
	}
	g.falseComparisons.recordLookup(request.caller, record)
	g.descriptions.recordPlaceholder(record)
	g.descriptions.recordLookup(request, &record.Info)
}

// DescribeObject returns what a response tells the caller of record.
func (r *Request) DescribeObject(record *client.Record) client.Info {
	info := getPublishedInfo(record)
	if r.caller.isBotocore() || r.caller.isS3fs() { // They compare no metadata, and may store it again by a copy.
		info.Metadata = record.Metadata
	}
	return info
}

// OpenReader runs open, which reads name for a download or a copy, unless that read may rest on a failed lookup.
func (g *Guard) OpenReader(ctx context.Context, request *Request, name string, open func() (*client.Reader, error)) (*client.Reader, error) {
	if err := g.failedHeads.takeRefusal(ctx, request, name); err != nil {
		return nil, err
	}
	reader, err := open()
	if errors.Is(err, client.ErrNotFound) && request.caller.isS3fs() { // s3fs takes the body of a 404 for that of a range.
		err = gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the object was deleted after this client opened it")
	}
	return reader, err
}

// CheckPartSource precedes an UploadPartCopy from reader.
func (g *Guard) CheckPartSource(request *Request, reader *client.Reader) error {
	if caller := request.caller; (caller.isS3fs() || caller.isRclone()) && !g.descriptions.matchesDescription(caller, &reader.Info) {
		return gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the source was replaced after this client looked it up: open it again")
	}
	return nil
}

// CheckDownload precedes a GetObject that names no version by If-Match or If-Range.
func (g *Guard) CheckDownload(request *Request, reader *client.Reader) error {
	switch {
	case g.brokenDownloads.refuseContinuation(request.caller, reader):
		return gofakes3.ErrorMessagef(gofakes3.ErrPreconditionFailed,
			"the object was replaced during a download by this client, which this request may continue: send If-Match, or wait for %s", brokenDownloadTimeout)
	case g.descriptions.isUnexpected(request, reader):
		return gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed,
			"this request may continue the download of an earlier version: start the download again, list the object, or send If-Match")
	}
	return nil
}

// RecordDownload precedes the first byte of a GetObject response, because the caller's next request can precede the last.
func (g *Guard) RecordDownload(request *Request, info *client.Info) {
	g.descriptions.recordDownload(request, info)
	g.observedLookups.recordLookup(request, http.StatusOK)
}

// RecordDownloadEnd follows the body of a GetObject response.
func (g *Guard) RecordDownloadEnd(request *Request, reader *client.Reader, end DownloadEnd) {
	if timeout := end.getBreakTimeout(request.caller, reader); timeout > 0 {
		g.brokenDownloads.recordBreak(request.caller, reader, end.SentSize, timeout)
	}
}

// DescribeEntry returns what a listing says of record. Callers share listings, so it does not depend on one.
func (g *Guard) DescribeEntry(record *client.Record) client.Info {
	g.descriptions.recordPlaceholder(record)
	return getPublishedInfo(record)
}

// CheckListing precedes a page of a listing in an existing bucket.
func (g *Guard) CheckListing(ctx context.Context, request *Request, query listing.Query, page listing.Page, isFirstPage bool) error {
	switch {
	case len(page.Entries) == 0: // For s3fs an empty page is harmless, and precedes each rename onto a file.
		if request.caller.isRclone() && isFirstPage {
			return g.checkEmptyDirectory(ctx, request)
		}
	case request.caller.isS3fs():
		return g.checkFallbackLookup(ctx, joinName(query.Bucket, query.Prefix))
	case strings.HasSuffix("/"+query.Prefix, "/locks/"):
		return g.checkResticLocks(ctx, query.Bucket, page.Entries)
	}
	return nil
}

// RecordListing takes a page that the caller gets.
func (g *Guard) RecordListing(request *Request, query listing.Query, page listing.Page, isFirstPage bool) {
	caller := request.caller
	if depth, isKnown := map[string]scopeDepth{"": allNames, "/": directoryNames}[query.Delimiter]; isKnown {
		scope := lookup{caller, joinName(query.Bucket, query.Prefix), depth}
		g.observedLookups.recordScope(scope)
		if !page.IsTruncated {
			g.failedListings.recordLastPage(scope, isFirstPage)
		}
	}
	for _, entry := range page.Entries {
		if entry.IsCommonPrefix() {
			continue
		}
		name := joinName(query.Bucket, entry.Key)
		g.descriptions.recordEntry(request, name, entry)
		g.failedListings.recordEntry(caller, name)
		g.failedHeads.removeFailure(caller, name)
		if caller.isRclone() && !g.descriptions.hasPlaceholder(entry.ETag) {
			g.falseComparisons.recordTrueEntry(caller, name)
		}
	}
}

// CheckStore precedes a store. It returns the body to store, and may add a check to options.Finalize.
func (g *Guard) CheckStore(ctx context.Context, request *Request, body io.Reader, options *client.PutOptions) (io.Reader, error) {
	contents := &ZeroCounter{}
	return io.TeeReader(body, contents), g.CheckCountedStore(ctx, request, contents, options)
}

// CheckCountedStore is CheckStore for a body that contents receives before options.Finalize runs.
func (g *Guard) CheckCountedStore(ctx context.Context, request *Request, contents *ZeroCounter, options *client.PutOptions) error {
	if request.caller.isS3fs() && !request.IsCopy {
		finalize, name := options.Finalize, request.Name
		options.Finalize = func(attributes *client.Attributes) error {
			return cmp.Or(finalize(attributes), g.checkZeroedStore(ctx, name, contents))
		}
	}
	return g.checkResticKey(request)
}

// GetStorePrecondition returns the precondition of a store that has none of its own. If that fails, call RefuseWrite.
func (g *Guard) GetStorePrecondition(request *Request, metadata map[string]string) client.Precondition {
	if g.failedListings.hasFailedLookup(request.caller, request.Name) || g.observedLookups.isUnverifiedWrite(request, metadata) {
		return client.RequireAbsence()
	}
	return client.Precondition{}
}

// RecordStore takes the result of a successful store, also one that an earlier attempt of the call has made.
func (g *Guard) RecordStore(request *Request, info *client.Info) {
	g.falseComparisons.recordStore(request, info)
	g.descriptions.recordStore(request, info)
}

// CheckDelete precedes a DeleteObject, and returns its precondition. If that fails, call RefuseWrite.
func (g *Guard) CheckDelete(ctx context.Context, request *Request) (client.Precondition, error) {
	if g.falseComparisons.hasComparedPlaceholder(request.caller, request.Name) {
		return client.Precondition{}, gofakes3.ErrorMessagef(ErrOperationAborted,
			"this client may have compared the placeholder of an unreadable document: look it up again when it has been readable for %s, or use \"custody rm\"", falseComparisonLifetime)
	}
	if err := g.failedHeads.takeRefusal(ctx, request, request.Name); err != nil {
		return client.Precondition{}, err
	}
	if g.observedLookups.isUnverifiedWrite(request, nil) {
		return client.RequireAbsence(), nil
	}
	return client.Precondition{}, nil
}

// RefuseWrite records that the caller is told of an object that it may not know, and returns the error for that.
func (g *Guard) RefuseWrite(request *Request) error {
	g.observedLookups.recordRefusal(request)
	if !request.IsCopy {
		g.failedListings.recordRefusal(lookup{request.caller, request.Name, exactName})
	}
	return gofakes3.ErrorMessage(ErrOperationAborted,
		"the object exists, and this client's last listing or HeadObject of it failed, or none has followed the start of the gateway: list its directory, and retry")
}
