package gateway

import (
	"bytes"
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rclone/gofakes3"
)

// encryptedOperations are those whose response states the encryption of the object.
var encryptedOperations = []operation{putObject, getObject, headObject, createMultipartUpload, uploadPart, completeMultipartUpload}

// responseWriter corrects the responses of gofakes3 with what the call has recorded.
// Write errors are not reported: they mean that the S3 client has disconnected.
type responseWriter struct {
	http.ResponseWriter
	call     *call
	status   int          // Zero until the header is written.
	pending  bytes.Buffer // The body of a successful ListObjects or CompleteMultipartUpload, which finishResponse sends.
	sentSize int64
}

func (w *responseWriter) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	if status == http.StatusInternalServerError && w.call.errorStatus != 0 {
		status = w.call.errorStatus
	}
	w.status = status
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
	if (w.call.operation == listObjects || w.call.operation == completeMultipartUpload) && w.status == http.StatusOK {
		return w.pending.Write(data)
	}
	return w.sendBytes(data)
}

func (w *responseWriter) sendBytes(data []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	w.sentSize += int64(len(data))
	return w.ResponseWriter.Write(data)
}

// finishResponse sends what is still pending after the call has been served.
func (w *responseWriter) finishResponse() {
	w.WriteHeader(http.StatusOK)
	body := w.pending.Bytes()
	if len(body) == 0 {
		return
	}
	// gofakes3 omits a KeyCount of zero, which programs read without checking for its presence.
	if w.call.query.Get("list-type") == "2" && !bytes.Contains(body, []byte("<KeyCount>")) {
		body = bytes.Replace(body, []byte("</ListBucketResult>"), []byte("<KeyCount>0</KeyCount></ListBucketResult>"), 1)
	}
	if w.call.operation == completeMultipartUpload {
		const endTag = "</CompleteMultipartUploadResult>"
		body = bytes.Replace(body, []byte(endTag), []byte(formatChecksumElements(w.call.checksums)+endTag), 1)
	}
	_, _ = w.sendBytes(body)
}

func (w *responseWriter) writeError(err gofakes3.Error) { w.writeXML(err.ErrorCode().Status(), err) }

func (w *responseWriter) writeXML(status int, document any) {
	w.Header().Set("Content-Type", "application/xml")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, xml.Header)
	_ = xml.NewEncoder(w).Encode(document)
}
