package client

import (
	"os"
	"path/filepath"
	"testing"

	"custody/internal/base/fsutil"
	"custody/test/testassert"
)

func TestBulkWriterKnowsTheSizeOfAnImportedFile(t *testing.T) {
	const size = 2 * maxSpoolMemorySize
	file := testassert.RequireValue(os.Create(filepath.Join(t.TempDir(), "scan")))
	defer file.Close()
	testassert.RequireNoError(t, file.Truncate(size))
	if actual := estimateSize(fsutil.NewSnapshotReader(file, testassert.RequireValue(file.Stat()))); actual != size {
		t.Errorf("the estimated size is %d, expected %d", actual, size)
	}
}
