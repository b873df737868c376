package blobstore

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const testRunCount = 3

// createStripes returns a writer for one stripe of each size. Each stripe has one object in every run.
func createStripes(t *testing.T, store *Store, sizes ...int64) (*BatchWriter, []protocol.Label) {
	t.Helper()
	var objectSizes []int64
	var runIndexes []int
	for _, size := range sizes {
		for runIndex := range testRunCount {
			objectSizes, runIndexes = append(objectSizes, size), append(runIndexes, runIndex)
		}
	}
	labels := createLabels(1, objectSizes...)
	writer := testassert.RequireValue(store.CreateInterleavedBatch(testGroup, 1, labels, runIndexes))
	t.Cleanup(writer.Discard)
	return writer, labels
}

// writeStripe writes the first length bytes of each object of a stripe in turns, and finishes the objects if that is all.
func writeStripe(writer *BatchWriter, stripeIndex int, length int64) (err error) {
	const blockSize = 10_000
	first := stripeIndex * testRunCount
	outputs, contents := make([]io.Writer, testRunCount), make([][]byte, testRunCount)
	for index := 0; index < testRunCount && err == nil; index++ {
		outputs[index], err = writer.BeginObject(first + index)
		contents[index] = generateContents(writer.labels[first+index])
	}
	for offset := int64(0); offset < length; offset += blockSize {
		for index := 0; index < testRunCount && err == nil; index++ {
			_, err = outputs[index].Write(contents[index][offset:min(offset+blockSize, length)])
		}
	}
	for index := first; index < first+testRunCount && err == nil && length == writer.labels[first].Size; index++ {
		err = writer.FinishObject(index, writer.labels[index].Digest)
	}
	return err
}

func TestInterleavedObjectsSurviveRepeatedAndDroppedStripes(t *testing.T) {
	directory := t.TempDir()
	store, _ := openTestStore(t, directory, Options{})
	sizes := []int64{1, 4096, chunkSize, 3*bufferSize + 1, 77, maxUnsyncedBytes/2 + 5, 2 * bufferSize, chunkSize + 1}
	const droppedIndex = 6
	writer, labels := createStripes(t, store, sizes...)
	for _, index := range []int{1, 0, 3, 2, droppedIndex, 5, 4, 7} {
		testassert.RequireNoError(t, writeStripe(writer, index, sizes[index]-1))
		if index != droppedIndex {
			testassert.RequireNoError(t, writeStripe(writer, index, sizes[index]))
		}
	}
	testassert.RequireNoError(t, writeStripe(writer, droppedIndex, 100))
	expected := slices.Delete(slices.Clone(labels), droppedIndex*testRunCount, (droppedIndex+1)*testRunCount)
	requireEqual(t, "verified count", len(testassert.RequireValue(writer.SyncBytes())), len(expected))
	testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
	requireReadable(t, store, expected...)
	if bytes.Contains(readFile(t, directory, objectFileName), generateContents(labels[droppedIndex*testRunCount])[:32]) {
		t.Error("the object file has unencrypted bytes of an unfinished object")
	}
	testassert.RequireNoError(t, store.Close())

	reopened, batches := openTestStore(t, directory, Options{})
	requireEqual(t, "label count", len(collectLabels(batches)), len(expected))
	requireReadable(t, reopened, expected...)
}

func TestWipeOfAnInterleavedBatchFreesItsGaps(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	writer, labels := createStripes(t, store, 5000)
	testassert.RequireNoError(t, writeStripe(writer, 0, 5000))
	testassert.RequireValue(writer.SyncBytes())
	testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
	testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels...)))
	requireEqual(t, "busy bytes", store.allocator.objects.busyBytes, int64(0))
}

func TestDamageInAnyRunFailsAnInterleavedBatch(t *testing.T) {
	for damagedIndex := range testRunCount {
		store, file := openUnreliableStore(t, t.TempDir(), objectFileName)
		writer, _ := createStripes(t, store, 5000)
		file.alterWrite = func(data []byte, offset int64) error {
			if offset == int64(damagedIndex)*8192 {
				data[0] ^= 1
			}
			return nil
		}
		testassert.RequireNoError(t, writeStripe(writer, 0, 5000))
		_, err := writer.SyncBytes()
		testassert.RequireErrorIs(t, err, ErrReadBackFailed)
	}
}

func TestInterleavedObjectCannotLeaveItsSpace(t *testing.T) {
	store, _ := openTestStore(t, t.TempDir(), Options{})
	writer, labels := createStripes(t, store, 100)
	output := testassert.RequireValue(writer.BeginObject(0))
	_, err := output.Write(make([]byte, 101))
	testassert.RequireErrorText(t, err, "exceeds the object's size")
	testassert.RequireErrorText(t, writer.FinishObject(0, labels[0].Digest), "lacks some")
	testassert.RequireNoError(t, writeStripe(writer, 0, 100))
	testassert.RequireErrorText(t, writer.FinishObject(0, labels[0].Digest), "is not open")
	_, err = writer.BeginObject(0)
	testassert.RequireErrorText(t, err, "has 0 bytes left")
}
