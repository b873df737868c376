package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"custody/client"
	"custody/internal/base/health"
	"custody/internal/protocol"
)

// DiscardOrphanedChunks removes the chunks of a rebuilt group that no document or upload names, and returns their number.
func (a *Admin) DiscardOrphanedChunks(ctx context.Context, group protocol.GroupID) (count int64, err error) {
	if err := cmp.Or(a.checkAdministrator(), a.checkGroupID(group)); err != nil {
		return 0, err
	}
	_, status, err := a.GetGroupStatus(ctx, group, protocol.GetGroupStatus{})
	if err != nil || status.Chunks.OrphanedCount == 0 {
		return 0, err
	}
	_, err = callGroup[*protocol.Done](ctx, a, group, &protocol.DiscardOrphanedChunks{})
	return status.Chunks.OrphanedCount, err
}

// trimUploads follows a finished recovery, which adopts every chunk that it finds.
func (a *Admin) trimUploads(ctx context.Context, reader *client.Client, group protocol.GroupID) error {
	_, status, err := a.GetGroupStatus(ctx, group, protocol.GetGroupStatus{})
	if err != nil || status.Chunks.Count == 0 || status.Format < protocol.FormatTolerance {
		return err
	}
	return reader.TrimUploads(ctx, group)
}

// addChunks takes the chunks of a group out of the counts of documents. Only its leader can tell which belong together.
func (s *Status) addChunks(chunks *protocol.ChunkStatus) {
	s.ChunkCount += chunks.Count
	s.ObjectCount -= chunks.Count
	s.UnprotectedCount += chunks.UnprotectedManifestCount - chunks.UnprotectedCount
	s.LostCount += chunks.IncompleteCount
}

// reportCopyCount is reportCount for a sum over holders, which counts each chunk.
func (s *Survey) reportCopyCount(count int64, level health.Level, code health.Code, summary, nextStep string) health.Finding {
	noun := "document"
	if s.Status.ChunkCount > 0 && count == 1 {
		noun = "document or chunk"
	} else if s.Status.ChunkCount > 0 {
		noun = "documents or chunk"
	}
	return reportCount(count, noun, level, code, summary, nextStep)
}

func findOrphanedChunks(s *Survey) health.Finding {
	index := slices.IndexFunc(s.Groups, func(group Group) bool { return group.orphanedChunkCount > 0 && !group.IsRecovering })
	if index < 0 {
		return health.Finding{}
	}
	return reportCount(s.Groups[index].orphanedChunkCount, "chunk", health.LevelWarning, "chunks_orphaned",
		"a recovery has left %s that no document names: of an interrupted upload, or of a document whose manifest is lost",
		fmt.Sprintf("unless a revoked peer may still turn up with that manifest, run 'custody recover-group %d --discard-chunks'", s.Groups[index].ID))
}
