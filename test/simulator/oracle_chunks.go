package simulator

import (
	"fmt"
	"slices"

	"custody/internal/protocol"
)

// observeChunks checks L2 and L3: a manifest commits only with all its chunks, and no entry ends a chunk that a recorded manifest lists.
// previous has the objects before the entry. Only a new generation may lack a chunk, which checkChunks evaluates.
func (o *oracle) observeChunks(state *groupState, previous []*objectState, isSameGeneration bool) {
	for _, document := range state.objects {
		label := document.record.Label
		listed := o.cluster.getManifest(label)
		isInherited := protocol.Position(label.Version).GetGeneration() < state.position.GetGeneration()
		for _, index := range listed.indexes {
			id := listed.upload.GetChunkID(index)
			chunk := o.objects[id]
			if isAbsent := chunk == nil || !chunk.exists; state.ledger.GetUploads().IsReleased(id) || isAbsent && (!isInherited || isSameGeneration && slices.Contains(previous, chunk)) {
				o.cluster.failRun("L3: manifest %+v lists chunk %s, which is released or removed", label.GetRef(), id)
			}
		}
	}
	for _, chunk := range previous {
		if chunk.record.Label.Object.IsChunk() && !chunk.exists && isSameGeneration {
			o.cluster.recordEvent("chunk removed", "copy", chunk.record.Label.GetRef())
			o.recordDiscard(chunk.record.Label)
		}
	}
}

// checkChunks returns an error unless the recorded chunks are those of the recorded manifests, apart from any that a recovery could not find.
func (c *cluster) checkChunks() error {
	for _, state := range c.oracle.groups {
		isListed, isPublished := map[protocol.ObjectID]bool{}, map[protocol.ChunkPrefix]bool{}
		for _, document := range state.objects {
			listed := c.getManifest(document.record.Label)
			for _, index := range listed.indexes {
				id := listed.upload.GetChunkID(index)
				isListed[id], isPublished[listed.upload] = true, true
				if chunk := c.oracle.objects[id]; c.oracle.isProtected(chunk) && !chunk.exists {
					return fmt.Errorf("L5: manifest %+v lists chunk %s, which is intact and has no record", document.record.Label.GetRef(), id)
				}
			}
		}
		for _, chunk := range state.objects {
			id := chunk.record.Label.Object
			// A known issue: a ledger cannot tell an unlisted chunk that a recovery has adopted from the others of a published upload.
			isSurplus := isPublished[id.GetChunkPrefix()] && protocol.Position(chunk.record.Label.Version).GetGeneration() < state.position.GetGeneration()
			if id.IsChunk() && !isListed[id] && !isSurplus {
				return fmt.Errorf("L4: no manifest lists chunk %s; released: %t", id, state.ledger.GetUploads().IsReleased(id))
			}
		}
		if uploads := state.ledger.GetUploads().ListUploads(); len(uploads) > 0 {
			return fmt.Errorf("L4: upload %+v is still open", uploads[0])
		}
	}
	return nil
}
