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

// With fewer than half of the requests answered, the encoder has no pace by which it could call the others slow.
func TestEncoderReplacesSilentSourcesThatAreTheMajority(t *testing.T) {
	t.Parallel()
	runEncodedScript(t, smallObjectSize, func(c *cluster) {
		damaged := c.startRebuild()
		encoder, _ := c.waitForEncoderStep(stepDerivationStarted)
		var silent []*host
		for _, row := range c.listRows()[:6] {
			silent = append(silent, c.hostsByID[row.Holder])
		}
		c.cutLinksOf(encoder, slices.DeleteFunc(silent, func(h *host) bool { return h == encoder })...)
		c.waitForRebuiltCopy(connectionTimeout, damaged)
	})
}

// A delete or overwrite waits for the derivation that has its stripe, whichever other stripes that has.
func TestStripeWithoutEnoughSourcesDelaysNoOtherOfItsDerivation(t *testing.T) {
	t.Parallel()
	runOneSeed(t, shape{Parity: true, peerCount: 60, witnessCount: 5, groupCount: 1, objectCount: 256, clientCount: 1, epoch: 10 * time.Second}, func(c *cluster) {
		c.loadFullStripes(smallObjectSize)
		c.RunFor(7 * c.epoch) // Each stripe gets other holders.
		c.setRotationPaused(true)
		c.RunFor(c.epoch)
		for _, holder := range c.drawHolders(12) {
			holder.crashPeer(true)
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{holder.record.ID}})
		}
		var encoder *host
		var transfer protocol.TransferID
		var ids []protocol.StripeID
		for len(ids) < 4 {
			encoder, transfer = c.waitForEncoderStep(stepDerivationStarted)
			ids = slices.Compact(slices.Clone(c.oracle.groups[0].ledger.GetTransfers().FindTransfer(transfer).Stripes))
		}
		silent := slices.DeleteFunc(c.listShardHolders(c.getStripeTable().FindStripe(ids[0])), func(h *host) bool { return h == encoder || !h.isRunning() })
		c.cutLinksOf(encoder, silent[7:]...)
		c.cutLinksOf(encoder, silent[0])
		derivedSize := c.getCommittedParityStatus().DerivedByteCount
		c.waitForCondition(10*time.Second, "the derivation has ended", func() bool { return !c.oracle.groups[0].ledger.IsPending(transfer) })
		c.assertTrue(c.getCommittedParityStatus().DerivedByteCount > derivedSize, "the derivation has committed nothing")
	})
}
