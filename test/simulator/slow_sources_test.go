package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

// A rebuild reads the parity objects first, so their holders are its sources until it finds them slow.
func TestRebuildLeavesASlowSourceButNeedsNoFastOne(t *testing.T) {
	t.Parallel()
	const documentSize, slowRate = 4 << 20, 64 << 10
	const slowDuration = documentSize / slowRate * time.Second
	for name, test := range map[string]struct {
		listSlowHosts func(*cluster) []*host
		timeout       time.Duration
	}{
		"one slow source": {func(c *cluster) []*host { return []*host{c.hostsByID[c.listRows()[0].Holder]} }, slowDuration / 2},
		"too few fast sources": {func(c *cluster) (slow []*host) {
			firstSlowSlot := c.listRows()[5].Label.Object.GetSlot()
			for _, shard := range c.getStripeTable().ListLayouts(c.objects[0])[0].Shards {
				if id := shard.Label.Object; !id.IsParity() || id.GetSlot() >= firstSlowSlot {
					slow = append(slow, c.hostsByID[shard.Holder])
				}
			}
			return slow
		}, 10 * slowDuration},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runEncodedScript(t, documentSize, func(c *cluster) {
				c.RunFor(time.Minute) // The last parity objects leave their encoder.
				for _, h := range test.listSlowHosts(c) {
					h.uplink.rate = slowRate
				}
				damaged := c.startRebuild()
				c.waitForStep(stepDerivationStarted)
				startedAt := c.GetNow()
				c.waitForRebuiltCopy(test.timeout, damaged)
				t.Logf("the rebuild took %s", c.GetNow()-startedAt)
				c.setUplinks(1)
			})
		})
	}
}

// The sources are fixed by then, so only the timeout of a request can end the wait.
func TestEncoderAbandonsASlowSourceAfterTheFirstRange(t *testing.T) {
	t.Parallel()
	runEncodedScript(t, 2<<20, func(c *cluster) {
		damaged := c.startRebuild()
		encoder, _ := c.waitForEncoderStep(stepRangesComputed)
		rows := slices.DeleteFunc(c.listRows(), func(row protocol.ShardLocation) bool { return row.Holder == encoder.record.ID })
		source := c.hostsByID[rows[0].Holder]
		source.pace = 100
		c.waitForRebuiltCopy(11*time.Minute, damaged)
		source.pace = 0
	})
}
