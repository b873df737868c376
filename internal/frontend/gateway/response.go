package gateway

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/webpage"
)

// encryptedOperations are those whose response states the encryption of the object.
var encryptedOperations = []operation{
	putObject, copyObject, getObject, headObject, createMultipartUpload, uploadPart, uploadPartCopy, completeMultipartUpload,
}

// correctedOperations are those whose successful response finishResponse corrects.
var correctedOperations = []operation{listObjects, copyObject, createMultipartUpload, completeMultipartUpload}

// responseWriter corrects the responses of gofakes3 with what the call has recorded.
// Write errors are not reported: they mean that the S3 client has disconnected.
type responseWriter struct {
	http.ResponseWriter
	call       *call
	status     int          // Zero until the header is written.
	pending    bytes.Buffer // The body of one of correctedOperations.
	sentSize   int64
	hasStalled bool           // A write has taken longer than stallTimeout.
	interim    *interimSender // Nil unless it is running.
}

func (w *responseWriter) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	if status == http.StatusInternalServerError && w.call.errorStatus != 0 {
		status = w.call.errorStatus
	}
	w.status = status
	w.stopInterimResponses()
	w.correctHeader()
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) correctHeader() {
	header := w.Header()
	isError := w.status >= http.StatusBadRequest
	maps.DeleteFunc(header, func(name string, _ []string) bool {
		// gofakes3 lets every web origin read responses, and leaves an object's encoding on a 412.
		return strings.HasPrefix(name, "Access-Control-") || isError && name == "Content-Encoding"
	})
	header.Set("Server", "custody")
	// A browser can open a presigned URL, in the origin of the reading page. Every other body is the gateway's own XML.
	if w.call.query.Has("X-Amz-Signature") && w.call.operation == getObject && w.status < http.StatusMultipleChoices {
		webpage.ProtectDocument(header)
	}
	if !isError && slices.Contains(encryptedOperations, w.call.operation) {
		header.Set(encryptionHeader, encryptionAlgorithm)
	}
	if w.call.etag != "" {
		header.Set("ETag", quoteETag(w.call.etag))
	}
	if w.call.body != nil && w.call.method == http.MethodPut && !isError {
		if name, value := w.call.body.GetChecksum(); name != "" {
			header.Set(name, value)
		}
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.status == 0 && w.Header().Get("Content-Type") == "" {
		w.Header().Set("Content-Type", "application/xml") // gofakes3 sets it only after its first write.
	}
	w.WriteHeader(http.StatusOK)
	if slices.Contains(correctedOperations, w.call.operation) && w.status == http.StatusOK {
		return w.pending.Write(data)
	}
	return w.sendBytes(data)
}

func (w *responseWriter) sendBytes(data []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	w.sentSize += int64(len(data))
	count, err := w.ResponseWriter.Write(data)
	w.hasStalled = w.hasStalled || errors.Is(err, os.ErrDeadlineExceeded)
	return count, err
}

// finishResponse sends what is still pending after the call has been served.
func (w *responseWriter) finishResponse() {
	if info := w.call.copyResult; info != nil {
		w.pending.Reset()
		w.writeXML(http.StatusOK, newCopyResult(info))
	}
	w.WriteHeader(http.StatusOK)
	if w.pending.Len() > 0 {
		_, _ = w.sendBytes([]byte(w.call.correctBody(w.pending.String())))
	}
}

// copyResult is empty if the result of an earlier attempt is no longer known.
type copyResult struct {
	XMLName      xml.Name `xml:"CopyObjectResult"`
	ETag         string   `xml:",omitempty"`
	LastModified string   `xml:",omitempty"`
	Checksums    string   `xml:",innerxml"`
}

func newCopyResult(info *client.Info) copyResult {
	if !hasAttributes(info) {
		return copyResult{}
	}
	return copyResult{
		ETag: quoteETag(info.GetETag()), LastModified: info.ModifiedAt.UTC().Format("2006-01-02T15:04:05.000Z"), Checksums: formatChecksumElements(info.Checksums),
	}
}

func (c *call) correctBody(body string) string {
	appendElements := func(root, elements string) string {
		return strings.Replace(body, "</"+root+">", elements+"</"+root+">", 1)
	}
	switch isVersion2 := c.query.Get("list-type") == "2"; {
	case c.operation == createMultipartUpload:
		// The AWS CRT client requires the name that S3 gives the root element.
		return strings.ReplaceAll(body, "InitiateMultipartUpload>", "InitiateMultipartUploadResult>")
	case c.operation == completeMultipartUpload:
		return appendElements("CompleteMultipartUploadResult", formatChecksumElements(c.checksums))
	case isVersion2 && !strings.Contains(body, "<KeyCount>"):
		// gofakes3 omits a KeyCount of zero, which programs read without checking for its presence.
		return appendElements("ListBucketResult", "<KeyCount>0</KeyCount>")
	case !isVersion2 && hasMarkerSuffix(c.nextMarker) && !strings.Contains(body, "<NextMarker>"):
		// Without a delimiter gofakes3 omits NextMarker, and each page would gather the listing again.
		marker := c.nextMarker
		if c.query.Get("encoding-type") == "url" {
			marker = gofakes3.URLEncode(marker)
		}
		var escaped strings.Builder
		_ = xml.EscapeText(&escaped, []byte(marker)) // A strings.Builder cannot fail.
		return appendElements("ListBucketResult", "<NextMarker>"+escaped.String()+"</NextMarker>")
	}
	return body
}

func (w *responseWriter) writeError(err gofakes3.Error) { w.writeXML(err.ErrorCode().Status(), err) }

func (w *responseWriter) writeXML(status int, document any) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, xml.Header)
	_ = xml.NewEncoder(w).Encode(document)
}
