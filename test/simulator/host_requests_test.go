package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// callAsAdministrator sends one request to a host, and runs check at the moment at which the host replies.
func callAsAdministrator[Reply protocol.Message](c *cluster, h *host, request protocol.Message, check func(Reply)) {
	administrator, isAnswered := c.startClient(protocol.RoleAdministrator).process, false
	c.holdMessages(func(from, to *host, message protocol.Message) bool {
		if reply, isReply := message.(Reply); isReply && from == h && to == nil {
			isAnswered = true
			check(reply)
		}
		return false
	})
	administrator.Run(func() {
		reactor.Call(administrator.Reactor, h.record.ID, request, time.Second, func(_ Reply, err error) { c.assertNoError(err) })
	})
	c.waitForCondition(time.Second, "the host has replied", func() bool { return isAnswered })
	c.passMessages()
}

func TestOrderIsDurableBeforeItIsConfirmed(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		h := c.hosts[0]
		order := c.signOrder(protocol.Order{Kind: protocol.OrderAlert, Peers: []protocol.PeerID{h.record.ID}})
		callAsAdministrator(c, h, &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{order}}, func(*protocol.Done) {
			saved := c.createTable(h.contacts)
			c.assertTrue(saved.MergeEncoded(h.tableFile) == nil && saved.Peers.IsAlerted(h.record.ID), "the directory file lacks the confirmed order")
		})
	})
}

func TestVerifyCopiesTellsCorruptFromMissing(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		h, held := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		refs := []protocol.CopyRef{held, {Object: held.Object, Transfer: held.Transfer + 1}}
		expectReply := func(absent, corrupt []protocol.CopyRef) {
			callAsAdministrator(c, h, &protocol.VerifyCopies{Copies: refs}, func(reply *protocol.AbsentCopies) {
				c.assertTrue(slices.Equal(reply.Copies, absent) && slices.Equal(reply.Corrupt, corrupt), "reply is %+v, expected %v and %v", reply, absent, corrupt)
			})
		}
		expectReply(refs[1:], nil)
		h.disk.corruptCopy(getCopyKey(held))
		expectReply(refs, refs[:1])
		c.assertResult(c.storeFirstObject(), resultOK)
	})
}

func TestVerifyCopiesNamesCopiesThatTheProcessHasHeldForTooLong(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return isOffer
		})
		c.RunFor(protocol.GracePeriod)
		h, held := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		administrator := c.startClient(protocol.RoleAdministrator).process
		expectOverdue := func(expected ...protocol.CopyRef) {
			isAnswered := false
			administrator.Run(func() {
				reactor.Call(administrator.Reactor, h.record.ID, &protocol.VerifyCopies{Copies: []protocol.CopyRef{held}}, time.Second, func(reply *protocol.AbsentCopies, err error) {
					c.assertNoError(err)
					c.assertTrue(slices.Equal(reply.Overdue, expected), "the overdue copies are %v, expected %v", reply.Overdue, expected)
					isAnswered = true
				})
			})
			c.waitForCondition(time.Second, "the host has replied", func() bool { return isAnswered })
		}
		isOverdue := func() bool { return h.node.Holder.GetStatus().OverdueCount == 1 }
		expectOverdue()
		c.waitForCondition(2*c.epoch, "the copy is overdue", isOverdue)
		expectOverdue(held)
		h.restartPeer() // The earlier part of the hold is now known only from the wall clock.
		c.waitForCondition(10*time.Second, "the copy is overdue after a restart", isOverdue)
		expectOverdue()
	})
}

func TestHolderThatIsCutOffFromItsWitnessesNamesItsOverdueCopy(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		c.holdMessages(func(_, _ *host, message protocol.Message) bool {
			_, isOffer := message.(*protocol.Offer)
			return isOffer
		})
		c.RunFor(protocol.GracePeriod)
		h, held := c.getHolder(c.objects[0]), c.oracle.objects[c.objects[0]].record.Label.GetRef()
		c.holdMessages(func(source, destination *host, _ protocol.Message) bool { return source == h || destination == h })
		c.RunFor(c.epoch + 2*protocol.GracePeriod)
		status := h.node.Holder.GetStatus()
		c.assertTrue(status.BlockedOverdueCount == 1 && h.node.Holder.IsCopyOverdue(held), "the status is %+v, expected one blocked overdue copy", status)
	})
}
