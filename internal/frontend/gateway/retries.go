package gateway

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// One rule serves PutObject, CopyObject, CompleteMultipartUpload and the deletes. The attempts of a write share a keyed
// token, which names the whole request. Before anything else is checked, a retry gets the result of an attempt that was
// applied. If the gateway cannot tell whether one was, it never says that nothing has changed.

const (
	invocationIDHeader = "Amz-Sdk-Invocation-Id"
	attemptHeader      = "Amz-Sdk-Request"
	// seriesGenerationSize is the least number of recent writes that an attemptTable retains.
	seriesGenerationSize = 16384
)

// identifyingHeaderPrefixes start the headers that tell two writes of one name apart, and are the same in each attempt.
var identifyingHeaderPrefixes = []string{
	"Cache-Control", "Content-Disposition", "Content-Language", "Content-Md5", "Content-Type", "Expires", "If-",
	"X-Amz-Checksum-", copySourceHeader, userMetadataPrefix, "X-Amz-Metadata-", objectSizeHeader,
}

// seriesKey identifies a write, in every gateway process alike.
type seriesKey [sha256.Size]byte

// attemptSeries is what this process knows of the attempts of one write.
type attemptSeries struct {
	key  seriesKey
	lock chan struct{} // Holds one element during an attempt. It guards the fields below.

	token        *client.Token
	seenCount    int // Attempts that have reached this process.
	mayBeApplied bool
}

// attemptTable has the recent writes. The witness group recognizes a token even after the table
// has dropped it or the gateway has restarted. The zero value is ready for use.
type attemptTable struct {
	mutex             sync.Mutex
	current, previous map[seriesKey]*attemptSeries
}

func (t *attemptTable) getSeries(key seriesKey) *attemptSeries {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if series := t.current[key]; series != nil {
		return series
	}
	series := t.previous[key]
	if series == nil {
		series = &attemptSeries{key: key, lock: make(chan struct{}, 1), token: client.NewKeyedToken(string(key[:]))}
	}
	if t.current == nil || len(t.current) >= seriesGenerationSize {
		t.previous, t.current = t.current, map[seriesKey]*attemptSeries{}
	}
	t.current[key] = series
	return series
}

// getMemberToken returns the token for one key of a DeleteObjects.
func (t *attemptTable) getMemberToken(series *attemptSeries, key string) *client.Token {
	return t.getSeries(sha256.Sum256(append(series.key[:], key...))).token
}

// identifyWrite must precede every change of the headers. It leaves writeID empty unless the request is a write that can be recognized again.
func (c *call) identifyWrite(header http.Header) {
	id := c.invocationID
	switch c.operation {
	case completeMultipartUpload:
		id = c.query.Get("uploadId") // S3 lets any later call repeat a completion.
	case putObject, copyObject, deleteObject, deleteObjects:
	default:
		return
	}
	if id == "" {
		return
	}
	fields := []string{id, c.method, c.getName()}
	for _, name := range slices.Sorted(maps.Keys(header)) {
		if hasAnyPrefix(name, identifyingHeaderPrefixes) {
			fields = append(fields, name, header.Get(name))
		}
	}
	c.writeID = fmt.Sprintf("%q", fields)
	for field := range strings.SplitSeq(header.Get(attemptHeader), ";") {
		_, _ = fmt.Sscanf(strings.TrimSpace(field), "attempt=%d", &c.attemptNumber) // The other fields do not match.
	}
}

// beginAttempt waits for the other attempts of the call's write. body is the XML document of the request, if it has one.
// The caller must call endAttempt, also after an error.
func (b *backend) beginAttempt(ctx context.Context, body []byte) error {
	current := getCall(ctx)
	if current.writeID == "" {
		return nil
	}
	series := b.attempts.getSeries(sha256.Sum256(append([]byte(current.writeID), body...)))
	current.mayBeApplied = true
	select {
	case series.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	series.seenCount++
	// Without its number, an attempt may follow any number of attempts at another gateway process.
	hasUnseenAttempt := current.attemptNumber > series.seenCount || current.attemptNumber == 0
	current.attempts, current.mayBeApplied = series, series.mayBeApplied || hasUnseenAttempt
	return nil
}

func (c *call) endAttempt() {
	if c.attempts != nil {
		c.attempts.mayBeApplied = c.mayBeApplied
		<-c.attempts.lock
	}
}

// getToken returns nil unless the write can be recognized again.
func (c *call) getToken() *client.Token {
	if c.attempts == nil {
		return nil
	}
	return c.attempts.token
}

// considerEarlierAttempts replaces a refusal, which states that nothing has changed, if an earlier attempt may have been applied.
func (c *call) considerEarlierAttempts(failure gofakes3.Error) gofakes3.Error {
	if code := failure.ErrorCode(); c.mayBeApplied && (code == errServiceUnavailable || code == gofakes3.ErrSlowDown) {
		return &gofakes3.ErrorResponse{Code: errOutcomeUnknown, Message: "an earlier attempt may have been applied, and this one was refused: " + failure.Error()}
	}
	return failure
}

// resolveAttempts returns the result of an earlier attempt of the call's store, if one was applied.
func (b *backend) resolveAttempts(ctx context.Context) (info client.Info, isApplied bool, err error) {
	current := getCall(ctx)
	if !current.mayBeApplied {
		return client.Info{}, false, nil
	}
	info, isApplied, err = b.client.ResolvePut(ctx, current.getName(), current.getToken())
	current.mayBeApplied = isApplied || err != nil
	if isApplied {
		b.guard.RecordStore(&current.guarded, &info)
	}
	return info, isApplied, err
}

// serveStore answers the retry of an applied PutObject or CopyObject, and passes on any other attempt.
func (h *handler) serveStore(response *responseWriter, request *http.Request) error {
	current := response.call
	info, isApplied, err := h.backend.resolveAttempts(request.Context())
	switch {
	case err != nil:
		return err
	case !isApplied:
		h.library.ServeHTTP(response, request)
	case current.operation == copyObject:
		current.copyResult = &info
	default:
		// The SDK is still sending the body.
		digest := md5.New()
		if _, err := io.Copy(digest, current.body); err != nil {
			return gofakes3.ErrorMessagef(errOutcomeUnknown, "an earlier attempt was applied, and the body of this one is invalid: %v", err)
		}
		current.etag, err = checkStoredBody(&info, [md5.Size]byte(digest.Sum(nil)))
	}
	return err
}

// hasAttributes is false for the result of an earlier process whose version has been replaced.
func hasAttributes(info *client.Info) bool { return !info.ModifiedAt.IsZero() }

// checkStoredBody returns the ETag of a PutObject whose body has digest, unless the write of its token had another body.
func checkStoredBody(info *client.Info, digest [md5.Size]byte) (etag string, err error) {
	if !hasAttributes(info) {
		return fmt.Sprintf("%x", digest), nil
	}
	if info.MD5 != digest {
		return "", gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest, "%s belongs to a write of other contents", invocationIDHeader)
	}
	return info.GetETag(), nil
}
