package blobstore

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
)

const otherGroup = testGroup + 1

// createStoreOfTwoGroups returns a store with a copy of testGroup, and the bytes of a wiped copy of otherGroup.
func createStoreOfTwoGroups(t *testing.T) (directory string) {
	directory = t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	storeObjects(t, store, 1, 100)
	wiped := createLabels(2, 10_000)
	writer := testassert.RequireValue(store.CreateBatch(otherGroup, 2, wiped))
	requireEqual(t, "the group is durable before its labels", store.groups.durable.hasGroup(otherGroup), true)
	testassert.RequireNoError(t, writer.WriteObject(0, newContentsReader(wiped[0])))
	testassert.RequireValue(writer.SyncBytes())
	testassert.RequireNoError(t, writer.WriteKeys(0))
	testassert.RequireNoError(t, store.Wipe(otherGroup, getRefs(wiped...)))
	requireEqual(t, "the wiped group needs no further sync", store.groups.durable.hasGroup(otherGroup), false)
	return directory
}

// listSuspectGroups opens what a power failure would leave in directory.
func listSuspectGroups(t *testing.T, directory string) []protocol.GroupID {
	testassert.RequireNoError(t, os.RemoveAll(filepath.Join(directory, checksumFileName)))
	store := openCopiedStore(t, directory)
	return slices.DeleteFunc([]protocol.GroupID{0, testGroup, otherGroup}, func(id protocol.GroupID) bool { return !store.MayLackGroupLabels(id) })
}

func expectSuspectGroups(t *testing.T, directory string, expected ...protocol.GroupID) {
	t.Helper()
	if actual := listSuspectGroups(t, directory); !slices.Equal(actual, expected) {
		t.Errorf("the store may lack labels of the groups %v, expected %v", actual, expected)
	}
}

func TestPowerFailureLeavesOnlyTheGroupsOfStoredCopiesInDoubt(t *testing.T) {
	expectSuspectGroups(t, createStoreOfTwoGroups(t), testGroup)
}

func TestGroupOfAMisreadLabelStaysInDoubtAcrossWritesAndRestarts(t *testing.T) {
	directory := openCopiedStore(t, createStoreOfTwoGroups(t)).allocator.directory
	writeFirstLabelPage(t, directory, newLabelPages(extent{0, fsutil.PageSize}).contents)
	store := openCopiedStore(t, directory)
	store.RetainUnlabelledSpace(true)
	testassert.RequireValue(store.CreateBatch(otherGroup, 3, createLabels(3, 100))).Discard()
	store.pruneGroupIndex()
	expectSuspectGroups(t, store.allocator.directory, testGroup)
}

func TestInvalidGroupFileLeavesEveryGroupInDoubt(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"absent":    os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 100) },
		"zeroed": func(path string) error {
			return os.WriteFile(path, make([]byte, groupChecksumSize+len(groupSet{})), 0o600)
		},
		"outdated": func(path string) error {
			index := groupIndex{path: path}
			defer index.closeFile()
			return index.writeFile(groupSet{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := createStoreOfTwoGroups(t)
			testassert.RequireNoError(t, damageFile(filepath.Join(directory, groupFileName)))
			expectSuspectGroups(t, directory, 0, testGroup, otherGroup)
		})
	}
}
