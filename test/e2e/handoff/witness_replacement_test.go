package handoff

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"custody/internal/bench/homenet"
	"custody/internal/bench/testbed"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// With REPLACED_RECORD_COUNT=39000, the logged durations are the figures in journal/figures-before-parity.md.
func TestWitnessIsReplacedOnSlowUplinks(t *testing.T) {
	t.Parallel()
	recordCount, err := strconv.Atoi(cmp.Or(os.Getenv("REPLACED_RECORD_COUNT"), "4000"))
	testassert.RequireNoError(t, err)
	homes := homenet.Population{Profile: homenet.ProfileHome, AdjustHome: func(_ int, spec *homenet.Spec) { spec.UplinkRate = 2 * homenet.Megabit }}
	for name, removeWitness := range map[string]func(*testcluster.Cluster, *testcluster.Peer){
		"danger": func(c *testcluster.Cluster, peer *testcluster.Peer) {
			c.RunCommand("alert", "--peers", harness.WriteInputFile(t, "peers.txt", peer.ID.String()), "--wait").ExpectExitCode(0)
		},
		"vanished": func(c *testcluster.Cluster, peer *testcluster.Peer) { c.CutOff(peer) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.RunInHomes(t, testcluster.Options{PeerCount: 9, GroupCount: 1, WitnessCount: 5, PausesRotation: true}, homes, func(c *testcluster.Cluster) {
				c.Homes.SetShaping(false)
				c.PutDocuments(testcluster.GenerateDocuments("archive", recordCount, 16))
				c.Homes.SetShaping(true)
				leader, witnesses := c.GetLeader(0), c.GetWitnesses(0)
				removed := witnesses[slices.IndexFunc(witnesses, func(peer *testcluster.Peer) bool { return peer != leader })]
				_, before := c.WaitForGroup(0)

				start := time.Now()
				var latencies []time.Duration
				stop := c.RepeatInBackground(1, 100*time.Millisecond, func(ctx context.Context, _ int) {
					sentAt := time.Now()
					if _, err := c.Client.Stat(ctx, "archive/0"); err != nil && ctx.Err() == nil {
						t.Errorf("a lookup failed during the replacement: %v", err)
					}
					latencies = append(latencies, time.Since(sentAt))
				})
				removeWitness(c, removed)
				t.Logf("the witness was empty or cut off after %s", time.Since(start))
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				testassert.RequireNoError(t, testbed.WaitUntil(ctx, func() error {
					if _, status := c.WaitForGroup(0); slices.Contains(c.GetWitnesses(0), removed) || status.ReachableVoterCount != len(witnesses) {
						return fmt.Errorf("the group has %d reachable voters, expected %d other than %s", status.ReachableVoterCount, len(witnesses), removed.ID)
					}
					return nil
				}))
				stop()
				_, after := c.WaitForGroup(0)
				slices.Sort(latencies)
				t.Logf("replaced after %s with %d elections; lookups took %s at the median and at most %s",
					time.Since(start), after.Term-before.Term, latencies[len(latencies)/2], slices.Max(latencies))
			})
		})
	}
}
