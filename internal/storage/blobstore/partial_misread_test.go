package blobstore

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

// WriteSectorsAt emulates direct I/O where the file system has none. That is exact, because only alterRead misreads.
func (f faultyFile) WriteSectorsAt(data []byte, offset int64) error {
	err := f.systemFile.WriteSectorsAt(data, offset)
	if errors.Is(err, errors.ErrUnsupported) {
		_, err = f.WriteAt(data, offset)
	}
	return err
}

// wipeBesideMisreadSlots wipes the rest of a label page, in two steps, while injectFault alters hiddenCount slots. It returns their labels.
func wipeBesideMisreadSlots(t *testing.T, hiddenCount int, injectFault func([]byte) error) (*Store, []protocol.Label) {
	const firstIndex = 8
	labelFile, objectFile, labels := createFiles(t, slotsPerPage)
	misread, directory := extent{firstIndex * slotSize, int64(firstIndex+hiddenCount) * slotSize}, createDirectory(t, labelFile, objectFile)
	store, batches := openFaultyStore(t, directory, labelFileName, func(buffer []byte, offset int64) error {
		if part := misread.getIntersection(extent{offset, offset + int64(len(buffer))}); part.getLength() > 0 {
			return injectFault(buffer[part.start-offset : part.end-offset])
		}
		return nil
	})
	store.RetainUnlabelledSpace(true)
	visible := collectLabels(batches)
	requireEqual(t, "visible count", len(visible), slotsPerPage-hiddenCount)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(visible[0])))
	requireReadable(t, store, visible[1:]...)
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(visible[1:]...)))
	for _, found := range scanContents(t, directory).Copies {
		requireEqual(t, "presence of a wiped copy", slices.Contains(visible, found.Label), false)
	}
	misread = extent{}
	return store, labels[firstIndex:][:hiddenCount]
}

func TestWipeOverwritesNoMisreadSectorOfItsPage(t *testing.T) {
	for _, name := range []string{"zeros", "garbage"} {
		t.Run(name, func(t *testing.T) {
			store, hidden := wipeBesideMisreadSlots(t, 4, readFaults[name])
			requireEqual(t, "reloaded labels", collectLabels(store.ReloadLabels()), hidden)
			requireReadable(t, store, hidden...)
		})
	}
}

// No write is smaller than a logical sector.
func TestKnownIssueWipeOverwritesAMisreadLabelInItsOwnSector(t *testing.T) {
	store, _ := wipeBesideMisreadSlots(t, 1, readFaults["zeros"])
	var violation error
	if count := len(collectLabels(store.ReloadLabels())); count != 1 {
		violation = fmt.Errorf("%d labels are readable after the fault has ended, expected 1", count)
	}
	testassert.ExpectKnownIssue(t, violation)
}
