package simulator

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

var authorityKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))

// installAuthority restarts every peer with a table that accepts the orders of authorityKey.
func (c *cluster) installAuthority() {
	c.archive.AuthorityKey = authorityKey.Public().(ed25519.PublicKey)
	for _, h := range c.hosts {
		h.restartPeer()
	}
}

// voidOrderKey makes receiver save the revocation of an administrator that upholds no order. Every order of the order key is then void.
func (c *cluster) voidOrderKey(receiver *host) {
	const administrator = protocol.PeerID(0xad)
	signer := directory.Signer{Kind: protocol.SignerAuthority, Key: authorityKey}
	receiver.saveOrder(signer.SignOrder(protocol.Order{Kind: protocol.OrderRevoke, Serial: 1, Peers: []protocol.PeerID{administrator}}))
}

// revokeHosts gives firstRecipient an order that revokes the hosts, and waits until each of them has received it.
func (c *cluster) revokeHosts(firstRecipient *host, revoked ...*host) {
	order := protocol.Order{Kind: protocol.OrderRevoke}
	for _, h := range revoked {
		order.Peers = append(order.Peers, h.record.ID)
	}
	firstRecipient.saveOrder(c.signOrder(order))
	c.waitForCondition(time.Minute, "each revoked peer knows of its revocation", func() bool {
		return !slices.ContainsFunc(revoked, func(h *host) bool { return !h.node.IsRevoked() })
	})
}

func TestVoidRevocationLosesNoGroup(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		revokedWitnessCount int
		restartsPeers       bool
	}{
		"one witness":                {1, false},
		"a majority":                 {3, false},
		"every witness":              {5, false},
		"a majority, which restarts": {3, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			size := spareShape
			size.epoch = time.Hour
			runScript(t, size, func(c *cluster) {
				c.installAuthority()
				stored := c.assertResult(c.storeFirstObject(), resultOK)
				leader, followers := c.getRoles()
				revoked := slices.Concat([]*host{c.getHolder(c.objects[0]), leader}, followers[:testCase.revokedWitnessCount-1])
				others := c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) && !slices.Contains(revoked, h) })
				removeCut := c.isolateHosts(append(others[:1:1], revoked...)...)
				c.voidOrderKey(others[1])
				c.revokeHosts(others[0], revoked...)
				if testCase.restartsPeers {
					for _, h := range revoked {
						h.restartPeer()
					}
				}
				c.RunFor(2 * time.Minute)
				removeCut()

				c.waitForCondition(time.Minute, "no peer is revoked", func() bool {
					return !slices.ContainsFunc(c.hosts, func(h *host) bool { return h.node.IsRevoked() })
				})
				c.waitUntil(repairTimeout, c.checkGroups)
				c.clients[0] = c.startClient(protocol.RoleWriter) // The former one may have heard of the revocation.
				c.assertFirstObjectIs(stored.value)
				c.assertResult(c.storeFirstObject(), resultOK)
				c.evacuateHolder(20 * time.Second)
			})
		})
	}
}

func TestRunningClientReadsFromAHolderWhoseRevocationIsVoid(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.epoch = time.Hour
	runScript(t, size, func(c *cluster) {
		c.installAuthority()
		c.loadObjects(smallObjectSize)
		holder := c.getHolder(c.objects[0])
		c.revokeHosts(c.listReceivers()[0], holder)
		c.RunFor(5 * time.Second)
		c.assertResult(c.readFirstObject(), resultRefused)
		c.voidOrderKey(c.listWitnesses()[0])
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultOK)
		c.clients[0] = c.startClient(protocol.RoleWriter)
		c.assertResult(c.readFirstObject(), resultOK)
	})
}

func TestRunningClientTrustsOnlyThePeerWhoseRevocationIsVoid(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.epoch = time.Hour
	runScript(t, size, func(c *cluster) {
		c.installAuthority()
		c.loadObjects(smallObjectSize)
		holder, witness, cl := c.getHolder(c.objects[0]), c.listWitnesses()[0], c.clients[0]
		seized := c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) })[0]
		c.revokeHosts(witness, holder, seized)
		c.RunFor(5 * time.Second)
		mergeContacts := func() { // As in a reply that names both.
			cl.router.MergeContacts(witness.table.Peers.AppendContacts(nil, holder.record.ID, seized.record.ID))
		}
		cl.process.Run(mergeContacts)
		c.RunFor(2 * time.Minute)
		c.assertTrue(cl.table.Peers.IsRetired(holder.record.ID), "the client has forgotten the revocation of %s before it is void", holder)

		signer := directory.Signer{Kind: protocol.SignerAuthority, Key: authorityKey}
		witness.saveOrder(signer.SignOrder(protocol.Order{Kind: protocol.OrderRevoke, Serial: 1, Peers: []protocol.PeerID{seized.record.ID}}))
		c.waitForCondition(5*time.Minute, "the client trusts the reinstated peer", func() bool { return !cl.table.Peers.IsRetired(holder.record.ID) })
		c.assertResult(c.readFirstObject(), resultOK)
		cl.process.Run(mergeContacts)
		record, _ := cl.table.Peers.GetPeer(holder.record.ID)
		c.assertTrue(record.Address == holder.record.Address, "the client has the address %q, expected %q", record.Address, holder.record.Address)
		c.assertTrue(cl.table.Peers.IsRetired(seized.record.ID), "the client has forgotten the valid revocation of %s", seized)
	})
}

func TestRevokedMajorityKeepsItsLogsAndCommitsNothing(t *testing.T) {
	t.Parallel()
	runScript(t, spareShape, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		revoked := c.listWitnesses()
		c.revokeHosts(c.listReceivers()[0], revoked...)
		c.RunFor(time.Second)
		position := c.oracle.groups[0].position
		c.dropMessages(func(from, _ *host, message protocol.Message) bool {
			_, isPoll := message.(*protocol.PollReplica)
			c.assertTrue(!slices.Contains(revoked, from) || !isPoll && !hasRaftMessage(message), "revoked peer %s sent %s", from, protocol.GetMessageName(message))
			return false
		})
		c.RunFor(2 * time.Minute)
		c.assertTrue(c.oracle.groups[0].position == position, "the group advanced from position %d to %d", position, c.oracle.groups[0].position)
		for _, h := range revoked {
			c.assertTrue(h.node.Witness.GetLedger(0) != nil && !isLeader(h), "revoked witness %s has status %+v, expected one replica that does not lead", h, h.node.Witness.GetStatus())
		}
	})
}

func TestRevokedWitnessDeletesItsLogOnceItsGroupHasRemovedIt(t *testing.T) {
	t.Parallel()
	for name, stoppedPeerCount := range map[string]int{"with a successor": 0, "without a successor": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, minimalShape, func(c *cluster) {
				leader, followers := c.getRoles()
				for _, h := range c.listHosts(func(h *host) bool { return !c.isWitness(h, 0) })[:stoppedPeerCount] {
					h.crashPeer(true)
				}
				c.revokeHosts(followers[0], leader)
				c.waitForCondition(time.Minute, "the revoked witness has no custody log", leader.node.Witness.IsEmpty)
				c.assertTrue(!c.isWitness(leader, 0), "the revoked witness deleted its log while it was a member")
			})
		})
	}
}
