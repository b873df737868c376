package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	xxml "github.com/minio/xxml"
	"github.com/rclone/gofakes3"

	"custody/internal/frontend/gateway/payload"
)

// restrictiveHeaderPrefixes start the headers that limit or redirect the effect of a request, so that none may be ignored.
var restrictiveHeaderPrefixes = []string{"If-", "X-Amz-If-", copySourceHeader, "Content-Range", "Range"}

var (
	writeConditionHeaders = []string{"If-Match", "If-None-Match"}
	copySourceHeaders     = []string{
		copySourceHeader, copySourceHeader + "-If-Match", copySourceHeader + "-If-None-Match",
		copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since",
	}
	// implementedHeaders has the restrictive headers that each modifying operation evaluates.
	implementedHeaders = map[operation][]string{
		putObject:               writeConditionHeaders,
		completeMultipartUpload: writeConditionHeaders,
		copyObject:              slices.Concat(writeConditionHeaders, copySourceHeaders),
		uploadPartCopy:          slices.Concat(copySourceHeaders, []string{copySourceHeader + "-Range"}),
	}
)

// understoodHeaders has the other X-Amz-* headers that a modifying request may have, and their values unless any is valid.
// Each is evaluated, or states what is true anyway. findUnsupportedFeature restricts some of them.
var understoodHeaders = map[string][]string{
	"X-Amz-Algorithm": nil, "X-Amz-Credential": nil, "X-Amz-Date": nil, "X-Amz-Expires": nil, "X-Amz-Security-Token": nil,
	"X-Amz-Signature": nil, "X-Amz-Signedheaders": nil, "X-Amz-Api-Version": nil, "X-Amz-User-Agent": nil, "X-Amz-Te": nil,
	"X-Amz-Content-Sha256": nil, "X-Amz-Decoded-Content-Length": nil, "X-Amz-Sdk-Checksum-Algorithm": nil, "X-Amz-Trailer": nil,
	"X-Amz-Acl": nil, "X-Amz-Bucket-Object-Lock-Enabled": nil, "X-Amz-Bypass-Governance-Retention": nil, "X-Amz-Request-Payer": nil,
	"X-Amz-Metadata-Directive": nil, "X-Amz-Tagging": nil, "X-Amz-Tagging-Directive": nil, "X-Amz-Object-Annotation-Directive": nil,
	"X-Amz-Website-Redirect-Location": nil, encryptionHeader: nil, objectSizeHeader: nil,
	"X-Amz-Checksum-Type":    {"COMPOSITE", "FULL_OBJECT"},
	"X-Amz-Object-Ownership": {"BucketOwnerEnforced"},
	"X-Amz-Storage-Class":    {"STANDARD", ""},
}

// checkUnderstood refuses an X-Amz-* header of a modifying request that would have no effect.
func checkUnderstood(name, value string) error {
	switch values, isUnderstood := understoodHeaders[name]; {
	case values != nil && !slices.Contains(values, value):
		return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "%s is %q, but the gateway implements only %q", name, value, values)
	case !isUnderstood && strings.HasPrefix(name, "X-Amz-") && !hasAnyPrefix(name, []string{userMetadataPrefix, payload.ChecksumPrefix}):
		return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "the gateway does not implement %s", name)
	}
	return nil
}

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func isModifying(method string) bool { return method != http.MethodGet && method != http.MethodHead }

// parseQuery refuses what url.URL.Query and gofakes3 would drop: a malformed parameter, and every value but the first.
func parseQuery(request *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidURI, "the query is malformed: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 && !strings.HasPrefix(strings.ToLower(name), "x-amz-") {
			return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidArgument, "the query has %d values of %q, expected 1", len(values), name)
		}
	}
	return query, nil
}

// validateRequest refuses a request of which gofakes3 would ignore a part.
func (c *call) validateRequest(request *http.Request) error {
	if id, expected := c.query.Get("x-id"), operationNames[c.operation]; id != "" && strings.TrimSuffix(id, "V2") != expected {
		return gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest,
			"x-id is %q, but the method, path and headers select %s: the path must be /BUCKET/KEY, with path-style addressing", id, expected)
	}
	if c.operation == listObjects {
		removeEmptyMarkers(request, c.query)
		return validateListing(c.query)
	}
	if !isModifying(c.method) {
		return nil
	}
	for name, values := range request.Header {
		if !hasAnyPrefix(name, restrictiveHeaderPrefixes) {
			if err := checkUnderstood(name, values[0]); err != nil {
				return err
			}
			continue
		}
		if !slices.Contains(implementedHeaders[c.operation], name) {
			return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "the gateway does not implement %s in this call", name)
		}
		if _, err := http.ParseTime(values[0]); values[0] == "" || err != nil && strings.HasSuffix(name, "-Since") {
			return gofakes3.ErrorInvalidArgument(name, values[0], "the value is empty, or is not the expected HTTP date")
		}
	}
	_, hasLength := request.Header["Content-Length"]
	switch c.operation {
	case putObject, uploadPart:
		if !hasLength && request.ContentLength == 0 {
			return gofakes3.ErrorMessage(gofakes3.ErrMissingContentLength, "the request has neither Content-Length nor Transfer-Encoding")
		}
	case copyObject, uploadPartCopy, createMultipartUpload, deleteObject, deleteBucket, abortMultipartUpload:
		if count, _ := io.ReadFull(request.Body, make([]byte, 1)); count > 0 {
			return gofakes3.ErrorMessage(gofakes3.ErrInvalidRequest, "the request has a body, expected none in this call")
		}
	}
	return nil
}

// removeEmptyMarkers keeps gofakes3 from preferring an empty start of a page to the one that follows it in this order.
func removeEmptyMarkers(request *http.Request, query url.Values) {
	names := []string{"marker", "continuation-token", "start-after"}
	if index := slices.IndexFunc(names, func(name string) bool { return query.Get(name) != "" }); index > 0 {
		for _, name := range names[:index] {
			query.Del(name)
		}
		request.URL.RawQuery = query.Encode()
	}
}

func validateListing(query url.Values) error {
	foreignParameters := []string{"continuation-token", "start-after"}
	switch version := query.Get("list-type"); {
	case version == "2":
		foreignParameters = []string{"marker"}
	case query.Has("list-type") && version != "1":
		return gofakes3.ErrorInvalidArgument("list-type", version, "expected 1 or 2")
	}
	for _, name := range foreignParameters {
		if query.Get(name) != "" {
			return gofakes3.ErrorInvalidArgument(name, query.Get(name), "the parameter belongs to the other list-type")
		}
	}
	_, err := parseCount(query, "max-keys", 0, gofakes3.MaxBucketKeys)
	return err
}

// peekBody returns the XML body of a request, and leaves it readable.
func peekBody(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, gofakes3.MaxXMLBodySize+1))
	request.Body = io.NopCloser(bytes.NewReader(body))
	if err == nil && len(body) > gofakes3.MaxXMLBodySize {
		err = gofakes3.ErrorMessagef(gofakes3.ErrMaxMessageLengthExceeded, "the body has more than %d bytes", gofakes3.MaxXMLBodySize)
	}
	return body, err
}

// validateDeletes inspects the body of DeleteObjects. gofakes3 drops a VersionId and an empty condition, and would delete the current version.
func validateDeletes(body []byte) error {
	var document struct {
		XMLName xxml.Name `xml:"Delete"`
		Objects []struct {
			Keys   []string     `xml:"Key"`
			Others []xmlElement `xml:",any"`
		} `xml:"Object"`
	}
	if err := decodeDocument(body, deletionSchema, &document); err != nil {
		return err
	}
	if len(document.Objects) == 0 {
		return gofakes3.ErrorMessage(gofakes3.ErrMalformedXML, "the request lists no objects, expected at least 1")
	}
	for _, object := range document.Objects {
		if len(object.Keys) != 1 {
			return gofakes3.ErrorMessagef(gofakes3.ErrMalformedXML, "an object has %d keys, expected 1", len(object.Keys))
		}
		for _, element := range object.Others {
			if element.XMLName.Local != "VersionId" || element.Value != "null" {
				return gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "the gateway does not implement deletes with %s", element.XMLName.Local)
			}
		}
	}
	return nil
}
