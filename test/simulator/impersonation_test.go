package simulator

import (
	"testing"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestNoPeerReportsDamageInTheNameOfARevokedOne(t *testing.T) {
	t.Parallel()
	runPausedScript(t, leaseShape, func(c *cluster) {
		holder := c.getHolder(c.objects[0])
		others := c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) })
		s := &revocationScenario{recoveryScenario: recoveryScenario{injector: &injector{cluster: c}}, absent: []*host{holder}, isRevoked: true}
		holder.crashPeer(false)
		s.abandonHosts()
		s.publishOrder(protocol.Order{Kind: protocol.OrderSalvage, Peers: []protocol.PeerID{holder.record.ID, others[1].record.ID}})
		c.RunFor(5 * time.Second)
		request := &protocol.GroupRequest{
			Origin: protocol.Caller{ID: holder.record.ID, Role: protocol.RolePeer, Standing: protocol.CredentialRevoked},
			Body: protocol.Operation{Message: &protocol.ReportDamage{
				Damage: protocol.CodeMissing, Copies: []protocol.CopyRef{c.oracle.objects[c.objects[0]].record.Label.GetRef()},
			}},
		}
		var reply protocol.Message
		others[0].process.Run(func() {
			reactor.Call(others[0].process.Reactor, c.listWitnesses()[0].record.ID, request, time.Minute, func(response *protocol.GroupResponse, err error) {
				if err == nil {
					reply = response.Body.Message
				}
			})
		})
		c.RunFor(5 * time.Second)
		_, isRefused := reply.(*protocol.Error)
		c.assertTrue(isRefused, "the group replied %+v, expected a refusal", reply)
		holder.destroyHost() // A revoked peer gets no further order.
	})
}

func TestRepeatedAnnouncementCausesNoTraffic(t *testing.T) {
	t.Parallel()
	runPausedScript(t, leaseShape, func(c *cluster) {
		holder, requestCount := c.getHolder(c.objects[0]), 0
		announcement := protocol.NewReadAnnouncement(0, c.oracle.objects[c.objects[0]].record.Label.GetTag(), 1)
		c.ObserveSend = func(sender *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
			if sender == holder.process && isGroupRequest[protocol.Message](nil, nil, envelope.Body.Message) {
				requestCount++
			}
		}
		countRequests := func() int {
			c.RunFor(10 * time.Second)
			requestCount = 0
			holder.process.Run(func() { holder.node.Reads.AnnounceRead(announcement) })
			c.RunFor(time.Second)
			return requestCount
		}
		c.assertTrue(countRequests() > 0, "the first announcement began no confirmation")
		c.assertTrue(countRequests() == 0, "a repeated announcement began a confirmation")
		holder.crashPeer(false)
		holder.startPeer()
		c.assertTrue(countRequests() == 0, "a repeated announcement began a confirmation after a restart")
	})
}
