package node

import (
	"time"

	"custody/internal/protocol"
)

// uplinkCheckInterval is shorter than the time that a group takes to move a replica.
const uplinkCheckInterval = 10 * time.Second

// isUplinkSlow takes the volunteer's limit and the measured rate, each of which is zero if it does not limit the peer.
func isUplinkSlow(maxUploadRate, measuredRate int64) bool {
	isSlow := func(rate int64) bool { return rate > 0 && rate < protocol.MinWitnessUplink }
	return isSlow(maxUploadRate) || isSlow(measuredRate)
}

// watchUplink announces each change of whether the uplink can carry the traffic of a witness.
func (n *Node) watchUplink(maxUploadRate int64) {
	n.reactor.RunAfter(uplinkCheckInterval, func() {
		self, isSlow := n.Gossip.GetSelf(), isUplinkSlow(maxUploadRate, n.Holder.GetUplinkEstimate().Uplink)
		if isSlow != self.HasSlowUplink() {
			n.Gossip.UpdateSelf(func(record *protocol.PeerRecord) { record.SetSlowUplink(isSlow) })
		}
		n.watchUplink(maxUploadRate)
	})
}
