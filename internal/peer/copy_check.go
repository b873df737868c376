package peer

import (
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (p *Peer) handleFindRetiredPeers(request reactor.Request, query *protocol.FindRetiredPeers) {
	if len(query.Peers) > protocol.MaxCopyRefCount {
		request.Reply(protocol.NewError(protocol.CodeInvalid, "request names %d peers, expected at most %d", len(query.Peers), protocol.MaxCopyRefCount))
		return
	}
	request.Reply(&protocol.RetiredPeers{Peers: slices.DeleteFunc(query.Peers, func(id protocol.PeerID) bool { return !p.table.IsRetired(id) })})
}
