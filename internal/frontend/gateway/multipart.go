package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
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
	target := staging.Target{Bucket: bucket, Key: key, Metadata: headers, HasFullObjectChecksum: getCall(ctx).hasFullObjectChecksum}
	if algorithm := getCall(ctx).checksumAlgorithm; algorithm != "" {
		target.ChecksumName = http.CanonicalHeaderKey(payload.ChecksumPrefix + algorithm)
	}
	upload, err := b.uploads.CreateUpload(target)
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
	if current.sourceName == current.getName() {
		upload.RecordReplacedVersion(current.sourceVersion)
	} else if current.sourceName != "" {
		if !upload.PinSourceETag(current.sourceName, current.sourceETag) && !current.isConditionalRead() {
			return "", gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the source was replaced after an earlier part was copied from it: start the copy again")
		}
		upload.HasForeignPart.Store(true)
	}
	// gofakes3 ends body after size bytes. Reading the rest of the request verifies its trailer.
	body = io.MultiReader(body, current.body, endSignal(current.response.startInterimResponses))
	stopDraining := func() {}
	if current.operation == uploadPart { // The body of a copy comes from the archive.
		drained := b.drainBody(body, size)
		body, stopDraining = drained, drained.stopDraining
	}
	part, err := upload.WritePart(ctx, number, size, body)
	stopDraining()
	return formatPartETag(part), current.convertError(err)
}

// endSignal is an empty reader that runs when the readers before it have ended.
type endSignal func()

func (s endSignal) Read([]byte) (int, error) {
	s()
	return 0, io.EOF
}

// findUpload returns the open upload that the path and the query of a call name.
func (b *backend) findUpload(current *call) (*staging.Upload, error) {
	upload, err := b.uploads.GetUpload(staging.UploadID(current.query.Get("uploadId")))
	if err != nil || upload.Target.Bucket != current.bucket || upload.Target.Key != current.key {
		return nil, staging.ErrUnknownUpload
	}
	return upload, nil
}

// findPart returns the index of the first part whose number is at least number.
func findPart(parts []staging.Part, number int) (index int, isEqual bool) {
	return slices.BinarySearchFunc(parts, number, func(part staging.Part, number int) int { return cmp.Compare(part.Number, number) })
}

func formatPartETag(part staging.Part) string { return quoteETag(hex.EncodeToString(part.MD5[:])) }

// writePartList implements ListParts. gofakes3 includes the marker's own part, and panics on a marker beyond the last.
func (b *backend) writePartList(response *responseWriter) error {
	query := response.call.query
	upload, err := b.findUpload(response.call)
	if err != nil {
		return err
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
		Bucket: upload.Target.Bucket, Key: upload.Target.Key, UploadID: gofakes3.UploadID(upload.ID), StorageClass: gofakes3.StorageStandard,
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
