package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
)

func (c *cluster) isEstablished(id protocol.ObjectID) bool {
	state := c.oracle.groups[c.getGroup(id)].ledger
	return state.GetStripes().HasEstablishedStripe(state.GetRecords().FindObject(id))
}

func isParityHandoff(from, to *host, message protocol.Message) bool {
	return isGroupRequest[*protocol.PrepareHandoff](from, to, message) &&
		message.(*protocol.GroupRequest).Body.Message.(*protocol.PrepareHandoff).Copies[0].Object.IsParity()
}

// assertSurvivesAnyDisk reads the disks, whether or not their peers run.
func (c *cluster) assertSurvivesAnyDisk(objects ...protocol.ObjectID) {
	facts := c.oracle.readGroupFacts(c.oracle.groups[0])
	for _, id := range objects {
		document := c.oracle.getDocument(facts, id)
		lost, isFound := document.findFatalLoss(shardFacts.isOnDisk, 1)
		c.assertTrue(!isFound, "the loss of %v destroys the confirmed document %s: %s", lost, id, document.describeStripes(shardFacts.isOnDisk))
	}
}

func TestWriteIsConfirmedWhileItsRowsAreOnTheEncoder(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.holdMessages(isParityHandoff)
		c.loadObjects(smallObjectSize)
		c.pollProtection(2*time.Second, c.objects...)
		c.assertSurvivesAnyDisk(c.objects...)
		status := c.queryParityStatus()
		c.assertTrue(status.UnprotectedCount == 0 && status.UndispersedCount == int64(len(c.objects)), "the status is %+v, expected only undispersed documents", status)
		c.deleteObjects(c.objects[1:]...)
		c.assertSurvivesAnyDisk(c.objects[0])
		c.getHolder(c.objects[0]).destroyHost()
		c.assertResult(c.readFirstObject(), resultOK)
	})
}

// With six holders, a document would meet its encoder in every few handoffs.
func TestConfirmedDocumentNeverJoinsItsRowsOnTheEncoder(t *testing.T) {
	t.Parallel()
	runScript(t, shape{Parity: true, peerCount: 11, groupCount: 1, witnessCount: 5, objectCount: 16, clientCount: 1, epoch: 2 * time.Second}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.holdMessages(isParityHandoff)
		c.loadObjectsByClass(smallObjectSize)
		var confirmed []protocol.ObjectID
		for end := c.GetNow() + 10*c.epoch; c.GetNow() < end; c.RunFor(20 * time.Millisecond) {
			confirmed = append(confirmed, slices.DeleteFunc(slices.Clone(c.objects), func(id protocol.ObjectID) bool { return slices.Contains(confirmed, id) || !c.isProtected(id) })...)
			c.assertSurvivesAnyDisk(confirmed...)
		}
		c.assertTrue(len(confirmed) > len(c.objects)/2, "only %d documents were confirmed, so the test shows little", len(confirmed))
	})
}

// No other encoder accepts the document, so its first stripe is all that it has.
func TestStripeOfAConfirmedDocumentOutlastsTheAbsenceOfItsEncoder(t *testing.T) {
	t.Parallel()
	runScript(t, awaitedShape, func(c *cluster) {
		id := c.objects[0]
		encoder := c.waitForFirstEncoder(stepCommitSent, c.objects[:1])
		c.holdMessages(func(from, to *host, message protocol.Message) bool {
			return isParityHandoff(from, to, message) || isDerivationOffer(from, to, message)
		})
		c.pollProtection(time.Second, id)
		encoder.crashPeer(false)
		c.waitForCondition(time.Minute, "the encoder is marked as missing", func() bool { return c.isMarked(encoder) })
		c.RunFor(10 * time.Second)
		c.assertSurvivesAnyDisk(id)
		c.passMessages()
		c.waitForCondition(time.Minute, "a new stripe replaces the first", func() bool { return c.isEstablished(id) && len(c.listStripes()) == 1 })
	})
}

// Each evacuation draws among six holders, of which one is the encoder.
func TestEvacuationAvoidsTheEncoderOfAConfirmedDocument(t *testing.T) {
	t.Parallel()
	runScript(t, shape{Parity: true, peerCount: 11, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(10 * time.Second)
		c.holdMessages(isParityHandoff)
		for range 30 {
			c.assertResult(c.storeFirstObject(), resultOK)
			holder := c.getHolder(c.objects[0])
			holder.process.Run(func() { holder.node.SetState(protocol.PeerDanger) })
			c.waitForCondition(5*time.Second, "the document has left the peer in danger", func() bool { return c.getHolder(c.objects[0]) != holder })
			c.assertSurvivesAnyDisk(c.objects[0])
			holder.process.Run(func() { holder.node.SetState(protocol.PeerActive) })
			c.RunFor(2 * time.Second)
		}
	})
}
