package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// seizureOptions are those of 'custody recover' with all its flags.
var seizureOptions = recovery.Options{AcceptsLoss: true, AcceptsStale: true, AcceptsDecoded: true, AwaitsDecisiveWitnesses: true}

// raidShape has enough peers for a recovery while most holders of a stripe are asleep.
var raidShape = shape{Parity: true, peerCount: 40, groupCount: 1, witnessCount: 5, objectCount: 16, clientCount: 1, epoch: 10 * time.Second}

// makeFirstStripeUndecodable destroys the holder of the first document, and stops so many other holders that this document cannot be decoded.
func (c *cluster) makeFirstStripeUndecodable() (asleep []*host) {
	seized, layout := c.getHolder(c.objects[0]), c.getStripeTable().ListLayouts(c.objects[0])[0]
	seized.destroyHost()
	for _, shard := range layout.Shards {
		if h := c.hostsByID[shard.Holder]; h.isRunning() && c.isDecodable(c.objects[0]) {
			h.crashPeer(false)
			asleep = append(asleep, h)
		}
	}
	return asleep
}

func TestConsentCoversTheDocumentsWhoseShardsReturnLater(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		c.spreadFullStripes()
		asleep := c.makeFirstStripeUndecodable()
		c.destroyWitnesses(c.listWitnesses()[0])
		result := c.runRecovery(seizureOptions)
		c.assertTrue(result.IsOpen && result.UnrecoveredCount > 0, "the result is %+v, expected an open group with an unrecovered document", result)
		c.RunFor(5 * time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
		for _, h := range asleep {
			h.startPeer()
		}
		c.setRotationPaused(false)
		c.waitForFullProtection(30)
		c.assertAllDocumentsAreRead()
		c.checkConvergence()
	})
}

func TestConsentRebuildsNoDocumentOfASleepingHolder(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.spreadFullStripes()
		asleep := c.getHolder(c.objects[0])
		asleep.crashPeer(false)
		c.destroyWitnesses(c.listWitnesses()[0])
		c.runRecovery(seizureOptions)
		c.RunFor(10 * time.Minute)
		c.assertAllDocumentsAreRead()
		c.assertTrue(c.getCommittedParityStatus().RebuiltCount == 0, "a document of the sleeping holder was rebuilt")
		asleep.startPeer()
		c.waitForCondition(5*time.Minute, "its copies count again", func() bool { return c.oracle.objects[c.objects[0]].record.Damage == protocol.CodeOK })
		c.setRotationPaused(false)
		c.checkConvergence()
	})
}

func TestSeizureLeavesAGroupToItsDecisiveWitnesses(t *testing.T) {
	t.Parallel()
	for name, counts := range map[string]struct{ seized, asleep int }{"sleeping majority": {1, 3}, "only ledger": {4, 1}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, repairShape, func(c *cluster) {
				c.spreadFullStripes()
				witnesses := c.listWitnesses()
				asleep := witnesses[:counts.asleep]
				for _, h := range asleep {
					h.crashPeer(false)
				}
				for _, h := range append(witnesses[counts.asleep:][:counts.seized], c.getHolder(c.objects[0])) {
					h.destroyHost()
				}
				run := c.startRecovery(c.findRunningHost(), seizureOptions)
				run.runThrough(recovery.StepReport)
				c.assertTrue(protocol.GetCode(run.getResult().Err) == protocol.CodeUnreachable, "the result is %+v, expected a wait for the witnesses", run.getResult())
				for _, h := range asleep {
					h.startPeer()
				}
				c.RunFor(time.Minute)
				c.startRecovery(c.findRunningHost(), seizureOptions).runThrough(recovery.StepReport)
				c.assertAllDocumentsAreRead()
			})
		})
	}
}

func TestUnreadableListingTellsWhetherSleepingShardsSuffice(t *testing.T) {
	t.Parallel()
	runScript(t, raidShape, func(c *cluster) {
		c.spreadFullStripes()
		administrator, seized := c.startClient(protocol.RoleAdministrator), c.getHolder(c.objects[0])
		findFirstObject := func(excluded []protocol.PeerID) (isListed, isRecoverable bool) {
			page, err := requestGroup[*protocol.RecordPage](c, administrator, &protocol.ListRecords{ListsUnreadable: true, ExcludedHolders: excluded})
			c.assertNoError(err)
			index := slices.IndexFunc(page.Records, func(record protocol.Record) bool { return record.Label.Object == c.objects[0] })
			return index >= 0, slices.Contains(page.RecoverableIndexes, index)
		}
		revokePeers := func(ids ...protocol.PeerID) {
			c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: ids})
			c.RunFor(5 * time.Second)
		}
		isListed, _ := findFirstObject([]protocol.PeerID{seized.record.ID})
		c.assertTrue(!isListed, "a decodable document is listed as unreadable")

		var asleep []protocol.PeerID
		for _, h := range c.makeFirstStripeUndecodable() {
			asleep = append(asleep, h.record.ID)
		}
		revokePeers(seized.record.ID)
		isListed, isRecoverable := findFirstObject(asleep)
		c.assertTrue(isListed && isRecoverable, "beside sleeping shards, isListed is %t and isRecoverable %t, expected both", isListed, isRecoverable)
		revokePeers(asleep...)
		isListed, isRecoverable = findFirstObject(nil)
		c.assertTrue(isListed && !isRecoverable, "beside revoked shards, isListed is %t and isRecoverable %t, expected only the first", isListed, isRecoverable)
	})
}

func TestFormerHolderConfirmsNoWipeWhileItMisreadsTheLabel(t *testing.T) {
	t.Parallel()
	runScript(t, repairShape, func(c *cluster) {
		c.orderRebuildDelay(time.Minute)
		c.spreadFullStripes()
		former, key := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].getCopyKey()
		former.crashPeer(false)
		c.waitForCondition(10*time.Minute, "its documents are rebuilt", func() bool { return c.countDocumentsOn(former) == 0 })
		former.disk.zeroedLabels, former.disk.permitsRelease = []copyKey{key}, true
		former.startPeer()
		c.RunFor(2 * time.Minute)
		c.assertTrue(c.getRebuiltCount(former) > 0, "peer %s has confirmed the wipe of a copy whose label it cannot read", former)
	})
}
