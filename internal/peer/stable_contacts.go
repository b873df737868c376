package peer

import (
	"sync/atomic"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// stableContactInterval is the pause between the lookups of a peer that has reached no stable contact since its start.
const stableContactInterval = time.Minute

// addStableContacts adds the peers at the invitation's stable contacts to the directory, because every other known peer may have left.
// It returns when one has answered, or the peer stops.
func (p *Peer) addStableContacts(addresses []string) {
	var isFound atomic.Bool
	for delay := time.Duration(0); len(addresses) > 0 && !isFound.Load() && concurrency.SleepFor(p.lifetime, delay) == nil; delay = stableContactInterval {
		transport.IdentifyStableContacts(p.lifetime, p.disk.Identity, addresses, func(address string, id protocol.PeerID, err error) {
			if err != nil {
				p.logger.Debug("a stable contact did not answer", "error", err)
				return
			}
			isFound.Store(true)
			p.host.Run(func() {
				if _, isKnown := p.table.Peers.GetPeer(id); !isKnown && id != p.GetID() {
					p.table.Peers.MergePeer(protocol.PeerRecord{ID: id, Address: address}) // Revision 0 yields to the peer's own record.
				}
			})
		})
	}
}
