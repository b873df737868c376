package client

import (
	"testing"

	"custody/internal/access/sealing"
	"custody/test/testassert"
)

func TestDamagedSpoolGetsNoDigest(t *testing.T) {
	object := &sealedObject{header: &sealing.Header{}, body: spool{directory: t.TempDir()}}
	defer object.body.closeFile()
	for range 3 {
		testassert.RequireValue(object.body.Write(make([]byte, maxSpoolMemorySize)))
	}
	testassert.RequireNoError(t, object.buildItem(t.Context(), Precondition{}))
	testassert.RequireValue(object.body.file.WriteAt([]byte{1}, maxSpoolMemorySize))
	testassert.RequireErrorText(t, object.buildItem(t.Context(), Precondition{}), "reads back wrong")
}
