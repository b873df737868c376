package gateway

import (
	"context"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/listing"
)

// A marker ends in a suffix with the ID of its listing's cursor. Any other gateway process starts a new listing there.
// The suffix needs no encoding in XML or a URL.
const markerSuffixPrefix = "-custody-page-"

// markerPattern matches a key, a suffix and their checksum, which tells a marker from a key of the same form.
var markerPattern = regexp.MustCompile("(?s)^(.*)(" + markerSuffixPrefix + "[A-Z2-7]{26,})-[0-9a-f]{8}$")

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
	query, isFirstPage := listing.Query{Bucket: bucket, Prefix: prefix.Prefix, Delimiter: prefix.Delimiter}, request.Marker == ""
	page, err := b.listings.GetPage(ctx, listing.Request{
		Query:    query,
		Marker:   markerKey,
		MaxCount: int(request.MaxKeys),
		CursorID: strings.TrimPrefix(suffix, markerSuffixPrefix),
	})
	if err == nil && len(page.Entries) == 0 {
		err = b.buckets.confirmBucket(ctx, bucket)
	}
	if err == nil {
		err = b.guard.CheckListing(ctx, &current.guarded, query, page, isFirstPage)
	}
	if err != nil {
		return nil, current.convertError(err)
	}
	result := &gofakes3.ObjectList{IsTruncated: page.IsTruncated}
	if page.IsTruncated {
		result.NextMarker = page.Entries[len(page.Entries)-1].Key
		// The marker of ListObjects is visible, and stays a plain key if gathering each page costs little.
		if current.query.Get("list-type") == "2" || page.KeyCount > gofakes3.MaxBucketKeys || hasMarkerSuffix(result.NextMarker) {
			result.NextMarker = formatMarker(result.NextMarker, markerSuffixPrefix+page.CursorID)
		}
		current.nextMarker = result.NextMarker
	}
	page.Entries = b.guard.ConfirmEntries(ctx, &current.guarded, bucket, page.Entries)
	b.guard.RecordListing(&current.guarded, query, page, isFirstPage)
	for _, entry := range page.Entries {
		if entry.IsCommonPrefix() {
			result.AddPrefix(entry.Key)
			continue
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

func (b *backend) gatherEntries(ctx context.Context, selection listing.Selection, builder *listing.Builder) error {
	options := client.ListOptions{Prefix: joinName(selection.Bucket, selection.Prefix), CountsDocuments: true}
	for _, key := range selection.Subdirectories {
		options.Subdirectories = append(options.Subdirectories, joinName(selection.Bucket, key))
	}
	if len(options.Subdirectories) > 0 {
		for record, err := range b.client.List(ctx, options) {
			if err == nil {
				err = builder.Add(b.newListingEntry(&record))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for entry, err := range b.client.ListLevel(ctx, options) {
		if _, key, _ := strings.Cut(entry.Name, "/"); err == nil && entry.IsDirectory {
			err = builder.Add(listing.Entry{Key: key, DocumentCount: entry.DocumentCount})
		} else if err == nil {
			err = builder.Add(b.newListingEntry(&entry.Record))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *backend) newListingEntry(record *client.Record) listing.Entry {
	_, key, _ := strings.Cut(record.Name, "/")
	info := b.guard.DescribeEntry(record)
	return listing.Entry{
		Key: key, ETag: info.GetETag(), Size: info.Size, ModifiedAt: info.ModifiedAt.UnixMilli(), Version: uint64(info.Version),
		IsUnprotected: record.Damage == client.CodeOK && !record.IsProtected,
	}
}
