package clients

import (
	"errors"
	"strconv"
	"strings"
	"sync"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestMoreConcurrentDeletesThanRetainedOutcomesAreResolved(t *testing.T) {
	t.Parallel()
	const documentCount = 6000
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, Weight: 16})
	archive := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: testcluster.Timeout})
	writer, results := archive.NewBulkWriter(t.Context()), make([]error, documentCount)
	for index := range results {
		writer.Put("b/"+strconv.Itoa(index), strings.NewReader(""), client.PutOptions{}, func(_ client.Info, err error) { results[index] = err })
	}
	writer.Flush()
	testassert.RequireNoError(t, errors.Join(results...))
	var deletes sync.WaitGroup
	for index := range results {
		deletes.Go(func() { results[index] = archive.Delete(t.Context(), "b/"+strconv.Itoa(index), client.DeleteOptions{}) })
	}
	deletes.Wait()
	for index, err := range results {
		if err == nil {
			continue
		}
		// An applied delete whose reply was lost may stay unknown.
		if _, statErr := archive.StatRecord(t.Context(), "b/"+strconv.Itoa(index)); !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(statErr, client.ErrNotFound) {
			t.Fatalf("delete %d failed with %v and its record has the error %v, expected no record", index, err, statErr)
		}
	}
}

func TestKeyedDeleteDoesNotApplyAgainAfterItsFirstFailureIsDiscarded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true, Weight: 16})
	deleteDocument := func(name, key string) error {
		return cluster.Client.Delete(t.Context(), name, client.DeleteOptions{Token: client.NewKeyedToken(key)})
	}
	testassert.RequireErrorIs(t, deleteDocument("papers/0", "key"), client.ErrNotFound)
	for _, writeCount := range []int{3950, 200} {
		var writes sync.WaitGroup
		for index := range writeCount {
			writes.Go(func() { _ = deleteDocument("papers/absent", strconv.Itoa(writeCount+index)) })
		}
		writes.Wait()
		harness.StoreGeneratedDocuments(cluster, 1)
		testassert.RequireNoError(t, deleteDocument("papers/0", "key"))
	}
	testassert.RequireValue(cluster.Client.StatRecord(t.Context(), "papers/0"))
}
