package compat

import (
	"net/http"
	"strings"
	"time"
)

// Operation is the kind of an S3 call, as far as a guard depends on it.
type Operation uint8

// The operations.
const (
	OtherOperation Operation = iota
	HeadObject
	GetObject
	ListObjects
	DeleteObject
)

// Request is what the guards know of one S3 call. The gateway sets the exported fields as it parses the call.
// Only the call's goroutine may use it.
type Request struct {
	Operation Operation
	// Name is the archive's name of the call's object. For a copy that is the destination.
	Name string
	// ListedPrefix is the prefix of a listing, with its bucket.
	ListedPrefix string
	SignedAt     time.Time // On the client's clock. Zero if the request does not state it.
	HasRange     bool
	// IsCopy means that the call stores contents that another object has supplied.
	IsCopy bool

	caller       callerID
	invocationID string
	startedAt    time.Time
	// hasPlaceholderSource means that the caller may know the source of its copy by a placeholder.
	hasPlaceholderSource bool
}

// NewRequest identifies the caller of an HTTP request. invocationID is the same in all attempts of one call of an Amazon SDK, and otherwise empty.
func NewRequest(request *http.Request, invocationID string) Request {
	return Request{caller: getCallerID(request), invocationID: invocationID, startedAt: time.Now()}
}

// AcceptsInterimResponses reports whether the caller skips any number of "100 Continue" responses. Other clients than botocore may limit it.
func (r *Request) AcceptsInterimResponses() bool { return r.caller.isBotocore() }

// NeedsSimpleHeaders reports whether the caller reads headers as Latin-1, sends only ASCII, and fails on a response with over 100.
func (r *Request) NeedsSimpleHeaders() bool { return r.caller.isBotocore() }

func joinName(bucket, key string) string { return bucket + "/" + key }

func splitName(name string) (bucket, key string) {
	bucket, key, _ = strings.Cut(name, "/")
	return bucket, key
}
