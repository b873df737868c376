package network

import (
	"context"
	"testing"
	"time"

	"custody/internal/bench/homenet"
	"custody/test/testcluster"
)

func TestReadsSucceedBesideALeaderOnABadLink(t *testing.T) {
	t.Parallel()
	for name, degrade := range map[string]func(*homenet.Link){
		"loss": func(link *homenet.Link) { link.LossShare = 0.3 },
		"rate": func(link *homenet.Link) { link.UplinkRate = 3 * homenet.Megabit / 10 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RunInHomes(t, testcluster.Options{PeerCount: 7, GroupCount: 1, WitnessCount: 5}, homenet.Population{Profile: homenet.ProfileHome}, func(c *testcluster.Cluster) {
				documents := testcluster.GenerateDocuments("link", 32, 1000)
				c.PutDocuments(documents)
				c.PauseRotation()
				names, degraded := documents.ListNames(), c.GetLeader(0)
				stop := c.RepeatInBackground(2*len(names), time.Millisecond, func(ctx context.Context, worker int) {
					_, _ = c.Client.Stat(ctx, names[worker%len(names)]) // These requests only load the link.
				})
				degraded.Host.Home.UpdateLink(degrade)
				c.ExpectDocuments(documents)
				stop()
			})
		})
	}
}
