package uploads

import "custody/internal/protocol"

// ValidateUpload checks the limits of a command, apart from its group.
func ValidateUpload(command *protocol.OpenUpload) *protocol.Error {
	first := command.Upload.GetChunkID(0)
	if !first.IsChunk() || command.Object.GetKind() != protocol.KindDocument || first.GetCollection() != command.Object.GetCollection() {
		return protocol.NewError(protocol.CodeInvalid, "upload %x does not name chunks in the collection of document %s", command.Upload, command.Object)
	}
	if timeout := command.IdleTimeout; timeout < protocol.MinUploadTimeout || timeout > protocol.MaxUploadTimeout {
		return protocol.NewError(protocol.CodeInvalid, "IdleTimeout is %s, expected %s to %s", timeout, protocol.MinUploadTimeout, protocol.MaxUploadTimeout)
	}
	return nil
}

// ValidateChunkList requires that an item lists as many distinct chunks as its link states.
func ValidateChunkList(item *protocol.StoreItem) *protocol.Error {
	link, _ := protocol.CutManifestLink(item.Attributes)
	if len(item.Chunks) != link.ChunkCount || link.IsManifest() && item.Object.IsChunk() {
		return protocol.NewError(protocol.CodeInvalid, "%s %s lists %d chunks, and its attributes state %d", item.Object.GetKind(), item.Object, len(item.Chunks), link.ChunkCount)
	}
	return ValidateChunkOrder(item.Chunks)
}

// ValidateChunkOrder requires distinct indexes in ascending order.
func ValidateChunkOrder(chunks []protocol.ChunkIndex) *protocol.Error {
	for position := 1; position < len(chunks); position++ {
		if chunks[position] <= chunks[position-1] {
			return protocol.NewError(protocol.CodeInvalid, "chunk %d follows chunk %d, expected ascending order", chunks[position], chunks[position-1])
		}
	}
	return nil
}

// CheckItemFormats refuses what the witnesses of a group of FormatBase would store as ordinary documents.
func (t *Table) CheckItemFormats(items []protocol.StoreItem) *protocol.Error {
	for index := range items {
		if isChunkOrManifest(&items[index]) {
			return protocol.CheckFormat(&protocol.OpenUpload{}, t.ledger.GetFormat())
		}
	}
	return nil
}
