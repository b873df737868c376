package gateway

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/payload"
	"custody/internal/frontend/gateway/staging"
)

func (b *backend) CreateMultipartUpload(ctx context.Context, bucket, key string, headers map[string]string) (gofakes3.UploadID, error) {
	if err := client.ValidateName(joinName(bucket, key)); err != nil {
		return "", getCall(ctx).convertError(err)
	}
	upload, err := b.uploads.CreateUpload(staging.Target{
		Bucket: bucket, Key: key, Metadata: headers, HasFullObjectChecksum: getCall(ctx).hasFullObjectChecksum,
		ChecksumAlgorithm: getCall(ctx).checksumAlgorithm,
	})
	if err != nil {
		return "", getCall(ctx).convertError(err)
	}
	return gofakes3.UploadID(upload.ID), nil
}

// UploadPart also stages the source of UploadPartCopy.
func (b *backend) UploadPart(ctx context.Context, _, _ string, id gofakes3.UploadID, number int, size int64, body io.Reader) (string, error) {
	current := getCall(ctx)
	upload, err := b.uploads.GetUpload(staging.UploadID(id))
	if err != nil {
		return "", current.convertError(err)
	}
	// gofakes3 ends body after size bytes. Reading the rest of the request verifies its trailer.
	part, err := upload.WritePart(number, size, io.MultiReader(body, current.body))
	return formatPartETag(part), current.convertError(err)
}

// serveCompletion makes overlapping attempts wait for each other: gofakes3 repeats the result of a
// finished completion, but fails one that another overtakes. A failure leaves the upload open.
func (h *handler) serveCompletion(response *responseWriter, request *http.Request) error {
	document, err := peekDocument[completionDocument](request)
	if err != nil {
		return err
	}
	response.call.partChecksums = document.getPartChecksums()
	id := staging.UploadID(response.call.query.Get("uploadId"))
	if upload, err := h.backend.uploads.GetUpload(id); err == nil {
		upload.CompletionMutex.Lock()
		defer upload.CompletionMutex.Unlock()
	}
	h.library.ServeHTTP(response, request)
	if response.status == http.StatusOK {
		h.backend.uploads.RemoveUpload(id)
	}
	return nil
}

func (b *backend) CompleteMultipartUpload(ctx context.Context, _, _ string, id gofakes3.UploadID, request *gofakes3.CompleteMultipartUploadRequest) (gofakes3.VersionID, string, error) {
	info, err := b.assembleUpload(ctx, staging.UploadID(id), request.Parts)
	if err != nil {
		return "", "", getCall(ctx).convertError(err)
	}
	getCall(ctx).checksums = info.Checksums
	return "", quoteETag(info.GetETag()), nil
}

func (b *backend) AbortMultipartUpload(_ context.Context, _, _ string, id gofakes3.UploadID) error {
	b.uploads.RemoveUpload(staging.UploadID(id))
	return nil
}

func (b *backend) assembleUpload(ctx context.Context, id staging.UploadID, listedParts []gofakes3.CompletedPart) (client.Info, error) {
	upload, err := b.uploads.GetUpload(id)
	if err != nil {
		return client.Info{}, err
	}
	parts, err := selectParts(upload.ListParts(), listedParts)
	if err != nil {
		return client.Info{}, err
	}
	var size int64
	partDigests := md5.New()
	for _, part := range parts {
		size += part.Size
		partDigests.Write(part.MD5[:])
	}
	body, err := getCall(ctx).openVerifiedParts(upload, parts, size)
	if err != nil {
		return client.Info{}, err
	}
	options := newPutOptions(upload.Target.Metadata)
	if options.Checksums, err = getCall(ctx).verifyPartChecksums(upload, parts); err != nil {
		return client.Info{}, err
	}
	options.CustomETag = fmt.Sprintf("%x-%d", partDigests.Sum(nil), len(parts))
	options.Finalize = recordChecksum(body)
	return b.storeObject(ctx, joinName(upload.Target.Bucket, upload.Target.Key), body, size, options)
}

// openVerifiedParts returns the contents of parts, checked against the size and the checksum that the call declares.
func (c *call) openVerifiedParts(upload *staging.Upload, parts []staging.Part, size int64) (*payload.Reader, error) {
	if c.objectSize != "" && c.objectSize != strconv.FormatInt(size, 10) {
		return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest, "%s is %q, but the listed parts have %d bytes", objectSizeHeader, c.objectSize, size)
	}
	var checksum http.Header
	if c.hasFullObjectChecksum || upload.Target.HasFullObjectChecksum {
		checksum = c.objectChecksum
	}
	return payload.NewReader(checksum, upload.OpenParts(parts), size, "")
}

// selectParts returns the staged parts that a CompleteMultipartUpload lists.
func selectParts(stagedParts []staging.Part, listedParts []gofakes3.CompletedPart) ([]staging.Part, error) {
	if len(listedParts) == 0 {
		return nil, gofakes3.ErrorMessage(gofakes3.ErrMalformedXML, "the request lists no parts, expected at least 1")
	}
	var parts []staging.Part
	for position, listed := range listedParts {
		if position > 0 && listed.PartNumber <= listedParts[position-1].PartNumber {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidPartOrder,
				"part %d follows part %d, expected ascending order", listed.PartNumber, listedParts[position-1].PartNumber)
		}
		index, isStaged := findPart(stagedParts, listed.PartNumber)
		if !isStaged || !matchETag(listed.ETag, hex.EncodeToString(stagedParts[index].MD5[:])) {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidPart, "no part %d with the ETag %s was uploaded", listed.PartNumber, listed.ETag)
		}
		parts = append(parts, stagedParts[index])
	}
	return parts, nil
}

// findPart returns the index of the first part whose number is at least number.
func findPart(parts []staging.Part, number int) (index int, isEqual bool) {
	return slices.BinarySearchFunc(parts, number, func(part staging.Part, number int) int { return cmp.Compare(part.Number, number) })
}

func formatPartETag(part staging.Part) string { return quoteETag(hex.EncodeToString(part.MD5[:])) }

// writePartList implements ListParts. gofakes3 includes the marker's own part, and panics on a marker beyond the last.
func (b *backend) writePartList(response *responseWriter, request *http.Request) error {
	query := response.call.query
	upload, err := b.uploads.GetUpload(staging.UploadID(query.Get("uploadId")))
	bucket, key := splitPath(request.URL.Path)
	if err != nil || upload.Target.Bucket != bucket || upload.Target.Key != key {
		return staging.ErrUnknownUpload
	}
	marker, markerErr := parseCount(query, "part-number-marker", 0, gofakes3.MaxUploadPartNumber)
	maxCount, countErr := parseCount(query, "max-parts", gofakes3.DefaultMaxUploadParts, gofakes3.MaxUploadPartsLimit)
	if err := cmp.Or(markerErr, countErr); err != nil {
		return err
	}
	parts := upload.ListParts()
	startIndex, _ := findPart(parts, marker+1)
	parts = parts[startIndex:]
	result := gofakes3.ListMultipartUploadPartsResult{
		Bucket: bucket, Key: key, UploadID: gofakes3.UploadID(upload.ID), StorageClass: gofakes3.StorageStandard,
		PartNumberMarker: marker, NextPartNumberMarker: marker, MaxParts: int64(maxCount), IsTruncated: len(parts) > maxCount,
	}
	for _, part := range parts[:min(maxCount, len(parts))] {
		result.NextPartNumberMarker = part.Number
		result.Parts = append(result.Parts, gofakes3.ListMultipartUploadPartItem{
			PartNumber: part.Number, ETag: formatPartETag(part), Size: part.Size, LastModified: gofakes3.NewContentTime(part.StagedAt),
		})
	}
	response.writeXML(http.StatusOK, result)
	return nil
}

// parseCount parses an optional non-negative query parameter and limits it to maxValue.
func parseCount(query url.Values, name string, defaultValue, maxValue int) (int, error) {
	text := query.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < 0 {
		return 0, gofakes3.ErrorInvalidArgument(name, text, "expected a non-negative integer")
	}
	return min(value, maxValue), nil
}
