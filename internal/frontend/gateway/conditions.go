package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/compat"
)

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

// resolveConditions returns the precondition of the call's write. It translates an ETag into the version that has it now.
func (b *backend) resolveConditions(ctx context.Context, name string, metadata map[string]string) (client.Precondition, error) {
	current := getCall(ctx)
	conditions := current.conditions
	switch {
	case conditions.ifMatch != "":
	case conditions.ifNoneMatch != "":
		return client.RequireAbsence(), nil
	case current.replacedVersion != 0:
		return client.RequireVersion(current.replacedVersion), nil
	default:
		return b.guard.GetStorePrecondition(&current.guarded, metadata), nil
	}
	record, err := b.client.StatRecord(ctx, name)
	if err == nil && (conditions.ifNoneMatch != "" || !matchVersion(conditions.ifMatch, &record.Info)) {
		err = gofakes3.ErrorMessagef(gofakes3.ErrPreconditionFailed, "the current ETag %s does not satisfy the conditions", quoteETag(record.GetETag()))
	}
	return client.RequireVersion(cmp.Or(current.replacedVersion, record.Version)), err
}

// explainConflict returns the error of a write that has failed the precondition from resolveConditions.
func (b *backend) explainConflict(ctx context.Context, name string, cause error) error {
	current := getCall(ctx)
	switch {
	case current.conditions.ifMatch != "":
		// The new version may have the same ETag.
		if _, err := b.resolveConditions(ctx, name, nil); errors.Is(err, client.ErrNotFound) || gofakes3.HasErrorCode(err, gofakes3.ErrPreconditionFailed) {
			return err
		}
	case current.conditions.ifNoneMatch != "":
		return cause
	case current.replacedVersion == 0:
		return b.guard.RefuseWrite(&current.guarded)
	}
	if current.sourceName == name {
		if record, err := b.client.StatRecord(ctx, name); err == nil && current.readConditions.checkRecord(&record) != "" {
			return gofakes3.ErrorMessage(gofakes3.ErrPreconditionFailed, "the source no longer satisfies its conditions")
		}
	}
	return gofakes3.ErrorMessage(errConditionalConflict, "a concurrent write replaced or deleted the object; retry")
}

// readConditions holds the conditional headers of a read. gofakes3 would evaluate them after
// the range, and only for a hexadecimal ETag. A zero value stands for an absent header.
type readConditions struct {
	ifMatch, ifNoneMatch               string
	ifModifiedSince, ifUnmodifiedSince time.Time
}

// takeReadConditions removes the headers whose names are prefix and that of a condition. HTTP ignores a malformed date.
func takeReadConditions(header http.Header, prefix string) readConditions {
	takeValue := func(name string) string {
		defer header.Del(prefix + name)
		return header.Get(prefix + name)
	}
	_, hasIfMatch := header[prefix+"If-Match"]
	conditions := readConditions{ifMatch: takeValue("If-Match"), ifNoneMatch: takeValue("If-None-Match")}
	if hasIfMatch {
		conditions.ifMatch = cmp.Or(conditions.ifMatch, quoteETag(""))
	}
	conditions.ifModifiedSince, _ = http.ParseTime(takeValue("If-Modified-Since"))
	conditions.ifUnmodifiedSince, _ = http.ParseTime(takeValue("If-Unmodified-Since"))
	return conditions
}

// checkRecord returns ErrPreconditionFailed, ErrNotModified, or "" if the conditions hold. No unreadable document is "not modified".
func (c readConditions) checkRecord(record *client.Record) gofakes3.ErrorCode {
	modifiedAt := record.ModifiedAt.Truncate(time.Second)
	switch {
	case c.ifMatch != "" && !matchVersion(c.ifMatch, &record.Info),
		c.ifMatch == "" && !c.ifUnmodifiedSince.IsZero() && modifiedAt.After(c.ifUnmodifiedSince):
		return gofakes3.ErrPreconditionFailed
	case record.Damage != client.CodeOK:
	case c.ifNoneMatch != "" && matchETag(strings.ReplaceAll(c.ifNoneMatch, `W/"`, `"`), record.GetETag()),
		c.ifNoneMatch == "" && !c.ifModifiedSince.IsZero() && !modifiedAt.After(c.ifModifiedSince):
		return gofakes3.ErrNotModified
	}
	return ""
}

// matchVersion reports whether the If-Match value list names the version, by either of the ETags that it can have.
func matchVersion(list string, info *client.Info) bool {
	return matchETag(list, info.GetETag()) || matchETag(list, compat.GetPlaceholderETag(info))
}

// matchETag reports whether the If-Match value list contains "*" or etag, with or without quotes.
func matchETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = trimETag(candidate); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}
