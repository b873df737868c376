package compat

import (
	"context"
	"slices"
	"time"

	"custody/client"
	"custody/internal/frontend/gateway/listing"
)

// "rclone move" deletes its source without a store if the destination is equal, as it is after an unconfirmed write.
// So rclone's lookup of an unprotected version waits for its parity, and otherwise gets the placeholder of an unreadable one.

// maxLookupDelay bounds that wait, which a download meets too.
const maxLookupDelay = 10 * time.Second

// ConfirmLookup precedes RecordLookup. It sets the Damage of a record that the caller must not take for confirmed.
func (g *Guard) ConfirmLookup(ctx context.Context, request *Request, record *client.Record) {
	isCompared := request.caller.isRclone() && request.Operation == HeadObject && record.Damage == client.CodeOK
	if isCompared && !record.IsProtected && g.findUnconfirmed(ctx, record.Info)[record.ObjectID] {
		record.Damage = client.CodeHolderUnreachable
	}
}

// ConfirmEntries returns the entries of a page as the caller gets them. Callers share a listing, so it does not modify entries.
func (g *Guard) ConfirmEntries(ctx context.Context, request *Request, bucket string, entries []listing.Entry) []listing.Entry {
	if !request.caller.isRclone() {
		return entries
	}
	var indexes []int
	var versions []client.Info
	for index, entry := range entries {
		if entry.IsUnprotected {
			indexes = append(indexes, index)
			versions = append(versions, client.Info{ObjectID: g.client.GetObjectID(joinName(bucket, entry.Key)), Version: client.Version(entry.Version)})
		}
	}
	unconfirmed, entries := g.findUnconfirmed(ctx, versions...), slices.Clone(entries)
	for position, version := range versions {
		if unconfirmed[version.ObjectID] {
			g.descriptions.recordPlaceholder(&client.Record{Info: version, Damage: client.CodeHolderUnreachable})
			entries[indexes[position]].ETag = GetPlaceholderETag(&version)
		}
	}
	return entries
}

func (g *Guard) findUnconfirmed(ctx context.Context, versions ...client.Info) map[client.ObjectID]bool {
	ctx, cancel := context.WithTimeout(ctx, maxLookupDelay)
	defer cancel()
	waiter := g.client.NewProtectionWaiter()
	for _, version := range versions {
		waiter.Add(version)
	}
	return waiter.FindUnconfirmed(ctx)
}
