package admin

import (
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
)

func TestReadErrorHidesOnlyItsOwnCopy(t *testing.T) {
	copies := make([]protocol.CopyRef, 100)
	for index := range copies {
		copies[index].Version = protocol.Version(index)
	}
	probe := probeInChunks(copies, func(chunk []protocol.CopyRef) (*protocol.AbsentCopies, error) {
		if slices.Contains(chunk, copies[7]) {
			return nil, protocol.ConvertError(blobstore.ErrReadFailed)
		}
		return &protocol.AbsentCopies{Copies: slices.DeleteFunc(slices.Clone(chunk), func(ref protocol.CopyRef) bool { return ref != copies[8] })}, nil
	})
	if !slices.Equal(probe.unanswered, copies[7:8]) || !slices.Equal(probe.absent, copies[8:9]) {
		t.Errorf("the probe is %+v, expected copy 7 to be unanswered and copy 8 absent", probe)
	}
}
