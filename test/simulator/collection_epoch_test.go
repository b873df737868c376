package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

// The collection gets its epoch after the stores, so the first batches have both epochs.
func TestEachObjectRotatesAndIsOverdueByItsOwnEpoch(t *testing.T) {
	t.Parallel()
	const slowEpochCount, roundCount = 10, 2
	size := repairShape
	size.peerCount, size.objectCount, size.epoch = 24, 32, time.Minute
	size.unusedGroupCount = 63
	runScript(t, size, func(c *cluster) {
		state := protocol.Collection{ID: 7, Name: protocol.SealedName{}.AppendSegment([]byte("video")), Revision: 1, Epoch: slowEpochCount * c.epoch}
		slow := c.objects[:len(c.objects)/2]
		for index, id := range slow {
			slow[index] = protocol.NewCollectionDocumentID(state.ID, id)
		}
		c.clients[0] = c.startClient(protocol.RoleAdministrator)
		c.passMessages()
		c.suppressAbsenceReports()
		c.loadFullStripes(smallObjectSize)
		c.issueOrder(protocol.Order{Kind: protocol.OrderCollections, Collections: []protocol.Collection{state}})
		c.RunFor(2 * c.epoch)
		listEpochs := func() (epochs []uint64) {
			for _, id := range c.objects {
				record, err := requestGroup[*protocol.Record](c, c.clients[0], &protocol.GetRecord{Object: id})
				c.assertNoError(err)
				epochs = append(epochs, record.Epoch)
			}
			return epochs
		}
		before := listEpochs()
		for range roundCount * slowEpochCount {
			c.assertNoHolderIsMarked(c.epoch)
			status, err := requestGroup[*protocol.GroupStatus](c, c.clients[0], &protocol.GetGroupStatus{})
			c.assertTrue(err == nil && status.OverdueCount == 0, "the status is %+v with error %v", status, err)
			page, err := requestGroup[*protocol.RecordPage](c, c.clients[0], &protocol.ListRecords{MaxHoldDuration: c.epoch + protocol.GracePeriod})
			c.assertTrue(err == nil && len(page.OverdueIndexes) == 0, "the page is %+v with error %v", page, err)
			for _, h := range c.listRunningHosts() {
				c.assertTrue(h.node.Holder.GetStatus().OverdueCount == 0, "peer %s counts overdue copies", h)
			}
		}
		for index, epoch := range listEpochs() {
			least, most := uint64(roundCount*slowEpochCount), uint64(2*roundCount*slowEpochCount)
			if index < len(slow) {
				least, most = roundCount, roundCount+2
			}
			c.assertTrue(epoch-before[index] >= least && epoch-before[index] <= most, "object %d has moved %d times, expected %d to %d", index, epoch-before[index], least, most)
		}

		// The silence of a holder, and no overdue copy, shows its absence.
		for _, id := range c.objects[len(slow):] {
			c.clients[0].deleteObject(id, false, func() {})
			c.RunFor(time.Second)
		}
		faultTarget := c.getHolder(slow[0])
		faultTarget.process.Pause()
		c.waitForCondition(5*c.epoch/2, "the holder is marked", func() bool { return c.isMarked(faultTarget) })
	})
}
