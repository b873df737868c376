package holder

import (
	"custody/internal/core/bandwidth"
	"custody/internal/core/placement"
	"custody/internal/protocol"
)

// maxPaddingStreamCount bounds the streams of padding that a peer receives at a time, and with them its buffers.
const maxPaddingStreamCount = 32

// sendPadding implements bandwidth.Config.SendPadding. It prefers other failure domains, whose paths include the uplink.
// It avoids slow peers, which include those with little monthly traffic.
func (s *Sender) sendPadding(count int, size int64, done func(error)) (streams []bandwidth.Stream) {
	self := s.getRecord()
	receivers := placement.ChoosePeers(s.reactor, s.table, protocol.GroupConfig{}, count, s.hasDirectPath, func(record protocol.PeerRecord) (penalty int) {
		if record.Domain == self.Domain || record.Reachability.IsOutboundOnly || record.HasSlowUplink() || s.results.hasFailed(record.ID) {
			penalty++
		}
		return penalty
	})
	for _, receiver := range receivers {
		outgoing := OutgoingStream{Receiver: receiver, Header: protocol.StreamHeader{PaddingSize: size}, OnLastByte: func() {}}
		streams = append(streams, s.streamer.Send(outgoing, func(result SendResult) { done(result.Err) }))
	}
	return streams
}

// discardPadding receives a stream with which another peer measures its uplink.
func (r *Receiver) discardPadding(caller protocol.Caller, header *protocol.StreamHeader, stream IncomingStream) {
	switch {
	case caller.Role != protocol.RolePeer || caller.IsRestricted():
		stream.Finish(protocol.NewError(protocol.CodeDenied, "only a valid peer may send padding"))
	case header.PaddingSize > protocol.MaxPaddingSize || len(header.Labels) > 0:
		stream.Finish(protocol.NewError(protocol.CodeInvalid,
			"padding has %d bytes and %d labels, expected at most %d and 0", header.PaddingSize, len(header.Labels), protocol.MaxPaddingSize))
	case r.paddingStreamCount == maxPaddingStreamCount:
		stream.Finish(protocol.NewError(protocol.CodeOverloaded, "peer %s is receiving %d streams of padding", r.reactor.Self, maxPaddingStreamCount))
	default:
		r.paddingStreamCount++
		stream.ReceiveBytes(func(_ []protocol.Label, err error) {
			r.paddingStreamCount--
			if err != nil {
				stream.Finish(protocol.ConvertError(err))
			} else {
				stream.Finish(&protocol.Outcome{})
			}
		})
	}
}
