package compat

import (
	"context"
	"errors"
	"regexp"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/frontend/gateway/listing"
)

// resticKeyPattern captures the repository of a key file. "restic init" stores one before config, and it can hide the existing key.
var resticKeyPattern = regexp.MustCompile("(?s)^(.*/)keys/[0-9a-f]{64}$")

// checkResticKey returns an error for the store of a key file into a repository whose config the caller has failed to look up.
func (g *Guard) checkResticKey(request *Request) error {
	if match := resticKeyPattern.FindStringSubmatch(request.Name); match != nil && g.failedListings.hasFailedLookup(request.caller, match[1]+"config") {
		return gofakes3.ErrorMessage(ErrOperationAborted, "this client's last lookup of the repository's config failed: repeat the command")
	}
	return nil
}

var resticLockPattern = regexp.MustCompile("(^|/)locks/[0-9a-f]{64}$")

// checkResticLocks returns an error if entries has an unreadable lock of restic, which may also list through rclone.
// restic 0.14 ignores a lock that it cannot read, and would prune the packs of a running backup. It reports a failed listing.
func (g *Guard) checkResticLocks(ctx context.Context, bucket string, entries []listing.Entry) error {
	const maxConcurrency = 16
	return concurrency.VisitItems(ctx, entries, maxConcurrency, func(ctx context.Context, _ int, entry listing.Entry) error {
		name := joinName(bucket, entry.Key)
		if resticLockPattern.MatchString(entry.Key) && (g.descriptions.hasPlaceholder(entry.ETag) || g.isReadRefused(ctx, name)) {
			return gofakes3.ErrorMessagef(ErrServiceUnavailable,
				"the lock %q is unreadable: wait for its holder, or delete it with \"custody rm\" if its process has ended", name)
		}
		return nil
	})
}

// isReadRefused also detects a holder that confirms its copy to a listing, but reaches no witness majority.
func (g *Guard) isReadRefused(ctx context.Context, name string) bool {
	reader, err := g.client.Get(ctx, name, client.GetOptions{})
	if err == nil {
		_ = reader.Close()
	}
	return err != nil && !errors.Is(err, client.ErrNotFound)
}
