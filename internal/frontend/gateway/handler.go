package gateway

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/rclone/gofakes3"
	"github.com/rclone/gofakes3/signature"
	"golang.org/x/sync/semaphore"

	"custody/client"
	"custody/internal/frontend/gateway/compat"
	"custody/internal/frontend/gateway/payload"
)

// handler authenticates and admits a request, and passes it to gofakes3 with a decoded body.
type handler struct {
	config       Config
	backend      *backend
	library      http.Handler
	requestSlots *semaphore.Weighted
	hosts        *hostChecker
	processors   processorTuner
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	invocationID := request.Header.Get(invocationIDHeader)
	current := &call{method: request.Method, logger: h.config.Logger, invocationID: invocationID, guarded: compat.NewRequest(request, invocationID)}
	// A retained write token references the context, and must not keep the request's buffers alive through it.
	defer func() { *current = call{} }()
	defer current.endAttempt()
	response := &responseWriter{ResponseWriter: writer, call: current}
	defer response.stopInterimResponses()
	current.response = response
	request = request.WithContext(context.WithValue(request.Context(), callKey{}, current))
	if err := h.serveCall(response, request, current); err != nil {
		response.writeError(current.convertError(err))
	}
	h.backend.guard.RecordResponse(&current.guarded, cmp.Or(response.status, http.StatusOK))
	response.finishResponse()
	h.processors.recordRequest(max(request.ContentLength, 0) + response.sentSize)
}

func (h *handler) serveCall(response *responseWriter, request *http.Request, current *call) error {
	if err := h.admitRequest(request, current); err != nil {
		return err
	}
	current.identifyWrite(request.Header)
	if !h.requestSlots.TryAcquire(1) {
		current.mayBeApplied = current.writeID != "" && current.attemptNumber != 1
		return gofakes3.ErrorMessagef(gofakes3.ErrSlowDown, "%d requests are in progress; retry later", maxActiveRequestCount)
	}
	defer h.requestSlots.Release(1)
	if err := current.adaptHeaders(request); err != nil {
		return err
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		if err := h.decodeBody(response, request, current); err != nil {
			return err
		}
	}
	return h.serveOperation(response, request)
}

// admitRequest finds the operation of an authenticated request, or refuses it.
func (h *handler) admitRequest(request *http.Request, current *call) (err error) {
	if current.query, err = parseQuery(request); err != nil {
		return err
	}
	if err := h.authenticateRequest(request, current); err != nil {
		return err
	}
	normalizeHeaders(request.Header, current.query)
	if current.operation, err = findOperation(request, current.query); err != nil {
		return err
	}
	current.setTarget(request.URL.Path)
	if h.config.IsReadOnly && isModifying(request.Method) {
		return gofakes3.ErrorMessage(errAccessDenied, "the gateway runs with a reader's profile; writing needs a writer's profile")
	}
	if err := current.validateRequest(request); err != nil {
		return err
	}
	return h.hosts.checkHost(request.Context(), request.Host)
}

func (h *handler) serveOperation(response *responseWriter, request *http.Request) (err error) {
	current := response.call
	var body []byte
	if current.operation == deleteObjects || current.operation == completeMultipartUpload || current.operation == createBucket {
		if body, err = peekBody(request); err != nil {
			return err
		}
	}
	if current.operation != putObject && current.operation != uploadPart {
		response.startInterimResponses()
	}
	if err := h.backend.beginAttempt(request.Context(), body); err != nil {
		return err
	}
	switch current.operation {
	case listParts:
		return h.backend.writePartList(response)
	case getObjectTagging:
		return h.backend.writeTagSet(response, request)
	case createBucket:
		return h.backend.serveBucketCreation(response, request, body)
	case putObject, copyObject:
		return h.serveStore(response, request)
	case completeMultipartUpload, abortMultipartUpload:
		return h.serveUploadEnd(response, request, body)
	case deleteObjects:
		if err := validateDeletes(body); err != nil {
			return err
		}
	}
	h.library.ServeHTTP(response, request)
	return nil
}

func (h *handler) authenticateRequest(request *http.Request, current *call) error {
	if current.query.Has("AWSAccessKeyId") {
		return gofakes3.ErrorMessage(gofakes3.ErrInvalidRequest, "the URL is presigned with SigV2; set signature_version to s3v4")
	}
	result := signature.V4SignVerifyWithLookup(request, func(accessKey string) (string, bool) {
		return h.config.SecretKey, accessKey == h.config.AccessKey
	})
	if result == signature.ErrNone {
		return nil
	}
	refusal := signature.GetAPIError(result)
	current.errorStatus = refusal.HTTPStatusCode
	return gofakes3.ErrorMessage(gofakes3.ErrorCode(refusal.Code), refusal.Description)
}

// decodeBody replaces the body by a verifying decoder, and makes the headers describe the decoded body.
func (h *handler) decodeBody(response *responseWriter, request *http.Request, current *call) error {
	var source io.Reader = request.Body
	if request.ContentLength != 0 {
		source = &stallLimitedReader{source: source, controller: http.NewResponseController(response.ResponseWriter)}
	} else if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		// net/http omits this response for an empty body, after which botocore misreads the connection's next response.
		response.ResponseWriter.WriteHeader(http.StatusContinue)
	}
	var err error
	if current.body, err = payload.NewReader(request.Header, source, request.ContentLength, h.config.SecretKey); err != nil {
		return err
	}
	size := current.body.GetSize()
	if size > client.MaxDocumentSize {
		return gofakes3.ErrorMessagef(gofakes3.ErrEntityTooLarge, "the body has %d bytes, expected at most %d", size, client.MaxDocumentSize)
	}
	if size >= 0 {
		request.Header.Set("Content-Length", strconv.FormatInt(size, 10))
	}
	payload.RemoveHeaders(request.Header)
	request.Body = io.NopCloser(convertingReader{current, current.body})
	return nil
}
