package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

var encoderLeaseShape = shape{Parity: true, peerCount: 40, groupCount: 1, witnessCount: 5, objectCount: 32, clientCount: 1, epoch: 10 * time.Minute}

func (c *cluster) waitForEstablishedStripes(timeout time.Duration, objects ...protocol.ObjectID) {
	c.waitForCondition(timeout, "every stripe is established", func() bool {
		return !slices.ContainsFunc(objects, func(id protocol.ObjectID) bool { return !c.isEstablished(id) })
	})
}

// putObjectAt returns once the write is confirmed.
func (c *cluster) putObjectAt(index int) {
	var op *operation
	c.runOperations(1, func(cl *client, _ int, done func()) {
		op = cl.storeObjects(c.objects[index:index+1], smallObjectSize, false, done)[0]
	})
	c.assertResult(op, resultOK)
}

func TestRowsOfConsecutiveWritesShareTheirHandoffs(t *testing.T) {
	t.Parallel()
	runScript(t, encoderLeaseShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		handoffCount := 0
		c.observeStep = func(reached step, _ *host) {
			if reached == stepStreamOpened {
				handoffCount++
			}
		}
		for index := range c.objects {
			c.putObjectAt(index)
			c.assertSurvivesAnyDisk(c.objects[:index+1]...)
		}
		c.waitForEstablishedStripes(10*time.Second, c.objects...)
		rowCount := countKind(protocol.KindParity, c.hosts...)
		c.assertTrue(handoffCount <= rowCount/2, "%d rows have left their encoders in %d handoffs, expected at most half as many", rowCount, handoffCount)
	})
}

func TestRowsOfOccasionalWritesLeaveAtOnce(t *testing.T) {
	t.Parallel()
	runScript(t, encoderLeaseShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		for index, id := range c.objects[:8] {
			c.putObjectAt(index)
			c.RunFor(2 * time.Second)
			c.assertTrue(c.isEstablished(id), "the rows of write %d are on their encoder after 2 s", index)
		}
	})
}

func TestEncoderInDangerKeepsNoRowsForItsLease(t *testing.T) {
	t.Parallel()
	runScript(t, encoderLeaseShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		var delay time.Duration
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			if start, isStart := message.(*protocol.StartDerivation); isStart {
				delay = start.DispersalDelay
			}
			return false
		})
		var id protocol.ObjectID
		for index := 0; delay < 4*time.Second; index++ {
			id = c.objects[index]
			c.putObjectAt(index)
		}
		c.RunFor(time.Second)
		shards := c.getStripeTable().ListLayouts(id)[0].Shards
		row := shards[len(shards)-1]
		c.assertTrue(row.Label.IsOnEncoder(), "the rows have not waited, so the test shows nothing")
		c.hostsByID[row.Holder].setState(protocol.PeerDanger)
		c.waitForEstablishedStripes(2*time.Second, id)
	})
}

func TestEncoderAcceptsWorkOnlyFromAWitness(t *testing.T) {
	t.Parallel()
	runScript(t, encoderLeaseShape, func(c *cluster) {
		c.RunFor(10 * time.Second)
		var start *protocol.StartDerivation
		var encoder *host
		c.holdMessages(func(_, to *host, message protocol.Message) bool {
			if held, isStart := message.(*protocol.StartDerivation); isStart && start == nil {
				start, encoder = held, to
			}
			return start != nil && to == encoder && message == protocol.Message(start) || isGroupRequest[*protocol.GetDerivation](nil, to, message)
		})
		derivationCount := c.countDerivations()
		c.clients[0].process.Run(func() { c.clients[0].storeObjects(c.objects[:1], smallObjectSize, false, func() {}) })
		c.waitForCondition(10*time.Second, "the leader starts a derivation", func() bool { return start != nil })
		leader, _ := c.getRoles()
		stranger := c.listHosts(func(h *host) bool { return h != encoder && !c.isWitness(h, 0) })[0]
		for expectedCount, sender := range []*host{stranger, leader} {
			repeated := *start
			sender.process.Run(func() {
				reactor.Call(sender.process.Reactor, encoder.record.ID, &repeated, time.Second, func(*protocol.Done, error) {})
			})
			c.RunFor(time.Second)
			c.assertTrue(*derivationCount == expectedCount, "%d derivations have started after the message of peer %s, expected %d", *derivationCount, sender, expectedCount)
		}
	})
}

// No uplink sends the rows within an epoch, so every candidate declines, and the least loaded one would win.
func TestHolderOfALargeDocumentIsNotItsEncoder(t *testing.T) {
	t.Parallel()
	runScript(t, shape{Parity: true, peerCount: 11, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}, func(c *cluster) {
		c.setRotationPaused(true)
		c.RunFor(10 * time.Second)
		for _, h := range c.listHolders()[1:] {
			h.uplink.rate = defaultLinkRate / 4
		}
		c.runOperations(1, func(cl *client, _ int, done func()) { cl.importObjects(c.objects, 8<<20, done) })
		c.awaitProtection(c.objects...)
		encoder := c.waitForStep(stepDerivationStarted)
		c.assertTrue(encoder != c.getHolder(c.objects[0]), "holder %s encodes its own document", encoder)
	})
}
