package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/frontend/gateway/listing"
)

// A marker ends in a suffix that names the gateway process which issued it. Only that process knows that its snapshot is
// no older than the first page of the listing; any other gathers a new one. The suffix needs no encoding in XML or a URL.
const markerSuffixPrefix = "-custody-page-"

// markerPattern matches a key, a suffix and their checksum, which tells a marker from a key of the same form.
var markerPattern = regexp.MustCompile("(?s)^(.*)(" + markerSuffixPrefix + "[A-Z2-7]{26,})-[0-9a-f]{8}$")

func newMarkerSuffix() string { return markerSuffixPrefix + rand.Text() }

func formatMarker(key, suffix string) string {
	return fmt.Sprintf("%s%s-%08x", key, suffix, crc32.ChecksumIEEE([]byte(key+suffix)))
}

// parseMarker returns an empty suffix if marker is a plain key.
func parseMarker(marker string) (key, suffix string) {
	if fields := markerPattern.FindStringSubmatch(marker); fields != nil && marker == formatMarker(fields[1], fields[2]) {
		return fields[1], fields[2]
	}
	return marker, ""
}

func hasMarkerSuffix(marker string) bool {
	_, suffix := parseMarker(marker)
	return suffix != ""
}

// ListBucket implements ListObjects and ListObjectsV2.
func (b *backend) ListBucket(ctx context.Context, bucket string, prefix *gofakes3.Prefix, request gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	current := getCall(ctx)
	markerKey, suffix := parseMarker(request.Marker)
	if current.query.Get("start-after") == request.Marker {
		markerKey, suffix = request.Marker, ""
	}
	if token := current.query.Get("continuation-token"); token != "" && suffix == "" {
		return nil, gofakes3.ErrorInvalidArgument("continuation-token", token, "expected the NextContinuationToken of an earlier page")
	}
	page, err := b.listings.GetPage(ctx, listing.Request{
		Query:          listing.Query{Bucket: bucket, Prefix: prefix.Prefix, Delimiter: prefix.Delimiter},
		Marker:         markerKey,
		MaxCount:       int(request.MaxKeys),
		IsContinuation: suffix == b.markerSuffix,
	})
	switch {
	case err != nil:
	case len(page.Entries) == 0:
		if err = b.buckets.confirmBucket(ctx, bucket); err == nil && current.caller.isRclone() && request.Marker == "" {
			err = b.checkEmptyDirectory(ctx, bucket, prefix.Prefix)
		}
	case current.caller.isS3fs(): // An empty page is harmless, and precedes each rename onto a file.
		err = b.checkFallbackLookup(ctx, bucket, prefix.Prefix)
	case strings.HasSuffix("/"+prefix.Prefix, "/locks/"):
		err = b.checkResticLocks(ctx, bucket, page.Entries)
	}
	if err != nil {
		return nil, current.convertError(err)
	}
	result := &gofakes3.ObjectList{IsTruncated: page.IsTruncated}
	if page.IsTruncated {
		result.NextMarker = page.Entries[len(page.Entries)-1].Key
		// The marker of ListObjects is visible, and stays a plain key if gathering each page costs little.
		if current.query.Get("list-type") == "2" || page.SnapshotSize > gofakes3.MaxBucketKeys || hasMarkerSuffix(result.NextMarker) {
			result.NextMarker = formatMarker(result.NextMarker, b.markerSuffix)
		}
		current.nextMarker = result.NextMarker
	}
	if depth, isKnown := map[string]scopeDepth{"": allNames, "/": directoryNames}[prefix.Delimiter]; isKnown {
		scope := lookup{current.caller, joinName(bucket, prefix.Prefix), depth}
		b.observedLookups.recordScope(scope)
		if !page.IsTruncated {
			b.failedListings.recordLastPage(scope, request.Marker == "")
		}
	}
	for _, entry := range page.Entries {
		if entry.IsCommonPrefix() {
			result.AddPrefix(entry.Key)
			continue
		}
		b.descriptions.recordEntry(current, joinName(bucket, entry.Key), entry)
		b.failedListings.recordEntry(current.caller, joinName(bucket, entry.Key))
		b.failedHeads.removeFailure(current.caller, joinName(bucket, entry.Key))
		if current.caller.isRclone() && !b.descriptions.hasPlaceholder(entry.ETag) {
			b.falseComparisons.recordTrueEntry(current.caller, joinName(bucket, entry.Key))
		}
		result.Add(&gofakes3.Content{
			Key: entry.Key, ETag: quoteETag(entry.ETag), Size: entry.Size, StorageClass: gofakes3.StorageStandard,
			LastModified: gofakes3.NewContentTime(time.UnixMilli(entry.ModifiedAt)),
		})
	}
	if current.query.Get("list-type") != "2" && current.query.Get("encoding-type") == "url" && strings.ContainsFunc(prefix.Prefix, isInvalidInXML) {
		prefix.Prefix = gofakes3.URLEncode(prefix.Prefix) // gofakes3 returns it unencoded, and would fail.
	}
	return result, nil
}

func isInvalidInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character)
}

// checkEmptyDirectory returns an error if an object has the name of the directory prefix. rclone 1.60 takes
// its argument for a directory if its HeadObject fails, and would succeed with nothing as the source.
func (b *backend) checkEmptyDirectory(ctx context.Context, bucket, prefix string) error {
	key, isDirectory := strings.CutSuffix(prefix, "/")
	if !isDirectory || key == "" {
		return nil
	}
	// The gateway may have missed that failure. Unlike 1.60, rclone 1.73 stops after it, and sends invocation IDs. Its user agent may have no release.
	if current := getCall(ctx); current.invocationID != "" && !b.failedListings.hasFailure(current.caller, joinName(bucket, key), false) {
		return nil
	}
	_, err := b.client.StatRecord(ctx, joinName(bucket, key))
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid) {
		return nil
	}
	return cmp.Or(err, gofakes3.ErrorMessagef(errOperationAborted,
		"%q is an object, expected a directory: repeat the command if it names that object, or else upgrade rclone", key))
}

var resticLockPattern = regexp.MustCompile("(^|/)locks/[0-9a-f]{64}$")

// checkResticLocks returns an error if entries has an unreadable lock of restic, which may also list through rclone.
// restic 0.14 ignores a lock that it cannot read, and would prune the packs of a running backup. It reports a failed listing.
func (b *backend) checkResticLocks(ctx context.Context, bucket string, entries []listing.Entry) error {
	const maxConcurrency = 16
	return concurrency.VisitItems(ctx, entries, maxConcurrency, func(ctx context.Context, _ int, entry listing.Entry) error {
		name := joinName(bucket, entry.Key)
		if resticLockPattern.MatchString(entry.Key) && (b.descriptions.hasPlaceholder(entry.ETag) || b.isReadRefused(ctx, name)) {
			return gofakes3.ErrorMessagef(errServiceUnavailable,
				"the lock %q is unreadable: wait for its holder, or delete it with \"custody rm\" if its process has ended", name)
		}
		return nil
	})
}

// isReadRefused also detects a holder that confirms its copy to a listing, but reaches no witness majority.
func (b *backend) isReadRefused(ctx context.Context, name string) bool {
	reader, err := b.client.Get(ctx, name, client.GetOptions{})
	if err == nil {
		_ = reader.Close()
	}
	return err != nil && !errors.Is(err, client.ErrNotFound)
}

// gatherEntries lets the witnesses collapse directories if the delimiter is a slash.
func (b *backend) gatherEntries(ctx context.Context, query listing.Query, builder *listing.Builder) error {
	prefix := joinName(query.Bucket, query.Prefix)
	if query.Delimiter == "/" {
		for entry, err := range b.client.ListDirectory(ctx, prefix) {
			if err == nil {
				err = builder.Add(b.newListingEntry(&entry.Record))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for record, err := range b.client.List(ctx, client.ListOptions{Prefix: prefix}) {
		if err == nil {
			err = builder.Add(b.newListingEntry(&record))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *backend) newListingEntry(record *client.Record) listing.Entry {
	b.descriptions.recordPlaceholder(record)
	_, key, _ := strings.Cut(record.Name, "/")
	info := getPublishedInfo(record)
	return listing.Entry{Key: key, ETag: info.GetETag(), Size: info.Size, ModifiedAt: info.ModifiedAt.UnixMilli(), Version: uint64(info.Version)}
}
