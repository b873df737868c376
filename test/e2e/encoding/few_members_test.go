package encoding

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"custody/client"
	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func (a archive) getNewestLayout(name string) protocol.StripeLayout {
	query := &protocol.GetStripes{Object: a.Client.GetObjectID(name)}
	return testassert.RequireValue(session.CallGroup[*protocol.ObjectStripes](a.t.Context(), a.Admin.GetSession(), 0, query)).Stripes[0]
}

// expectRanges reads ranges that begin and end in every piece, and across the chunks of the sealing.
func (a archive) expectRanges(documents testcluster.Documents) {
	a.t.Helper()
	for name, contents := range documents {
		size := int64(len(contents))
		for _, selected := range [][2]int64{{0, 1}, {1, 2}, {size / 3, size / 2}, {size - 1, 1}, {min(64<<10-1, size/2), 3}} {
			actual, err := testcluster.ReadDocument(a.t.Context(), a.Client, name, client.GetOptions{Offset: selected[0], Length: selected[1]})
			if err != nil || !bytes.Equal(actual, contents[selected[0]:][:selected[1]]) {
				a.t.Errorf("range %v of %s differs from the original; error %v", selected, name, err)
			}
		}
	}
}

// The longest documents need several ranges of the encoder. One of two members is deleted, so that the other decodes beside erased pieces.
func TestStripesOfFewMembersAreSmallAndSurviveTheirHolders(t *testing.T) {
	t.Parallel()
	options := getArchiveOptions()
	options.PeerCount = 20
	a, documents := startArchive(t, options), testcluster.Documents{}
	var deleted string
	for stripeIndex, sizes := range [][]int64{{4096}, {2<<20 + 1}, {1<<20 + 7, 1<<20 - 900}, {70_001, 70_000}, {200_002, 200_001, 150_000}} {
		members, names := testcluster.Documents{}, harness.ListNamesOfDistinctClasses(a.Client, fmt.Sprint("stripe", stripeIndex), len(sizes))
		for index, name := range names {
			documents[name] = harness.GenerateSeededBytes(byte(len(documents)), sizes[index])
			members[name] = documents[name]
		}
		harness.StoreProtectedDocuments(t, a.Cluster, members)
		if sizes[0] == 70_001 {
			deleted = names[0]
		}
		t.Logf("documents %v have a stripe with %d cut members", sizes, a.getNewestLayout(names[0]).CutSlots.CountSlots())
	}
	a.waitForProtection()
	if _, status := a.WaitForGroup(0); status.Parity.ByteCount > 3*status.ByteCount {
		t.Errorf("%d bytes of documents have %d of parity, expected at most 3 times as many", status.ByteCount, status.Parity.ByteCount)
	}
	testassert.RequireNoError(t, a.Client.Delete(t.Context(), deleted, client.DeleteOptions{}))
	delete(documents, deleted)
	for name := range documents {
		testassert.RequireNoError(t, a.Client.VerifyParity(t.Context(), a.Client.GetObjectID(name)))
	}
	for names := range slices.Chunk(documents.ListNames(), 2) {
		holders := harness.ListHolders(a.Cluster, names...)
		harness.KillEachPeer(holders)
		a.ExpectDocuments(documents)
		a.expectRanges(documents)
		harness.DestroyPeers(a.Cluster, holders...)
		a.waitForProtection()
		for range holders {
			a.JoinPeer()
		}
	}
	a.ExpectDocuments(documents)
}
