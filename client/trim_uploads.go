package client

import (
	"context"
	"fmt"
	"slices"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// TrimUploads removes the chunks that the recovery of a group has adopted, and that the manifests of their uploads do not list.
// It skips a manifest that it cannot read. It serves the commands of this module, and requires an administrator's profile.
func (c *Client) TrimUploads(ctx context.Context, group GroupID) error {
	var manifests []Record
	for record, err := range c.ListGroup(ctx, group, ListOptions{RecordsOnly: true, ContinueOnError: true}) {
		if code := GetCode(err); code != CodeOK && code != CodeUnrecovered && code != CodeCorrupt && code != CodeDenied { // Those concern single records.
			return err
		}
		isInherited := protocol.Position(record.Version).GetGeneration() < c.session.GetApplied(group).GetGeneration()
		if err == nil && record.Link.IsManifest() && record.Damage == CodeOK && isInherited {
			manifests = append(manifests, record)
		}
	}
	return wrapError("trim the uploads of group", fmt.Sprint(group), concurrency.VisitItems(ctx, manifests, maxCheckedManifestCount, func(ctx context.Context, _ int, manifest Record) error {
		reader, err := c.Get(ctx, manifest.Name, GetOptions{NoWait: true})
		if err != nil {
			return addContextError(ctx, c.checkActive(ctx))
		}
		defer reader.Close()
		if reader.Version != manifest.Version {
			return nil
		}
		command := &protocol.TrimUpload{Object: manifest.ObjectID, Version: manifest.Version, Chunks: listChunkIndexes(reader.entries)}
		recorded, _, err := c.listChunks(ctx, manifest.Link.Upload)
		if err == nil && slices.ContainsFunc(recorded, func(chunk protocol.Record) bool { return !containsChunk(command.Chunks, chunk.Label.Object) }) {
			_, err = callGroup[*protocol.Done](ctx, c, group, command, c.options.Timeout)
		}
		return err
	}))
}

// listChunkIndexes returns those of entries in ascending order.
func listChunkIndexes(entries []sealing.ManifestEntry) (indexes []protocol.ChunkIndex) {
	for _, entry := range entries {
		indexes = append(indexes, entry.Index)
	}
	slices.Sort(indexes)
	return indexes
}
