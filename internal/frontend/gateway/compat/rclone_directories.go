package compat

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// checkEmptyDirectory returns an error if an object has the name of the listed directory. rclone 1.60 takes
// its argument for a directory if its HeadObject fails, and would succeed with nothing as the source.
func (g *Guard) checkEmptyDirectory(ctx context.Context, request *Request) error {
	bucket, prefix := splitName(request.ListedPrefix)
	key, isDirectory := strings.CutSuffix(prefix, "/")
	if !isDirectory || key == "" {
		return nil
	}
	// The gateway may have missed that failure. Unlike 1.60, rclone 1.73 stops after it, and sends invocation IDs. Its user agent may have no release.
	if request.invocationID != "" && !g.failedListings.hasFailure(request.caller, joinName(bucket, key), false) {
		return nil
	}
	_, err := g.client.StatRecord(ctx, joinName(bucket, key))
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid) {
		return nil
	}
	return cmp.Or(err, gofakes3.ErrorMessagef(ErrOperationAborted,
		"%q is an object, expected a directory: repeat the command if it names that object, or else upgrade rclone", key))
}
