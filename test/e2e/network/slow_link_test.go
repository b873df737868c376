package network

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/base/health"
	"custody/internal/bench/homenet"
	"custody/internal/frontend/filetree"
	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testcluster"
)

func TestCommandsReportNoFailureBehindASlowLink(t *testing.T) {
	t.Parallel()
	const documentCount, linkRate = 300, 256_000 / 8
	options := testcluster.Options{PeerCount: 24, GroupCount: 1024, Epoch: time.Hour, Weight: 48}
	testcluster.RunInHomes(t, options, homenet.Population{}, func(c *testcluster.Cluster) {
		c.PutDocuments(testcluster.GenerateDocuments("papers", documentCount, 100))
		c.Client.Close() // Its connections would share the link.
		c.Homes.GetClientHome().UpdateLink(func(link *homenet.Link) {
			link.UplinkRate, link.DownlinkRate, link.RoundTrip = linkRate, linkRate, 80*time.Millisecond
		})

		listing := c.RunCommand("ls", "--json", "--profile", c.GetClientProfilePath()).ExpectExitCode(0)
		if rowCount := strings.Count(listing.Stdout, "\n"); rowCount != documentCount || strings.Contains(listing.Stdout, "unreachable") {
			t.Errorf("ls printed %d rows, expected %d without damage:\n%s", rowCount, documentCount, listing.Stdout)
		}
		if status := harness.RunReportCommand[admin.Status](t, c, 0, "status", "--all-peers"); status.Verdict.Level != health.LevelOK || status.UnreachablePeerCount > 0 {
			t.Errorf("status is %+v, expected a healthy archive", status)
		}
		var ids []string
		for _, peer := range c.GetPeers() {
			ids = append(ids, peer.ID.String())
		}
		c.Homes.GetClientHome().UpdateLink(func(link *homenet.Link) { link.UplinkRate, link.DownlinkRate = linkRate/2, linkRate/2 })
		c.RunCommand("alert", "--peers", harness.WriteInputFile(t, "peers.txt", strings.Join(ids, "\n"))).ExpectExitCode(0)
	})
}

func TestListingBehindADeadLinkReportsNoGroupFailure(t *testing.T) {
	t.Parallel()
	testcluster.RunInHomes(t, testcluster.Options{GroupCount: 64}, homenet.Population{}, func(c *testcluster.Cluster) {
		archive := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: 3 * time.Second})
		c.Homes.GetClientHome().UpdateLink(func(link *homenet.Link) { link.LossShare = 1 })
		var failure error
		for _, err := range archive.List(t.Context(), client.ListOptions{ContinueOnError: true}) {
			failure = err
		}
		if client.GetCode(failure) != client.CodeUnreachable || !strings.Contains(failure.Error(), "not reached") {
			t.Errorf("the listing ends with %v, expected code %s and groups that were not reached", failure, client.CodeUnreachable)
		}
	})
}

func TestVerifyStopsAtADeadLinkAndReportsNoDocument(t *testing.T) {
	t.Parallel()
	const timeout = 4 * time.Second
	testcluster.RunInHomes(t, testcluster.Options{GroupCount: 256, Epoch: time.Hour}, homenet.Population{}, func(c *testcluster.Cluster) {
		c.PutDocuments(testcluster.GenerateDocuments("papers", 1500, 100))
		archive := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: timeout})
		c.Homes.GetClientHome().UpdateLink(func(link *homenet.Link) { link.DownlinkRate = 1_000_000 / 8 })
		tracker := filetree.NewTracker(func(name string, err error) { t.Errorf("%s is reported with %v, expected no finding", name, err) })
		results := make(chan error, 1)
		go func() { results <- filetree.Verify(t.Context(), archive, filetree.VerifyOptions{}, tracker) }()
		c.WaitUntil("the listing is under way", func(context.Context) error {
			if tracker.GetSummary().FoundCount < 200 {
				return errors.New("it has too few documents")
			}
			return nil
		})
		c.Homes.GetClientHome().UpdateLink(func(link *homenet.Link) { link.LossShare = 1 })
		failedAt := time.Now()
		if err := <-results; client.GetCode(err) != client.CodeUnreachable || time.Since(failedAt) > 3*timeout {
			t.Errorf("Verify returned %v after %s, expected code %s within %s", err, time.Since(failedAt), client.CodeUnreachable, 3*timeout)
		}
	})
}
