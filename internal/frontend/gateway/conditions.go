package gateway

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// unreachableVersion is a version that no object ever has.
const unreachableVersion client.Version = math.MaxUint64

// writeConditions holds the conditional headers of a write. The witness group evaluates them
// atomically with the write; gofakes3 would evaluate them earlier, and fail an SDK's retry.
type writeConditions struct {
	ifMatch     string
	ifNoneMatch string // Empty or "*".
}

func takeWriteConditions(header http.Header) writeConditions {
	conditions := writeConditions{ifMatch: header.Get("If-Match"), ifNoneMatch: header.Get("If-None-Match")}
	header.Del("If-Match")
	header.Del("If-None-Match")
	return conditions
}

// resolveConditions translates an ETag into the version that has it now.
//
// If the error is a violation, the precondition can never hold. A Put with it applies nothing,
// but succeeds if an earlier attempt with the same token is the write that changed the ETag.
func (b *backend) resolveConditions(ctx context.Context, name string, conditions writeConditions) (client.Precondition, error) {
	switch {
	case conditions == writeConditions{}:
		return client.Precondition{}, nil
	case conditions.ifMatch == "":
		return client.RequireAbsence(), nil
	}
	record, err := b.client.StatRecord(ctx, name)
	if err == nil && (conditions.ifNoneMatch != "" || !matchETag(conditions.ifMatch, record.GetETag())) {
		err = gofakes3.ErrorMessagef(gofakes3.ErrPreconditionFailed, "the current ETag %s does not satisfy the conditions", quoteETag(record.GetETag()))
	}
	if err != nil {
		return client.RequireVersion(unreachableVersion), err
	}
	return client.RequireVersion(record.Version), nil
}

// isViolation reports whether an error of resolveConditions proves that the conditions do not hold.
func isViolation(err error) bool {
	return errors.Is(err, client.ErrNotFound) || gofakes3.HasErrorCode(err, gofakes3.ErrPreconditionFailed)
}

// explainConflict returns the error of a write whose object changed after resolveConditions.
// The new version may have the same ETag.
func (b *backend) explainConflict(ctx context.Context, name string, conditions writeConditions) error {
	if _, err := b.resolveConditions(ctx, name, conditions); isViolation(err) {
		return err
	}
	return gofakes3.ErrorMessage(errConditionalConflict, "a concurrent write replaced the object; retry")
}

// matchETag reports whether the If-Match value list contains "*" or etag, with or without quotes.
func matchETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = strings.Trim(candidate, ` "`); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}
