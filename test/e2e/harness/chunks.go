package harness

import (
	"context"
	"fmt"

	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/testcluster"
)

// ListChunkRecords returns the records of all chunks in ID order, also those of unfinished uploads.
func ListChunkRecords(cluster *testcluster.Cluster) (chunks []protocol.Record) {
	cluster.WaitUntil("every group lists its records", func(ctx context.Context) (err error) {
		chunks = nil
		for _, group := range cluster.Admin.GetArchive().ListGroupIDs() {
			for page := (&protocol.RecordPage{HasMore: true}); page.HasMore; {
				query := &protocol.ListRecords{Start: page.Next, IncludesParity: true}
				if page, err = session.CallGroup[*protocol.RecordPage](ctx, cluster.Admin.GetSession(), group, query); err != nil {
					return err
				}
				for _, record := range page.Records {
					if record.Label.Object.IsChunk() {
						chunks = append(chunks, record)
					}
				}
			}
		}
		return nil
	})
	return chunks
}

// WaitForChunkCount returns the result of ListChunkRecords once it has count elements.
func WaitForChunkCount(cluster *testcluster.Cluster, count int) (chunks []protocol.Record) {
	cluster.WaitUntil(fmt.Sprintf("the witnesses record %d chunks", count), func(context.Context) error {
		if chunks = ListChunkRecords(cluster); len(chunks) != count {
			return fmt.Errorf("they record %d", len(chunks))
		}
		return nil
	})
	return chunks
}
