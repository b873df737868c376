package holder

import (
	"testing"
	"time"
)

func TestOnlyManyObjectsInSharedStoresAreAnImport(t *testing.T) {
	var detector importDetector
	for range 2 * minImportObjectCount {
		detector.recordStore(time.Second, 1)
	}
	detector.recordStore(time.Second, 2)
	expectEqual(t, "import after single stores and one of two objects", detector.hasImportSince(0), false)
	detector.recordStore(time.Minute, minImportObjectCount-2)
	expectEqual(t, "import since the start", detector.hasImportSince(0), true)
	expectEqual(t, "import since the store of two objects", detector.hasImportSince(time.Second), false)
}
