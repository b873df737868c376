package gateway

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/staging"
)

// serveUploadEnd runs the completions and aborts of an upload one at a time, so that only one of them takes effect.
// gofakes3 would repeat the result of a completion for any list of parts. A failure leaves the upload open.
func (h *handler) serveUploadEnd(response *responseWriter, request *http.Request, body []byte) error {
	current, ctx := response.call, request.Context()
	if current.operation == completeMultipartUpload {
		if err := decodeDocument(body, completionSchema, &current.completion); err != nil {
			return err
		}
	}
	upload, err := h.backend.findUpload(current)
	if err == nil {
		upload.CompletionMutex.Lock()
		defer upload.CompletionMutex.Unlock()
		if err := h.backend.resolveCompletion(ctx, upload); err != nil {
			return err
		}
		_, err = h.backend.findUpload(current)
	}
	if err == nil {
		current.mayBeApplied = false // Only this process can complete the upload, and it is still open.
		if h.library.ServeHTTP(response, request); response.status == http.StatusOK {
			h.backend.uploads.RemoveUpload(upload.ID)
		} else if current.mayBeApplied {
			upload.UnresolvedToken = current.getToken()
		}
		return nil
	}
	current.mayBeApplied = current.operation == completeMultipartUpload
	info, isApplied, resolutionErr := h.backend.resolveAttempts(ctx)
	if !isApplied || resolutionErr != nil {
		return cmp.Or(resolutionErr, err)
	}
	current.checksums = info.Checksums
	response.writeXML(http.StatusOK, gofakes3.CompleteMultipartUploadResult{
		Bucket: current.bucket, Key: current.key, ETag: quoteETag(current.completion.computeETag()),
	})
	return nil
}

// resolveCompletion removes the upload if a completion whose outcome was unknown has been applied.
func (b *backend) resolveCompletion(ctx context.Context, upload *staging.Upload) error {
	if upload.UnresolvedToken == nil {
		return nil
	}
	_, isApplied, err := b.client.ResolvePut(ctx, getCall(ctx).getName(), upload.UnresolvedToken)
	if err == nil {
		upload.UnresolvedToken = nil
	}
	if isApplied {
		b.uploads.RemoveUpload(upload.ID)
		b.forgetUpload(upload)
	}
	return err
}

// computeETag returns the ETag of the object that the listed parts form, provided that selectParts accepts them.
func (d *completionDocument) computeETag() string {
	digests := md5.New()
	for _, part := range d.Parts {
		digest, _ := hex.DecodeString(trimETag(part.ETag))
		digests.Write(digest)
	}
	return fmt.Sprintf("%x-%d", digests.Sum(nil), len(d.Parts))
}

func (b *backend) CompleteMultipartUpload(ctx context.Context, _, _ string, id gofakes3.UploadID, _ *gofakes3.CompleteMultipartUploadRequest) (gofakes3.VersionID, string, error) {
	current := getCall(ctx)
	info, err := b.assembleUpload(ctx, staging.UploadID(id))
	if err != nil {
		return "", "", current.convertError(err)
	}
	current.checksums = info.Checksums
	return "", quoteETag(info.GetETag()), nil
}

func (b *backend) AbortMultipartUpload(_ context.Context, _, _ string, id gofakes3.UploadID) error {
	b.uploads.RemoveUpload(staging.UploadID(id))
	return nil
}

func (b *backend) assembleUpload(ctx context.Context, id staging.UploadID) (client.Info, error) {
	current := getCall(ctx)
	upload, err := b.uploads.GetUpload(id)
	if err != nil {
		return client.Info{}, err
	}
	parts, err := current.completion.selectParts(upload.ListParts())
	if err != nil {
		return client.Info{}, err
	}
	checksumName, err := current.findChecksumName(upload)
	if err != nil {
		return client.Info{}, err
	}
	options := newPutOptions(upload.Target.Metadata)
	for _, part := range parts {
		options.ExpectedSize += part.Size
	}
	if size := strconv.FormatInt(options.ExpectedSize, 10); current.objectSize != "" && current.objectSize != size {
		return client.Info{}, gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest, "%s is %q, but the listed parts have %s bytes", objectSizeHeader, current.objectSize, size)
	}
	options.CustomETag, options.Finalize = current.completion.computeETag(), func(*client.Attributes) error { return nil }
	current.replacedVersion, current.guarded.IsCopy = upload.GetReplacedVersion(), upload.HasForeignPart.Load()
	if !staging.HasChunks(parts) {
		return b.storeStagedParts(ctx, upload, parts, newPartObserver(checksumName), options)
	}
	var info client.Info
	err = upload.CompleteChunks(parts, checksumName, func(chunks *client.Upload, observer staging.Observer) (err error) {
		if options.Checksums, err = current.verifyChecksums(upload, observer.(*partObserver)); err != nil {
			return err
		}
		if err := b.guard.CheckCountedStore(ctx, &current.guarded, &observer.(*partObserver).zeros, &options); err != nil {
			return err
		}
		info, err = b.commitObject(ctx, options, func(options client.PutOptions) (client.Info, error) { return chunks.Complete(ctx, options) })
		return err
	})
	return info, err
}

func (b *backend) storeStagedParts(ctx context.Context, upload *staging.Upload, parts []staging.Part, observer *partObserver, options client.PutOptions) (info client.Info, err error) {
	for index := 0; index < len(parts) && observer.checksumName != ""; index++ {
		if _, err := io.Copy(observer, upload.OpenParts(parts[index:index+1])); err != nil {
			return client.Info{}, err
		}
		observer.EndPart()
	}
	if options.Checksums, err = getCall(ctx).verifyChecksums(upload, observer); err != nil {
		return client.Info{}, err
	}
	return b.storeObject(ctx, upload.OpenParts(parts), options)
}

// selectParts returns the staged parts that the document lists.
func (d *completionDocument) selectParts(stagedParts []staging.Part) ([]staging.Part, error) {
	if len(d.Parts) == 0 {
		return nil, gofakes3.ErrorMessage(gofakes3.ErrMalformedXML, "the request lists no parts, expected at least 1")
	}
	var parts []staging.Part
	for position, listed := range d.Parts {
		if position > 0 && listed.PartNumber <= d.Parts[position-1].PartNumber {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidPartOrder,
				"part %d follows part %d, expected ascending order", listed.PartNumber, d.Parts[position-1].PartNumber)
		}
		index, isStaged := findPart(stagedParts, listed.PartNumber)
		if !isStaged || trimETag(listed.ETag) != hex.EncodeToString(stagedParts[index].MD5[:]) {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidPart, "no part %d with the ETag %s was uploaded", listed.PartNumber, listed.ETag)
		}
		parts = append(parts, stagedParts[index])
	}
	return parts, nil
}

func trimETag(etag string) string { return strings.Trim(etag, ` "`) }
