package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/rclone/gofakes3"
)

// operation is an S3 call that the gateway implements.
type operation uint8

const (
	listBuckets operation = iota + 1
	createBucket
	headBucket
	deleteBucket
	getBucketLocation
	listObjects
	deleteObjects
	putObject
	copyObject
	getObject
	headObject
	getObjectTagging
	deleteObject
	createMultipartUpload
	uploadPart
	uploadPartCopy
	listParts
	completeMultipartUpload
	abortMultipartUpload
)

// operationNames has the values of the query parameter x-id, in which some SDKs name the call.
var operationNames = map[operation]string{
	listBuckets: "ListBuckets", createBucket: "CreateBucket", headBucket: "HeadBucket", deleteBucket: "DeleteBucket",
	getBucketLocation: "GetBucketLocation", listObjects: "ListObjects", deleteObjects: "DeleteObjects", putObject: "PutObject",
	copyObject: "CopyObject", getObject: "GetObject", headObject: "HeadObject", getObjectTagging: "GetObjectTagging",
	deleteObject: "DeleteObject", createMultipartUpload: "CreateMultipartUpload", uploadPart: "UploadPart", uploadPartCopy: "UploadPartCopy",
	listParts: "ListParts", completeMultipartUpload: "CompleteMultipartUpload", abortMultipartUpload: "AbortMultipartUpload",
}

// resourceKind is what the path of a request names.
type resourceKind uint8

const (
	serviceResource resourceKind = iota
	bucketResource
	objectResource
)

// route describes the requests of one operation.
type route struct {
	operation  operation
	method     string
	resource   resourceKind
	selector   string   // A query parameter that must be present, or empty.
	parameters []string // The other permitted query parameters.
}

var readParameters = []string{
	"response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
}

var routes = []route{
	{getObject, http.MethodGet, objectResource, "", readParameters},
	{headObject, http.MethodHead, objectResource, "", readParameters},
	{getObjectTagging, http.MethodGet, objectResource, "tagging", nil},
	{putObject, http.MethodPut, objectResource, "", nil},
	{deleteObject, http.MethodDelete, objectResource, "", nil},
	{createMultipartUpload, http.MethodPost, objectResource, "uploads", nil},
	{uploadPart, http.MethodPut, objectResource, "uploadId", []string{"partNumber"}},
	{listParts, http.MethodGet, objectResource, "uploadId", []string{"max-parts", "part-number-marker"}},
	{completeMultipartUpload, http.MethodPost, objectResource, "uploadId", nil},
	{abortMultipartUpload, http.MethodDelete, objectResource, "uploadId", nil},
	{listObjects, http.MethodGet, bucketResource, "", []string{
		"continuation-token", "delimiter", "encoding-type", "fetch-owner", "list-type", "marker", "max-keys", "prefix", "start-after",
	}},
	{deleteObjects, http.MethodPost, bucketResource, "delete", nil},
	{getBucketLocation, http.MethodGet, bucketResource, "location", nil},
	{createBucket, http.MethodPut, bucketResource, "", nil},
	{headBucket, http.MethodHead, bucketResource, "", nil},
	{deleteBucket, http.MethodDelete, bucketResource, "", nil},
	{listBuckets, http.MethodGet, serviceResource, "", []string{"bucket-region", "continuation-token", "max-buckets", "prefix"}},
}

// unsupportedHeaderPrefixes start the headers of features that a client must not assume were applied.
var unsupportedHeaderPrefixes = []string{
	"X-Amz-Expected-Bucket-Owner", "X-Amz-Grant-", "X-Amz-Object-Lock-", "X-Amz-Rename-", "X-Amz-Server-Side-Encryption-", "X-Amz-Write-Offset-",
}

// splitPath splits a path-style URL path the way that gofakes3 does.
func splitPath(path string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimLeft(path, "/"), "/")
	return bucket, key
}

// findOperation returns NotImplemented for every request outside routes. gofakes3
// would answer several such calls with fixed data, or treat them as another call.
func findOperation(request *http.Request, query url.Values) (operation, error) {
	if feature := findUnsupportedFeature(request.Header); feature != "" {
		return 0, gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "the gateway does not implement %s", feature)
	}
	resource := objectResource
	if bucket, key := splitPath(request.URL.Path); bucket == "" {
		resource = serviceResource
	} else if key == "" {
		resource = bucketResource
	}
	for _, route := range routes {
		if route.method == request.Method && route.resource == resource && route.matchQuery(query) {
			return route.selectOperation(request.Header), nil
		}
	}
	return 0, gofakes3.ErrorMessagef(gofakes3.ErrNotImplemented, "the gateway does not implement %s with this path and these query parameters", request.Method)
}

func (r route) selectOperation(header http.Header) operation {
	switch _, hasSource := header[copySourceHeader]; {
	case hasSource && r.operation == putObject:
		return copyObject
	case hasSource && r.operation == uploadPart:
		return uploadPartCopy
	}
	return r.operation
}

func (r route) matchQuery(query url.Values) bool {
	for name := range query {
		// Presigned URLs carry X-Amz-* parameters, and some SDKs name the call in x-id.
		isExtension := strings.HasPrefix(strings.ToLower(name), "x-")
		if !isExtension && (name != r.selector || name == "") && !slices.Contains(r.parameters, name) {
			return false
		}
	}
	if r.selector == "uploadId" {
		return query.Get(r.selector) != "" // gofakes3 treats an empty ID as absent.
	}
	return r.selector == "" || query.Has(r.selector)
}

func findUnsupportedFeature(header http.Header) string {
	for name := range header {
		if hasAnyPrefix(name, unsupportedHeaderPrefixes) {
			return name
		}
	}
	switch acl := header.Get("X-Amz-Acl"); {
	case acl != "" && acl != "private" && acl != "bucket-owner-full-control":
		return "the ACL " + acl
	case cmp.Or(header.Get(encryptionHeader), encryptionAlgorithm) != encryptionAlgorithm:
		return "the encryption " + header.Get(encryptionHeader)
	case strings.EqualFold(header.Get("X-Amz-Bucket-Object-Lock-Enabled"), "true"):
		return "object locks"
	case header.Get("X-Amz-Tagging") != "":
		return "object tags"
	case strings.Contains(header.Get(copySourceHeader), "?"):
		return "object versions, or any other query in a copy source"
	}
	return ""
}
