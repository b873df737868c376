package harness

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"custody/client"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// StoreGeneratedDocuments stores count documents of 1,000 bytes, named "papers/0" and so on.
func StoreGeneratedDocuments(cluster *testcluster.Cluster, count int) testcluster.Documents {
	documents := testcluster.GenerateDocuments("papers", count, 1000)
	cluster.PutDocuments(documents)
	return documents
}

// ListNamesOnPeer returns the sorted names of the documents whose recognized holder is peer.
func ListNamesOnPeer(cluster *testcluster.Cluster, documents testcluster.Documents, peer *testcluster.Peer) []string {
	return slices.DeleteFunc(documents.ListNames(), func(name string) bool { return cluster.StatDocument(name).Holder != peer.ID })
}

// ExpectListedNames expects that a listing with options returns exactly expected, in any order.
func ExpectListedNames(t *testing.T, archive *client.Client, options client.ListOptions, expected ...string) {
	t.Helper()
	var names []string
	for record, err := range archive.List(t.Context(), options) {
		testassert.RequireNoError(t, err)
		names = append(names, record.Name)
	}
	ExpectSameNames(t, names, expected)
}

// ExpectSameNames expects that actual and expected are equal, in any order.
func ExpectSameNames(t *testing.T, actual, expected []string) {
	t.Helper()
	if actual, expected := slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected)); !slices.Equal(actual, expected) {
		t.Errorf("%d names are %.100q, expected %d: %.100q", len(actual), actual[:min(len(actual), 20)], len(expected), expected[:min(len(expected), 20)])
	}
}

// NewSeededReader returns size bytes that depend only on seed.
func NewSeededReader(seed byte, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{seed}), size)
}

// GenerateSeededBytes returns the contents of NewSeededReader.
func GenerateSeededBytes(seed byte, size int64) []byte {
	data, _ := io.ReadAll(NewSeededReader(seed, size))
	return data
}

// PutText stores text as the document name.
func PutText(ctx context.Context, archive *client.Client, name, text string, options client.PutOptions) (client.Info, error) {
	return archive.Put(ctx, name, strings.NewReader(text), options)
}
