package reactor

import "custody/internal/protocol"

// SetPeerFormats makes a request fail locally if getPeerFormat shows that its receiver does not support it.
// That peer would close the connection, and so fail every other call on it.
func (r *Reactor) SetPeerFormats(getPeerFormat func(protocol.PeerID) protocol.FormatVersion) {
	r.getPeerFormat = getPeerFormat
}

func (r *Reactor) checkPeerFormat(peer protocol.PeerID, request protocol.Message) *protocol.Error {
	if r.getPeerFormat == nil || protocol.GetRequiredFormat(request) == protocol.FormatBase {
		return nil
	}
	return protocol.CheckFormat(request, r.getPeerFormat(peer))
}
