package blobstore

import (
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestHistorySurvivesPartialWipesAndReopening(t *testing.T) {
	directory, labels := t.TempDir(), createLabels(1, 10, 20, 30)
	store, _ := openTestStore(t, directory, Options{})
	writer, err := writeBytes(store, labels)
	testassert.RequireNoError(t, err)
	writer.SetHistory(protocol.MaxTimelineID)
	testassert.RequireNoError(t, writer.WriteKeys(testStoredAt))
	for len(labels) > 1 {
		testassert.RequireNoError(t, store.Wipe(testGroup, getRefs(labels[0])))
		testassert.RequireNoError(t, store.Close())
		var batches []Batch
		store, batches = openTestStore(t, directory, Options{})
		labels = labels[1:]
		requireEqual(t, "batches", batches, []Batch{{testGroup, 1, testStoredAt, labels, protocol.MaxTimelineID}})
	}
}

func TestTimeOfAnEarlierReleaseDecodesWithoutAHistory(t *testing.T) {
	for _, expected := range []protocol.Timestamp{0, -1, -testStoredAt, testStoredAt, 1000 * testStoredAt} {
		if actual, history := decodeStoredAt(uint64(expected)); actual != expected || history != 0 {
			t.Errorf("the time %d decodes as %d with history %d", expected, actual, history)
		}
	}
}

func TestEncodingOfTheHistoryIsStable(t *testing.T) {
	const fixture uint64 = 0xaaf3_7923_4567_89ab
	storedAt, history := decodeStoredAt(fixture)
	if storedAt != 0x123_4567_89ab || history != 0xabcde || encodeStoredAt(storedAt, history) != fixture {
		t.Errorf("%#x decodes as the time %#x with history %#x", fixture, int64(storedAt), history)
	}
}
