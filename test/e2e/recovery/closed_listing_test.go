package recovery

import (
	"testing"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestListingOfAClosedClientHasNoIntactDocumentAsStranded(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, PausesRotation: true})
	harness.StoreGeneratedDocuments(cluster, 1)
	// The holder's answer is still pending when the client closes.
	cluster.PausePeers(cluster.GetHolder("papers/0"))
	for range 8 {
		reader := testassert.RequireValue(client.Open(t.Context(), cluster.GetAdminProfilePath(), client.Options{}))
		isClosing := make(chan struct{})
		time.AfterFunc(100*time.Millisecond, func() {
			close(isClosing)
			_ = reader.Close()
		})
		startedAt := time.Now()
		for record, err := range reader.List(t.Context(), client.ListOptions{Stranded: true}) {
			if err == nil && time.Since(startedAt) < 500*time.Millisecond {
				t.Errorf("%s is listed as stranded before its holder has timed out", record.Name)
			}
		}
		<-isClosing
	}
}
