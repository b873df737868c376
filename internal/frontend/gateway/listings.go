package gateway

import (
	"context"
	"strings"
	"time"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/listing"
)

// unreadableETag has the form of an MD5, because rclone compares no other ETag.
const unreadableETag = "00000000000000000000000000000000"

// ListBucket implements ListObjects and ListObjectsV2.
func (b *backend) ListBucket(ctx context.Context, bucket string, prefix *gofakes3.Prefix, request gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	current := getCall(ctx)
	page, err := b.listings.GetPage(ctx, listing.Request{
		Query:          listing.Query{Bucket: bucket, Prefix: prefix.Prefix, Delimiter: prefix.Delimiter},
		Marker:         request.Marker,
		MaxCount:       int(request.MaxKeys),
		IsContinuation: current.query.Has("continuation-token") || current.query.Has("marker"),
	})
	if err == nil && len(page.Entries) == 0 {
		err = b.buckets.confirmBucket(ctx, bucket)
	}
	if err != nil {
		return nil, current.convertError(err)
	}
	result := &gofakes3.ObjectList{IsTruncated: page.IsTruncated}
	if page.IsTruncated {
		result.NextMarker = page.Entries[len(page.Entries)-1].Key
	}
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
	return result, nil
}

// gatherEntries lets the witnesses collapse directories if the delimiter is a slash.
func (b *backend) gatherEntries(ctx context.Context, query listing.Query, builder *listing.Builder) error {
	prefix := joinName(query.Bucket, query.Prefix)
	if query.Delimiter == "/" {
		for entry, err := range b.client.ListDirectory(ctx, prefix) {
			if err == nil {
				err = builder.Add(newListingEntry(&entry.Record))
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for record, err := range b.client.List(ctx, client.ListOptions{Prefix: prefix}) {
		if err == nil {
			err = builder.Add(newListingEntry(&record))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newListingEntry makes an unreadable document differ from its original in size, digest and time, so that
// every comparison fails and an upward sync stores it again. Without an entry, a downward sync would delete the original.
func newListingEntry(record *client.Record) listing.Entry {
	_, key, _ := strings.Cut(record.Name, "/")
	if record.Damage != client.CodeOK {
		return listing.Entry{Key: key, ETag: unreadableETag, Size: record.Size + 1}
	}
	return listing.Entry{Key: key, ETag: record.GetETag(), Size: record.Size, ModifiedAt: record.ModifiedAt.UnixMilli()}
}
