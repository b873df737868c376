package protocol

import (
	"crypto/rand"
	"testing"
)

func TestChunkHasTheGroupAndCollectionOfItsDocument(t *testing.T) {
	for _, groupCount := range []int{1, 3, 1000, MaxGroupCount - 1, MaxGroupCount} {
		for _, collection := range []CollectionID{NoCollection, 1, MaxCollectionID} {
			for index := range ChunkIndex(2000) {
				var document ObjectID
				_, _ = rand.Read(document[:])
				if collection != NoCollection {
					document = NewCollectionDocumentID(collection, document)
				}
				if document.GetKind() != KindDocument || document.GetCollection() != collection {
					t.Fatalf("%s is a %s of collection %d, expected a document of %d", document, document.GetKind(), document.GetCollection(), collection)
				}
				chunk := NewChunkID(document, groupCount, 0xfedcba98, index)
				if chunk.GetKind() != KindChunk || chunk.GetCollection() != collection || chunk.GetGroup(groupCount) != document.GetGroup(groupCount) ||
					chunk.GetUpload() != 0xfedcba98 || chunk.GetChunkIndex() != index || chunk.GetSlot() != Slot(index%SlotCount) {
					t.Fatalf("chunk %d of %s among %d groups has the ID %s", index, document, groupCount, chunk)
				}
			}
		}
	}
}
