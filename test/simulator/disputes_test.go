package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// reportLostStoreLate restores the witnesses to before a store, whose holder returns once they no longer stop for its report.
func (c *cluster) reportLostStoreLate() (stored []protocol.Record, holder *host) {
	backups, stored := c.storeAfterBackup()
	holder = c.hostsByID[stored[0].GetHolder()]
	holder.cutPower()
	c.restoreBesideRunningPeers(backups, func() {})
	c.RunFor(11 * time.Minute)
	holder.startPeer()
	c.RunFor(time.Minute)
	c.clients[0] = c.startClient(protocol.RoleWriter) // The former one names a lost position in its writes.
	return stored, holder
}

func (c *cluster) assertDisputeHolders(expected ...protocol.PeerID) {
	status, err := requestGroup[*protocol.GroupStatus](c, c.startClient(protocol.RoleAdministrator), &protocol.GetGroupStatus{})
	c.assertNoError(err)
	c.assertTrue(slices.Equal(status.DisputeHolders, expected), "the status names the holders %v, expected %v", status.DisputeHolders, expected)
}

func TestLostStoreThatALateHolderReportsIsRefusedUntilARecovery(t *testing.T) {
	t.Parallel()
	for _, hasSurvivor := range []bool{false, true} {
		runScript(t, restoreShape, func(c *cluster) {
			stored, holder := c.reportLostStoreLate()
			c.assertCopiesExist(stored)
			c.assertResult(c.readFirstObject(), resultRefused)
			c.assertResult(c.deleteFirstObject(), resultRefused)
			c.assertTrue(c.isListingIncomplete(), "a complete listing omits an acknowledged store whose holder has reported it")
			c.assertDisputeHolders(holder.record.ID)
			if hasSurvivor {
				c.destroyWitnesses(c.getLeader())
			} else {
				c.destroyWitnesses()
			}
			c.requirePlan().requireFinish()
			c.assertContentsAreRecorded(stored)
			c.assertDisputeHolders()
		})
	}
}

// reportUnpreparedStore has claimant report a copy of the first object that no group has prepared.
func (c *cluster) reportUnpreparedStore(claimant *host) {
	query := &protocol.CheckCopies{Copies: []protocol.CopyRef{{Object: c.objects[0], Transfer: 1 << 30, Version: 1 << 30}}, CommittedIndexes: []int{0}}
	claimant.process.Run(func() {
		routing.Call(claimant.node.Router, 0, query, operationTimeout, func(*protocol.CopyStatuses, error) {})
	})
	c.RunFor(10 * time.Second)
}

func TestDisputeOutlastsItsHolderAndTheWitnesses(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.assertResult(c.readFirstObject(), resultNotFound)
		claimant := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[0]
		c.reportUnpreparedStore(claimant)
		claimant.cutPower()
		for _, witness := range c.listWitnesses() {
			witness.setState(protocol.PeerDanger)
			c.waitForCondition(time.Minute, "the witness is replaced", witness.node.Witness.IsEmpty)
		}
		c.assertResult(c.readFirstObject(), resultRefused)
		c.assertDisputeHolders(claimant.record.ID)
	})
}

// A recovery orders copies by their versions, and that of the lost store may exceed that of a later one.
func TestDisputedNameAcceptsNoStore(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.reportLostStoreLate()
		prepared, err := requestGroup[*protocol.Prepared](c, c.startClient(protocol.RoleDepositor), &protocol.PrepareStore{
			Token: protocol.WriteToken{Request: protocol.RequestID{2}}, Items: []protocol.StoreItem{{Object: c.objects[0], Name: []byte("disputed")}},
		})
		c.assertNoError(err)
		c.assertTrue(prepared.Codes[0] == protocol.CodeUnrecovered, "a deposit gets %s, expected a refusal", prepared.Codes[0])
		c.assertResult(c.storeFirstObject(), resultRefused)
		c.assertTrue(c.isListingIncomplete(), "the listing is complete after a refused store")
	})
}

func TestInventedDisputeRefusesOnlyAnAbsentNameUntilItsPeerIsRevoked(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		stored := c.assertResult(c.storeFirstObject(), resultOK)
		claimant := c.listHosts(func(h *host) bool { return h != c.getHolder(c.objects[0]) && !c.isWitness(h, 0) })[0]
		c.reportUnpreparedStore(claimant)
		c.assertDisputeHolders(claimant.record.ID)
		c.assertFirstObjectIs(stored.value)
		c.assertResult(c.deleteFirstObject(), resultOK)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.issueOrder(protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{claimant.record.ID}})
		c.RunFor(10 * time.Second)
		c.reportUnpreparedStore(claimant)
		c.assertResult(c.readFirstObject(), resultNotFound)
		c.assertDisputeHolders()
		c.assertFirstObjectIs(c.assertResult(c.storeFirstObject(), resultOK).value)
	})
}
