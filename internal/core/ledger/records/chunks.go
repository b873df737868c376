package records

import (
	"iter"

	"custody/internal/protocol"
)

// GetChunkCount returns the number of records of chunks.
func (t *Table) GetChunkCount() int { return t.chunkCount }

// GetChunkByteCount returns the size of all chunks.
func (t *Table) GetChunkByteCount() int64 { return t.chunkByteCount }

// GetManifestLink returns the zero value unless the record has the attributes of a manifest.
func (t *Table) GetManifestLink(source *Object) protocol.ManifestLink {
	_, attributes := t.GetDetails(source)
	link, _ := protocol.CutManifestLink(attributes)
	return link
}

// IterateChunks yields the recorded chunks of one upload from start on.
func (t *Table) IterateChunks(upload protocol.ChunkPrefix, start protocol.ChunkIndex) iter.Seq[*Object] {
	return func(yield func(*Object) bool) {
		for current := range t.IterateObjects(upload.GetChunkID(start)) {
			if id := current.Label.Object; id.GetChunkPrefix() != upload || !id.IsChunk() || !yield(current) {
				return
			}
		}
	}
}

// ListParts returns a document and, if it is a manifest, its chunks. isComplete is false if a recovery has found no record of some chunk.
func (t *Table) ListParts(document *Object) (parts []*Object, isComplete bool) {
	parts = []*Object{document}
	link := t.GetManifestLink(document)
	if link.IsManifest() {
		for chunk := range t.IterateChunks(link.Upload, 0) {
			parts = append(parts, chunk)
		}
	}
	return parts, len(parts) > link.ChunkCount
}
