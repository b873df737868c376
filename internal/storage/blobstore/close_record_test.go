package blobstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testdisk"
)

// createStaleStore returns a closed store whose files staleNames predate its second batch, and the current label file.
func createStaleStore(t *testing.T, secondSize int64, staleNames ...string) (directory string, labelFile []byte) {
	directory = t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	storeObjects(t, store, 1, 100)
	testassert.RequireValue(writeBytes(store, createLabels(2, secondSize))).Discard() // It leaves the second label page free.
	staleFiles := map[string][]byte{}
	for _, name := range staleNames {
		staleFiles[name] = readFile(t, directory, name)
	}
	storeObjects(t, store, 2, secondSize)
	testassert.RequireNoError(t, store.Close())
	labelFile = readFile(t, directory, labelFileName)
	for name, contents := range staleFiles {
		testdisk.ReplaceContents(t, filepath.Join(directory, name), contents)
	}
	return directory, labelFile
}

func TestStaleLabelsAfterACloseAreDamageUntilTheyAreReadOrCleared(t *testing.T) {
	remedies := map[string]func(t *testing.T, store *Store, labelFile []byte){
		"read after a restart": func(t *testing.T, store *Store, labelFile []byte) {
			testassert.RequireNoError(t, store.Close())
			testdisk.ReplaceContents(t, filepath.Join(store.allocator.directory, labelFileName), labelFile)
		},
		"read after a batch, a wipe and a copy": func(t *testing.T, store *Store, labelFile []byte) {
			storeObjects(t, store, 3, 100)
			testassert.RequireNoError(t, errors.Join(store.Wipe(testGroup, getRefs(createLabels(1, 100)...)), store.Close()))
			repaired := readFile(t, store.allocator.directory, labelFileName)
			copy(repaired[fsutil.PageSize:], labelFile[fsutil.PageSize:])
			testassert.RequireNoError(t, os.WriteFile(filepath.Join(store.allocator.directory, labelFileName), repaired, 0o600))
			requireEqual(t, "MayLackLabels", openCopiedStore(t, store.allocator.directory).MayLackLabels(), true)
		},
		"released":  func(_ *testing.T, store *Store, _ []byte) { store.ReleaseUnlabelledSpace() },
		"discarded": func(t *testing.T, store *Store, _ []byte) { testassert.RequireNoError(t, store.DiscardDamagedLabels()) },
		"cleared":   func(t *testing.T, store *Store, _ []byte) { testassert.RequireNoError(t, store.ClearZeroedLabels()) },
		"cleared after a batch and Close": func(t *testing.T, store *Store, _ []byte) {
			storeObjects(t, store, 3, 100)
			requireEqual(t, "HasZeroedLabels after a batch and a kill", openCopiedStore(t, store.allocator.directory).HasZeroedLabels(), true)
			testassert.RequireNoError(t, errors.Join(store.Close(), RemoveMarkedFile(store.allocator.directory)))
		},
	}
	for name, applyRemedy := range remedies {
		t.Run(name, func(t *testing.T) {
			directory, labelFile := createStaleStore(t, 100, labelFileName)
			store, _ := openTestStore(t, directory, Options{})
			testassert.RequireNoError(t, store.Close())
			store, _ = openTestStore(t, directory, Options{})
			requireEqual(t, "HasZeroedLabels", store.HasZeroedLabels(), true)
			requireEqual(t, "HasUnverifiedSlots", store.GetUsage().HasUnverifiedSlots, true)
			applyRemedy(t, store, labelFile)
			requireEqual(t, "HasZeroedLabels after the remedy", openCopiedStore(t, directory).HasZeroedLabels(), false)
		})
	}
}

func TestKnownIssueKillDuringAWriteLeavesARepairedPageDamaged(t *testing.T) {
	directory, labelFile := createStaleStore(t, 100, labelFileName)
	store, _ := openTestStore(t, directory, Options{})
	testassert.RequireNoError(t, testassert.RequireValue(writeBytes(store, createLabels(3, 100))).writeSlots(testStoredAt))
	repaired := readFile(t, directory, labelFileName)
	copy(repaired, labelFile)
	testdisk.ReplaceContents(t, filepath.Join(directory, labelFileName), repaired)
	restarted := openCopiedStore(t, directory)
	requireEqual(t, "CopyCount", restarted.GetUsage().CopyCount, 3)
	var violation error
	if restarted.HasZeroedLabels() {
		violation = errors.New("a store that has read every label counts as damaged")
	}
	testassert.ExpectKnownIssue(t, violation)
}

func TestStaleChecksumAfterAClosePermitsNoOverwrite(t *testing.T) {
	const quotaBytes = 4 << 20
	directory, _ := createStaleStore(t, quotaBytes/2, labelFileName, checksumFileName)
	openTestStore(t, directory, Options{}) // The peer is killed after this start.
	store, _ := openTestStore(t, directory, Options{QuotaBytes: quotaBytes})
	store.RetainUnlabelledSpace(true)
	testassert.RequireErrorIs(t, writeBatch(store, createLabels(6, quotaBytes*3/4)), ErrFull)
}

// Each case keeps the modification time of the label file, as a power failure or a coarse clock can.
func TestHealthyStoreContradictsNoCloseRecord(t *testing.T) {
	interruptions := map[string]func(*testing.T, *Store, *unreliableFile, []protocol.Label){
		"failed batch": func(t *testing.T, store *Store, file *unreliableFile, _ []protocol.Label) {
			file.alterWrite = func([]byte, int64) error { return syscall.ENOSPC }
			testassert.RequireErrorIs(t, writeBatch(store, createLabels(6, 100)), syscall.ENOSPC)
			testassert.RequireNoError(t, store.Close())
		},
		"running batch": func(t *testing.T, store *Store, _ *unreliableFile, _ []protocol.Label) {
			writer := testassert.RequireValue(writeBytes(store, createLabels(6, 100)))
			testassert.RequireNoError(t, errors.Join(writer.writeSlots(testStoredAt), store.Close()))
		},
		"running wipe": func(t *testing.T, store *Store, _ *unreliableFile, labels []protocol.Label) {
			handles := store.findCopies(testGroup, getRefs(labels[0]))
			store.updateCopies(handles, func(stored *storedCopy) { stored.isWiping = true })
			testassert.RequireNoError(t, errors.Join(store.overwriteSlots(handles, store.labels.beginWrites()), store.Close()))
		},
		"power failure in the first batch": func(t *testing.T, store *Store, _ *unreliableFile, _ []protocol.Label) {
			testassert.RequireNoError(t, testassert.RequireValue(writeBytes(store, createLabels(6, 100))).writeSlots(testStoredAt))
		},
	}
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			directory, labels := createStoreWithIdleSpace(t, 100)
			labelPath := filepath.Join(directory, labelFileName)
			closedAt := testassert.RequireValue(os.Stat(labelPath)).ModTime()
			store, file := openUnreliableStore(t, directory, labelFileName)
			interrupt(t, store, file, labels)
			if !store.checksum.isClosed {
				testassert.RequireNoError(t, os.Chtimes(labelPath, time.Time{}, closedAt))
			}
			restarted, _ := openTestStore(t, directory, Options{})
			requireEqual(t, "MayLackLabels", restarted.MayLackLabels(), true)
			requireEqual(t, "HasZeroedLabels", restarted.HasZeroedLabels(), false)
		})
	}
}

func TestWriteByAnEarlierReleaseInvalidatesTheCloseRecord(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
		directory, _ := createStaleStore(t, 100, labelFileName)
		testassert.RequireNoError(t, os.Chtimes(filepath.Join(directory, labelFileName), time.Time{}, time.Now().Add(clockOffset)))
		store, _ := openTestStore(t, directory, Options{})
		requireEqual(t, "HasZeroedLabels", store.HasZeroedLabels(), false)
	}
}

func TestCloseDuringWritesLeavesNoMismatch(t *testing.T) {
	directory := t.TempDir()
	for round := range 100 {
		store, _ := openTestStore(t, directory, Options{})
		requireEqual(t, "hasMismatch", store.hasMismatch(), false)
		store.ReleaseUnlabelledSpace()
		var writers sync.WaitGroup
		writers.Go(func() {
			for transfer := protocol.TransferID(round<<16 + 1); ; transfer++ {
				labels := createLabels(transfer, 100, 0, 100)
				if writeBatch(store, labels) != nil || store.Wipe(testGroup, getRefs(labels[0])) != nil {
					return
				}
			}
		})
		time.Sleep(time.Duration(round) * 100 * time.Microsecond)
		testassert.RequireNoError(t, store.Close())
		writers.Wait()
	}
}

// Any unverified slot or mismatch of a healthy store would make a recovery wait for its peer.
func TestRandomRestartsOfAHealthyStoreShowNoDamage(t *testing.T) {
	const seedCount, stepCount = 60, 40
	options := Options{QuotaBytes: 1 << 20}
	for seed := range testassert.ChooseSize[uint64](seedCount, 8) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		store, _ := openTestStore(t, directory, options)
		batchCounts := []int{slotsPerPage, 2 * slotsPerPage, 3, 1}[:1+seed%4] // Whole pages leave no gap in the label file.
		var stored []protocol.Label
		for step := range stepCount {
			switch operation := random.IntN(8); operation {
			case 0, 1, 2:
				sizes := slices.Repeat([]int64{[]int64{0, 100, 4080, 9000}[random.IntN(4)]}, batchCounts[random.IntN(len(batchCounts))])
				labels := createLabels(protocol.TransferID(step+1), sizes...)
				if writer, err := writeBytes(store, labels); err != nil {
					testassert.RequireErrorIs(t, err, ErrFull)
				} else if operation > 0 {
					testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
					stored = append(stored, labels...)
				} else if random.IntN(2) == 0 {
					writer.Discard()
				}
			case 3, 4:
				count := max(random.IntN(len(stored)+1), (operation-3)*len(stored))
				testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(stored[:count]...)))
				stored = stored[count:]
			case 5:
				store.RetainUnlabelledSpace(random.IntN(2) == 0)
				store.ReleaseUnlabelledSpace()
			default:
				var batches []Batch
				stopStore(t, store, operation == 6, random.IntN(2) == 0)
				store, batches = openTestStore(t, directory, options)
				if usage := store.GetUsage(); usage.HasUnverifiedSlots && usage.HasUnlabelledBytes || len(collectLabels(batches)) != len(stored) {
					t.Fatalf("seed %d, step %d: the usage is %+v, expected %d copies and no unverified slot", seed, step, usage, len(stored))
				}
				store.RetainUnlabelledSpace(true)
			}
		}
		testassert.RequireNoError(t, store.Close())
	}
}

// stopStore closes store, or leaves its files as a kill does. losesChecksum adds a power failure.
func stopStore(t *testing.T, store *Store, isClean, losesChecksum bool) {
	if isClean {
		testassert.RequireNoError(t, store.Close())
	} else {
		store.checksum.closeFile()
		store.checksum.isClosed = true
		testassert.RequireNoError(t, store.closeFiles())
	}
	if losesChecksum {
		testassert.RequireNoError(t, removeFiles(store.allocator.directory, checksumFileName))
	}
}
