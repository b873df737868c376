package simulator

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"custody/internal/core/multiraft"
	"custody/internal/protocol"
)

func (c *cluster) getMemberKey(id protocol.ObjectID) protocol.MemberKey {
	shards := c.getStripeTable().ListLayouts(id)[0].Shards
	return shards[slices.IndexFunc(shards, func(shard protocol.ShardLocation) bool { return shard.Label.Object == id })].Key
}

func (c *cluster) listHostsWithKey(key protocol.MemberKey) []*host {
	return c.listHosts(func(h *host) bool {
		return slices.ContainsFunc(h.disk.records, func(record []byte) bool { return bytes.Contains(record, key[:]) })
	})
}

func TestKeyOfADeletedDocumentLeavesEveryWitnessLog(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount, size.epoch = 12, 8, 10*time.Minute
	runScript(t, size, func(c *cluster) {
		c.freezeFullStripes()
		c.RunFor(2 * multiraft.RestartErasureDelay)
		key := c.getMemberKey(c.objects[0])
		c.assertTrue(len(c.listHostsWithKey(key)) == c.witnessCount, "the logs of %v have the key, expected those of all witnesses", c.listHostsWithKey(key))
		_, followers := c.getRoles()
		absent, restarted := followers[0], followers[1]
		absent.crashPeer(false)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.RunFor(5 * time.Second)
		absent.startPeer()
		restarted.restartPeer()
		c.RunFor(multiraft.RestartErasureDelay + 10*time.Second)
		c.assertTrue(!slices.Contains(c.listHostsWithKey(key), restarted), "the log of witness %s has the key after its restart", restarted)
		c.RunFor(multiraft.ErasureDelay)
		c.assertTrue(len(c.listHostsWithKey(key)) == 0, "the logs of %v still have the key", c.listHostsWithKey(key))
	})
}

func (c *cluster) getRebuiltCount(h *host) int64 {
	status, err := requestGroup[*protocol.GroupStatus](c, c.clients[0], &protocol.GetGroupStatus{IncludeHolders: true})
	c.assertNoError(err)
	for _, load := range status.Holders {
		if load.Holder == h.record.ID {
			return load.RebuiltCount
		}
	}
	return 0
}

func TestRebuiltDocumentsCountForTheirFormerHolderUntilItHasWipedThem(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.orderRebuildDelay(time.Minute)
		c.spreadFullStripes()
		former := c.getHolder(c.objects[0])
		heldCount := c.countDocumentsOn(former)
		former.crashPeer(false)
		c.waitForCondition(10*time.Minute, "its documents are rebuilt", func() bool { return c.countDocumentsOn(former) == 0 })
		c.RunFor(time.Hour)
		c.assertTrue(c.getRebuiltCount(former) == heldCount, "%d rebuilt documents count for the absent peer, expected %d", c.getRebuiltCount(former), heldCount)

		// The peer answers the leader, but cannot ask the group whether it may wipe.
		isFiltering := true
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			_, isGroupRequest := message.(*protocol.GroupRequest)
			return isFiltering && isGroupRequest && from == former
		})
		former.startPeer()
		c.RunFor(2 * time.Minute)
		c.assertTrue(c.getRebuiltCount(former) == heldCount, "%d rebuilt documents count for the peer before its wipe, expected %d", c.getRebuiltCount(former), heldCount)
		isFiltering = false
		c.waitForCondition(time.Minute, "the wipe is confirmed", func() bool { return len(c.getStripeTable().ListFormerHolders()) == 0 })
		c.assertTrue(len(former.disk.copies) == 0, "peer %s has confirmed the wipe, but has %d copies", former, len(former.disk.copies))
	})
}

func TestHolderOfADamagedCopyConfirmsItsWipeBesideItsOtherDocuments(t *testing.T) {
	t.Parallel()
	size := repairShape
	size.peerCount, size.objectCount = 12, 64
	runScript(t, size, func(c *cluster) {
		c.freezeFullStripes()
		former := c.getHolder(c.objects[0])
		former.disk.corruptCopy(c.oracle.objects[c.objects[0]].getCopyKey())
		c.readFirstObject()
		c.waitForCondition(time.Minute, "the document is rebuilt", func() bool { return c.getCommittedParityStatus().RebuiltCount == 1 })
		c.assertTrue(c.countDocumentsOn(former) > 0, "peer %s has no other document", former)
		c.waitForCondition(time.Minute, "the wipe is confirmed", func() bool { return len(c.getStripeTable().ListFormerHolders()) == 0 })
	})
}

func TestGroupRefusesToLocateParityForAClient(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.freezeFullStripes()
		stripe := c.listStripes()[0]
		row := c.getStripeTable().GetRow(stripe, slices.Collect(stripe.Rows.IterateSlots())[0]).Label.Object
		for _, query := range []protocol.Message{&protocol.GetRecord{Object: row}, &protocol.GetStripes{Object: row}, &protocol.Delete{Object: row}} {
			_, err := requestGroup[protocol.Message](c, c.clients[0], query)
			c.assertTrue(protocol.GetCode(err) == protocol.CodeInvalid, "%T of a parity object has error %v, expected invalid", query, err)
		}
		location, err := requestGroup[*protocol.Location](c, c.clients[0], &protocol.Locate{Object: row})
		c.assertTrue(err == nil && location.Holder == 0, "the location of a parity object is %+v with error %v, expected no holder", location, err)
	})
}
