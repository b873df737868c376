package holder

import (
	"slices"

	"custody/internal/placement"
	"custody/internal/protocol"
)

const (
	poolSize = 8
	// poolRenewalPeriod is the number of handoffs after which the oldest member is replaced.
	poolRenewalPeriod = 8
)

// choosePooledReceivers returns the usable members of the pool in random order. Their connections are still open
// if they were used within the idle timeout.
func (h *Holder) choosePooledReceivers(route protocol.Route, previousHolder protocol.PeerID) []protocol.PeerID {
	if h.poolUseCount++; h.poolUseCount%poolRenewalPeriod == 0 && len(h.pool) > 0 {
		h.pool = h.pool[1:]
	}
	if len(h.pool) < poolSize {
		h.pool = append(h.pool, placement.ChoosePeers(h.reactor, h.table, protocol.Route{}, poolSize-len(h.pool),
			func(id protocol.PeerID) bool { return id != h.reactor.Self && !slices.Contains(h.pool, id) },
			func(protocol.PeerRecord) int { return 0 })...)
	}
	usable := slices.DeleteFunc(slices.Clone(h.pool), func(id protocol.PeerID) bool {
		_, isWitness := route.FindPeer(id)
		return isWitness || id == previousHolder || !h.table.IsEligible(id) || h.reactor.IsSuspect(id) || h.uplink.isSlowReceiver(id)
	})
	h.reactor.Random.Shuffle(len(usable), func(left, right int) { usable[left], usable[right] = usable[right], usable[left] })
	return usable
}
