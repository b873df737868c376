package simulator

import (
	"fmt"
	"slices"
	"time"

	"custody/internal/core/ledger/stripes"
	"custody/internal/protocol"
)

// repairShape has about one holder for each class, and several stripes.
var repairShape = shape{Parity: true, peerCount: 24, groupCount: 1, witnessCount: 5, objectCount: 32, clientCount: 1, epoch: 10 * time.Second}

func (c *cluster) getStripeTable() *stripes.Table { return c.oracle.groups[0].ledger.GetStripes() }

func (c *cluster) listStripes() []*stripes.Stripe {
	return slices.Collect(c.getStripeTable().IterateStripes(0))
}

func (c *cluster) listShardHolders(stripe *stripes.Stripe) (holders []*host) {
	for shard := range c.getStripeTable().IterateShards(stripe) {
		holders = append(holders, c.getHolder(shard.Label.Object))
	}
	return holders
}

// queryParityStatus asks the leader of group 0, as 'custody status' does.
func (c *cluster) queryParityStatus() protocol.ParityStatus {
	status, err := requestGroup[*protocol.GroupStatus](c, c.clients[0], &protocol.GetGroupStatus{})
	c.assertNoError(err)
	return status.Parity
}

// getCommittedParityStatus is queryParityStatus without the leader's own fields, and without a request.
func (c *cluster) getCommittedParityStatus() protocol.ParityStatus {
	status := c.oracle.groups[0].ledger.GetStatus(&protocol.GetGroupStatus{}, 0, 0)
	c.getStripeTable().CompleteStatus(status, false, nil)
	return status.Parity
}

func (c *cluster) isMarked(h *host) bool {
	_, isMarked := c.getStripeTable().FindMissingHolder(h.record.ID)
	return isMarked
}

func (c *cluster) orderParity(isOn bool) {
	c.issueOrder(protocol.Order{Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, AddedSettings: protocol.SettingParity, IsParityOff: !isOn})
}

func (c *cluster) orderRebuildDelay(delay time.Duration) {
	c.issueOrder(protocol.Order{Kind: protocol.OrderSettings, KeptSettings: protocol.BaseSettings, AddedSettings: protocol.SettingRebuildDelay, RebuildDelay: delay})
}

// checkFullProtection returns an error unless each document is on a running holder and in exactly one stripe,
// which has exactly one shard in each used slot. It reads the disks, and trusts no health that the ledger computes.
func (c *cluster) checkFullProtection() error {
	memberships := map[protocol.ObjectID]int{}
	for _, stripe := range c.listStripes() {
		var slots protocol.SlotSet
		for shard := range c.getStripeTable().IterateShards(stripe) {
			id, holder := shard.Label.Object, c.getHolder(shard.Label.Object)
			if !holder.isRunning() || holder.disk.checkCopy(shard.Label.GetRef()) != protocol.CodeOK || shard.Label.IsOnEncoder() || slots.HasSlot(id.GetSlot()) {
				return fmt.Errorf("shard %+v of stripe %s on peer %s is unavailable, undispersed or surplus", shard.Label.GetRef(), stripe.ID, holder)
			}
			slots.AddSlot(id.GetSlot())
			memberships[id]++
		}
		if slots != stripe.UsedSlots || stripe.Members == 0 {
			return fmt.Errorf("stripe %s has members in slots %016b and shards in %016b, expected a member and %016b", stripe.ID, stripe.Members, slots, stripe.UsedSlots)
		}
	}
	for _, object := range c.oracle.groups[0].objects {
		if id := object.record.Label.Object; memberships[id] != 1 {
			return fmt.Errorf("object %s is in %d stripes, expected 1", id, memberships[id])
		}
	}
	return nil
}

func (c *cluster) waitForFullProtection(epochCount int) {
	c.waitUntil(time.Duration(epochCount)*c.epoch, c.checkFullProtection)
}

// loadFullStripes stores every object, in batches that do not exceed the timeout of a store.
func (c *cluster) loadFullStripes(size int64) {
	c.storeInBatches(size)
	c.waitForFullProtection(3)
}

func (c *cluster) storeInBatches(size int64) {
	for objects := range slices.Chunk(c.objects, int(protocol.MaxBatchSize/2/size)) {
		var operations []*operation
		c.runOperations(1, func(cl *client, _ int, done func()) { operations = cl.storeObjects(objects, size, false, done) })
		for _, op := range operations {
			c.assertResult(op, resultOK)
		}
	}
}

// freezeFullStripes is loadFullStripes, after which no object moves.
func (c *cluster) freezeFullStripes() {
	c.setRotationPaused(true)
	c.loadFullStripes(smallObjectSize)
	c.RunFor(5 * time.Second)
	c.waitForTrustedReplicas()
}

func (c *cluster) assertAllDocumentsAreRead() {
	reads := make([]*operation, len(c.objects))
	c.runOperations(len(reads), func(cl *client, index int, done func()) { reads[index] = cl.readObject(c.objects[index], done) })
	for _, read := range reads {
		if object := c.oracle.objects[read.object]; object != nil && object.exists {
			c.assertResult(read, resultOK)
		}
	}
}

// drawHolders returns count running hosts that are no witnesses of group 0.
func (c *cluster) drawHolders(count int) []*host {
	holders := c.listHosts(func(h *host) bool { return h.isRunning() && !c.isWitness(h, 0) })
	c.Random.Shuffle(len(holders), func(left, right int) { holders[left], holders[right] = holders[right], holders[left] })
	return holders[:count]
}

// countDerivations counts the derivations that start from now on.
func (c *cluster) countDerivations() *int {
	count := new(int)
	c.observeStep = func(actual step, _ *host) {
		if actual == stepDerivationStarted {
			*count++
		}
	}
	return count
}

// budgetMeter checks that the repair of group 0 reads at most a fifth of its documents' bytes in each epoch.
// It sees a derivation only at its commit, so it compares the sum of several epochs.
type budgetMeter struct {
	*cluster
	documentSize int64
	byteCounts   []uint64 // At the end of each epoch.
}

func (c *cluster) startBudgetMeter() *budgetMeter {
	return &budgetMeter{c, budgetObjectSize * int64(len(c.objects)), []uint64{c.getCommittedParityStatus().DerivedByteCount}}
}

// runEpoch calls check every second.
func (m *budgetMeter) runEpoch(check func()) {
	const windowLength = 2
	for range m.epoch / time.Second {
		m.RunFor(time.Second)
		check()
	}
	m.byteCounts = append(m.byteCounts, m.getCommittedParityStatus().DerivedByteCount)
	window := m.byteCounts[max(len(m.byteCounts)-1-windowLength, 0):]
	readSize := int64(window[len(window)-1] - window[0])
	m.assertTrue(readSize <= windowLength*m.documentSize/5, "repair has read %d bytes in %d epochs, expected at most a fifth of %d in each", readSize, windowLength, m.documentSize)
}

// getReadShare returns the bytes that repair has read since the start, over those of the documents.
func (m *budgetMeter) getReadShare() float64 {
	return float64(m.byteCounts[len(m.byteCounts)-1]-m.byteCounts[0]) / float64(m.documentSize)
}

// assertNoDocumentIsLate checks P5 for the documents whose holders isPresent accepts, and have been present since start.
func (c *cluster) assertNoDocumentIsLate(start time.Duration, isPresent func(*host) bool) {
	for _, object := range c.oracle.groups[0].objects {
		holder, holdDuration := c.hostsByID[object.record.GetHolder()], c.GetNow()-max(object.heldSince, start)
		if !object.record.Label.Object.IsParity() && isPresent(holder) && holdDuration > c.epoch+protocol.GracePeriod {
			c.failRun("P5: peer %s has held document %s for %s", holder, object.record.Label.Object, holdDuration)
		}
	}
}
