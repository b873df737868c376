package reactor

import "custody/internal/protocol"

// SetPeerFormats makes a request fail locally if getPeerFormat shows that its receiver does not support it.
// That peer would close the connection, and so fail every other call on it.
func (r *Reactor) SetPeerFormats(getPeerFormat func(protocol.PeerID) protocol.FormatVersion) {
	r.getPeerFormat = getPeerFormat
}

// convertRequest returns the form of request that peer knows, and a callback that converts its reply before it runs callback.
func (r *Reactor) convertRequest(peer protocol.PeerID, request protocol.Message, callback func(protocol.Message, error)) (protocol.Message, func(protocol.Message, error)) {
	converted, convertReply := protocol.ConvertRequestToBase(request)
	if convertReply == nil || r.getPeerFormat != nil && r.getPeerFormat(peer) > protocol.FormatBase {
		return request, callback
	}
	return converted, func(reply protocol.Message, err error) { callback(convertReply(reply), err) }
}

func (r *Reactor) checkPeerFormat(peer protocol.PeerID, request protocol.Message) *protocol.Error {
	if r.getPeerFormat == nil || protocol.GetRequiredFormat(request) == protocol.FormatBase {
		return nil
	}
	return protocol.CheckFormat(request, r.getPeerFormat(peer))
}
