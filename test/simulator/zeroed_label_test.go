package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestBytesOfAZeroedLabelStayUntilItsGroupHasListedItsCopies(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 8, groupCount: 16, witnessCount: 3, objectCount: 80, clientCount: 1, epoch: 10 * time.Minute}
	for name, dropsQueries := range map[string]bool{"unreachable group": true, "lost notifications": false} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, size, func(c *cluster) {
				getSecondGroupIndex := func(h *host) int {
					batches := h.disk.listBatches()
					return slices.IndexFunc(batches, func(batch holder.StoredBatch) bool { return batch.Group != batches[0].Group })
				}
				faultTarget := c.listHosts(func(h *host) bool { return getSecondGroupIndex(h) >= 0 })[0]
				zeroed := faultTarget.disk.listBatches()[getSecondGroupIndex(faultTarget)]
				c.holdMessages(func(from, to *host, message protocol.Message) bool {
					switch message := message.(type) {
					case *protocol.CopyNotification:
						return to == faultTarget && message.Group == zeroed.Group
					case *protocol.GroupRequest:
						return dropsQueries && from == faultTarget && message.Group == zeroed.Group
					}
					return false
				})
				faultTarget.crashPeer(false)
				faultTarget.disk.zeroedLabels = []copyKey{getCopyKey(zeroed.Labels[0].GetRef())}
				faultTarget.startPeer()
				c.RunFor(5 * time.Minute)
				c.passMessages()
				c.waitForCondition(time.Minute, "the holder reports the missing copy", func() bool { return len(faultTarget.node.Holder.GetStatus().Damaged) == 1 })
				faultTarget.disk.zeroedLabels = nil
				c.waitForCondition(time.Minute, "the holder has the copy", func() bool { return len(faultTarget.node.Holder.GetStatus().Damaged) == 0 })
			})
		})
	}
}

func (h *host) restartWithZeroedLabel(ref protocol.CopyRef) {
	h.crashPeer(false)
	h.disk.zeroedLabels = []copyKey{getCopyKey(ref)}
	h.startPeer()
}

// waitForKeptHolder returns the holder of the only kept copy, after a holder that has become a witness has handed it on.
func (c *cluster) waitForKeptHolder() *host {
	c.RunFor(15 * time.Second)
	return c.hostsByID[c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].GetHolder()]
}

func TestBytesOfAKeptVersionWithAZeroedLabelStay(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		faultTarget := c.getHolder(c.objects[0])
		faultTarget.crashPeer(false)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.destroyWitnesses()
		c.endFaults()
		c.requirePlan().requireFinish()
		faultTarget = c.waitForKeptHolder()
		kept := c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].Label
		faultTarget.restartWithZeroedLabel(kept.GetRef())
		c.RunFor(5 * time.Minute)
		faultTarget.disk.zeroedLabels = nil
		faultTarget.setState(protocol.PeerDanger)
		c.waitForCondition(2*time.Minute, "the kept version has moved, and the space is no longer retained", func() bool {
			return c.oracle.groups[0].ledger.GetRecovery().ListQuarantinedRecords()[0].GetHolder() != faultTarget.record.ID && !faultTarget.disk.retainsUnlabelledSpace
		})
	})
}

func TestBytesOfAZeroedLabelStayIfARecoveryLeavesItsRecordUnrecovered(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		faultTarget, ref := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		faultTarget.restartWithZeroedLabel(ref)
		c.RunFor(5 * time.Minute)
		c.destroyWitnesses(c.listWitnesses()[0])
		c.endFaults()
		c.requirePlan().requireFinish()
		_, err := c.oracle.groups[0].ledger.GetRecord(ref.Object)
		c.assertTrue(err != nil && err.Code == protocol.CodeUnrecovered, "the record has the error %v, expected unrecovered", err)
		c.RunFor(5 * time.Minute)
		faultTarget.restartWithZeroedLabel(ref)
		c.RunFor(5 * time.Minute)
		faultTarget.disk.zeroedLabels = nil
		c.waitForCondition(2*time.Minute, "the copy is rescued", func() bool {
			_, err := c.oracle.groups[0].ledger.GetRecord(ref.Object)
			return err == nil
		})
	})
}

// recoverBesideUnmarkedSlots returns the holder of the first object, on whose disk the recovery found unmarked slots instead of its label.
func (c *cluster) recoverBesideUnmarkedSlots(survivors ...*host) *host {
	faultTarget, ref := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
	faultTarget.disk.permitsRelease = true
	faultTarget.restartWithZeroedLabel(ref)
	c.RunFor(time.Minute)
	c.destroyWitnesses(survivors...)
	c.endFaults()
	c.requirePlan().requireFinish()
	c.RunFor(5 * time.Minute)
	return faultTarget
}

// expectRetention runs a known issue whose promise is that the holder retains its unlabelled bytes if and only if isExpected.
func expectRetention(t *testing.T, survivorCount int, isExpected bool) {
	var violation error
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		faultTarget := c.recoverBesideUnmarkedSlots(c.listWitnesses()[:survivorCount]...)
		if isRetained := faultTarget.disk.retainsUnlabelledSpace; isRetained != isExpected {
			violation = fmt.Errorf("retainsUnlabelledSpace is %t, expected %t", isRetained, isExpected)
		}
		c.assertResult(c.storeFirstObject(), resultOK) // The final checks accept no lost document.
		faultTarget.disk.zeroedLabels = nil
		c.RunFor(5 * time.Minute)
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestRecoveryWithoutALedgerWaitsForAZeroedLabel(t *testing.T) {
	t.Parallel()
	runPausedScript(t, getRecoveryShape(), func(c *cluster) {
		faultTarget, ref := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		faultTarget.disk.isMarked = true
		faultTarget.restartWithZeroedLabel(ref)
		c.RunFor(time.Minute)
		c.destroyWitnesses()
		c.endFaults()
		c.assertTrue(!c.requirePlan().finishRun(), "the recovery has finished beside a zeroed label")
		c.RunFor(5 * time.Minute)
		_, err := c.oracle.groups[0].ledger.GetRecord(ref.Object)
		c.assertTrue(err != nil && err.Code == protocol.CodeUnrecovered, "the record has the error %v, expected unrecovered", err)
		faultTarget.disk.zeroedLabels = nil
		c.waitForCondition(3*time.Minute, "the copy is adopted", func() bool {
			_, err := c.oracle.groups[0].ledger.GetRecord(ref.Object)
			return err == nil
		})
		c.requirePlan().requireFinish()
	})
}

// The store has never been free of the unmarked slots of an earlier release.
func TestKnownIssueRecoveryWithoutALedgerReleasesTheBytesOfAZeroedLabel(t *testing.T) {
	t.Parallel()
	expectRetention(t, 0, true)
}

// A slot that an earlier release freed after a delete, which the survivor has missed, reads exactly like this label.
func TestKnownIssueUnrecoveredRecordRetainsTheBytesOfUnmarkedSlots(t *testing.T) {
	t.Parallel()
	expectRetention(t, 1, false)
}
