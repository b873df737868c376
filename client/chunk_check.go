package client

import (
	"context"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/protocol"
)

// maxCheckedManifestCount bounds the large documents whose chunk records one call has in memory.
const maxCheckedManifestCount = 4

// listChunks returns the records of an upload in the order of their indexes, and the error that describes an absent one.
func (c *Client) listChunks(ctx context.Context, upload protocol.ChunkPrefix) (records []protocol.Record, absence, err error) {
	return c.listChunksFrom(ctx, protocol.ListChunks{Upload: upload})
}

func (c *Client) listChunksFrom(ctx context.Context, query protocol.ListChunks) (records []protocol.Record, absence, err error) {
	for {
		page, err := callGroupInTurn[*protocol.RecordPage](ctx, c, fanout.QueueGroups, query.Upload.GetChunkID(0).GetGroup(c.groupCount), new(query), c.options.Timeout)
		if err != nil {
			return nil, nil, err
		}
		switch records, query.Start = append(records, page.Records...), page.Next.GetChunkIndex(); {
		case page.HasMore:
		case page.Incomplete:
			return records, protocol.NewError(CodeUnrecovered, "the group was rebuilt and has not found their chunk, which a peer that is away may have"), nil
		default:
			return records, protocol.NewError(CodeMissing, "the group has no record of their chunk"), nil
		}
	}
}

// checkLargeDocuments gives each large document whose manifest is readable the worst Damage of its chunks.
func (k *CopyChecker) checkLargeDocuments(records []*Record) {
	records = slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return !record.Link.IsManifest() || record.Damage != CodeOK })
	concurrency.VisitIndexes(context.WithoutCancel(k.ctx), len(records), maxCheckedManifestCount, func(index int) {
		record := records[index]
		source := chunkSource{client: k.client, document: target{record.Name, record.ObjectID, record.Group}, version: record.Version, upload: record.Link.Upload}
		damage, err := k.checkChunks(record, source)
		if err == nil && damage.cause != nil {
			err = source.checkVersion(k.ctx)
		}
		k.recordLinkError(err)
		switch code := GetCode(err); {
		case code == CodeOK:
			record.Damage, record.UnreadableRanges, record.rangeErr = GetCode(damage.cause), damage.ranges, newRangeError(damage.ranges, damage.cause)
		case code == CodeNotFound || code == CodeSuperseded:
		case IsLoss(code) || code == CodeUnrecovered:
			record.Damage = code
		default:
			record.Damage = CodeHolderUnreachable
		}
	})
}

// checkChunks also sets the CopyDamage of record if a chunk must be decoded.
func (k *CopyChecker) checkChunks(record *Record, source chunkSource) (damage rangeDamage, err error) {
	listed, absence, err := k.client.listChunks(k.ctx, source.upload)
	if err != nil {
		return damage, err
	}
	chunks, byIndex := make([]*Record, len(listed)), map[protocol.ChunkIndex]*Record{}
	for index := range listed {
		chunks[index] = new(k.client.describeCustody(record.Name, &listed[index]))
		byIndex[listed[index].Label.Object.GetChunkIndex()] = chunks[index]
	}
	k.CheckRecords(chunks)
	addChunk := func(chunk *Record, byteRange ByteRange) {
		if chunk == nil {
			damage.addFailure(byteRange, absence)
			return
		}
		damage.addFailure(byteRange, chunk.describeDamage())
		if record.CopyDamage == CodeOK {
			record.CopyDamage = chunk.CopyDamage
		}
	}
	if k.client.IsWriteOnly() { // It cannot read the manifest, which has the ranges.
		if len(chunks) < record.Link.ChunkCount {
			chunks = []*Record{nil}
		}
		for _, chunk := range chunks {
			if damage.cause == nil {
				addChunk(chunk, ByteRange{0, record.Size})
			}
		}
		return damage, nil
	}
	reader, err := k.client.openDocument(k.ctx, source.document, GetOptions{}, prefetchResult{})
	if err != nil {
		return damage, err
	}
	defer reader.Close()
	if reader.Version == record.Version {
		for _, span := range reader.chunks.spans {
			addChunk(byIndex[span.Index], span.ByteRange)
		}
	}
	return damage, nil
}
