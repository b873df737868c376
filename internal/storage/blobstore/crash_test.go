package blobstore

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const sectorSize = 512

// recordingFile tracks which contents of a file are durable.
type recordingFile struct {
	systemFile
	durable    []byte
	afterWrite func()
	// nextSyncErr makes the next fsync fail and discard the unsynchronized writes, as Linux may.
	nextSyncErr error
}

func (f *recordingFile) readContents() []byte {
	contents, _ := io.ReadAll(io.NewSectionReader(f.File, 0, maxFileSize))
	return contents
}

func (f *recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.afterWrite()
	return f.File.WriteAt(data, offset)
}

func (f *recordingFile) SyncData() error {
	if err := f.nextSyncErr; err != nil {
		f.nextSyncErr = nil
		truncateErr := f.Truncate(0)
		_, writeErr := f.File.WriteAt(f.durable, 0)
		return errors.Join(err, truncateErr, writeErr)
	}
	f.durable = f.readContents()
	return nil
}

// drawCrashState returns contents in which each unsynchronized sector has reached the disk with the given probability.
func (f *recordingFile) drawCrashState(random *rand.Rand, probability float64) []byte {
	current := f.readContents()
	state := make([]byte, max(len(current), len(f.durable)))
	copy(state, f.durable)
	for offset := 0; offset < len(state); offset += sectorSize {
		if sector := state[offset:min(offset+sectorSize, len(state))]; random.Float64() < probability {
			clear(sector)
			copy(sector, current[min(offset, len(current)):])
		}
	}
	return state
}

type recordedStore struct {
	*Store
	labelFile, objectFile recordingFile
}

func openRecordedStore(t *testing.T, afterWrite func()) *recordedStore {
	recorded := &recordedStore{}
	store, _, err := openStore(t.TempDir(), Options{}, func(file systemFile) diskFile {
		wrapper := &recorded.objectFile
		if filepath.Base(file.Name()) == labelFileName {
			wrapper = &recorded.labelFile
		}
		*wrapper = recordingFile{systemFile: file, afterWrite: afterWrite}
		return wrapper
	})
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	recorded.Store = store
	return recorded
}

// expectation tells whether a copy must or merely may survive a crash. Any other copy must not.
type expectation map[protocol.Label]bool

func (e expectation) setRequired(labels []protocol.Label, isRequired bool) {
	for _, label := range labels {
		e[label] = isRequired
	}
}

func (s *recordedStore) checkCrashStates(t *testing.T, expected expectation) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, uint64(len(expected))))
	for _, probabilities := range [][2]float64{{0, 0}, {0, 1}, {1, 0}, {0.5, 0.5}, {0.5, 0.5}} {
		directory := createDirectory(t, s.labelFile.drawCrashState(random, probabilities[0]), s.objectFile.drawCrashState(random, probabilities[1]))
		recovered, batches := openTestStore(t, directory, Options{})
		labels, absent := collectLabels(batches), maps.Clone(expected)
		requireReadable(t, recovered, labels...)
		for _, label := range labels {
			if _, isAllowed := expected[label]; !isAllowed {
				t.Fatalf("object %s is readable after a crash, expected it to have no key", label.Object)
			}
			delete(absent, label)
		}
		if slices.Contains(slices.Collect(maps.Values(absent)), true) {
			t.Fatalf("a crash lost a durable copy among %v", absent)
		}
		testassert.RequireNoError(t, recovered.Close())
	}
}

func TestEveryCrashStateIsConsistent(t *testing.T) {
	var store *recordedStore
	expected := expectation{}
	checkCrashStates := func() { store.checkCrashStates(t, expected) }
	store = openRecordedStore(t, checkCrashStates)
	storeLabels := func(labels []protocol.Label) {
		writer, err := writeBytes(store.Store, labels)
		testassert.RequireNoError(t, err)
		checkCrashStates()
		expected.setRequired(labels, false)
		testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
		expected.setRequired(labels, true)
		checkCrashStates()
	}
	wipeLabels := func(labels ...protocol.Label) {
		expected.setRequired(labels, false)
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
		maps.DeleteFunc(expected, func(_ protocol.Label, isRequired bool) bool { return !isRequired })
		checkCrashStates()
	}
	first, second := createLabels(1, 100, 0, 9000, 100, bufferSize, 100, 100, 100, 100), createLabels(2, 5000, 5000)
	storeLabels(first)
	wipeLabels(first[3])
	wipeLabels(first[0], first[4], first[5], first[8])
	storeLabels(second) // Reuses the wiped slots and bytes.
	wipeLabels(slices.Concat(first[1:3], first[6:8], second)...)
	storeLabels(createLabels(3, 5000))
}

func TestFailedSyncFailsEveryAffectedWriter(t *testing.T) {
	store := openRecordedStore(t, func() {})
	labels := createLabels(1, 2*bufferSize)
	concurrent, err := store.CreateBatch(testGroup, 1, labels)
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, concurrent.WriteObject(0, newContentsReader(labels[0])))
	store.objectFile.nextSyncErr = syscall.EIO
	testassert.RequireErrorIs(t, writeBatch(store.Store, createLabels(2, 100)), syscall.EIO)
	_, err = concurrent.SyncBytes()
	testassert.RequireErrorIs(t, err, syscall.EIO)
	testassert.RequireErrorIs(t, concurrent.WriteKeys(testStoredAt), syscall.EIO)
	concurrent.Discard()

	testassert.RequireNoError(t, writeBatch(store.Store, labels))
	store.checkCrashStates(t, expectation{labels[0]: true})
}

func TestCopyIsListedAsMissingAfterItsWipeFailed(t *testing.T) {
	store := openRecordedStore(t, func() {})
	labels := storeObjects(t, store.Store, 1, 100)
	store.labelFile.nextSyncErr = syscall.EIO
	testassert.RequireErrorIs(t, store.Wipe(testGroup, getRefs(labels[0])), syscall.EIO)
	listed, err := store.ListCopies(protocol.CopyRef{}, 1)
	testassert.RequireNoError(t, err)
	requireEqual(t, "damage", listed[0].Damage, protocol.CodeMissing)
}

func TestFailedKeyWriteAndWipeCanBeWipedAgain(t *testing.T) {
	store := openRecordedStore(t, func() {})
	labels := storeObjects(t, store.Store, 1, 100, 100)
	unfinished := createLabels(2, 100)
	store.labelFile.nextSyncErr = syscall.EIO
	testassert.RequireErrorIs(t, writeBatch(store.Store, unfinished), syscall.EIO)
	refs := getRefs(labels[0], unfinished[0])
	store.labelFile.nextSyncErr = syscall.EIO
	testassert.RequireErrorIs(t, store.Wipe(testGroup, refs), syscall.EIO)
	requireEqual(t, "copy count", store.GetUsage().CopyCount, 3)
	testassert.RequireNoError(t, store.Wipe(testGroup, refs))
	store.checkCrashStates(t, expectation{labels[1]: true})
}
