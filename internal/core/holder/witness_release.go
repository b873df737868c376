package holder

import (
	"time"

	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// releaseRequestInterval separates two searches among the witnesses of one group. It leaves time for a released one to receive.
const releaseRequestInterval = 10 * time.Second

// requestWitnessRelease follows an evacuation that found too little space outside its group. A witness receives
// no copy of its group, so the leader is asked to release the one with the most free space.
func (s *Sender) requestWitnessRelease(outgoing *handoff) {
	g, now := outgoing.group, s.reactor.GetNow()
	// A larger handoff is halved first.
	if !s.isEvacuationAnnounced() || s.isRevoked() || !outgoing.lacksSpace || len(outgoing.copies) > 1 || now < g.nextReleaseRequestAt {
		return
	}
	g.nextReleaseRequestAt = now + s.reactor.ScaleInterval(releaseRequestInterval)
	offer := outgoing.newOffer()
	offer.Purpose = protocol.PurposeSalvage // A witness answers no other. No stream follows.
	var best protocol.PeerID
	var maxFreeByteCount int64
	members := s.table.Routes.GetGroupConfig(g.id).Members
	pendingCount := len(members)
	for _, member := range members {
		reactor.Call(s.reactor, member.Peer, &offer, s.reactor.ScalePeerTimeout(member.Peer, queryTimeout), func(report *protocol.LoadReport, err error) {
			if err == nil {
				placement.WithdrawOffer(s.reactor, member.Peer, g.id, offer.ByteCount)
				if used := report.GetStorageReport(offer.Kind); best == 0 || used.Storage-used.ByteCount > maxFreeByteCount {
					best, maxFreeByteCount = member.Peer, used.Storage-used.ByteCount
				}
			}
			if pendingCount--; pendingCount == 0 && best != 0 {
				callGroup(s.localPeer, g.id, &protocol.ReleaseWitness{Peer: best}, queryTimeout, func(*protocol.Done, error) {})
			}
		})
	}
}
