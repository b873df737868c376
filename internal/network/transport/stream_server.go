package transport

import (
	"custody/internal/protocol"
)

// StreamHandler serves one exchange, on the goroutine of its connection. request is the first message,
// and has passed protocol.Authorize. A handler that completes the exchange calls Stream.Release.
// If it returns without that, its buffered output is sent and the connection is closed.
type StreamHandler func(stream *Stream, request protocol.Message)

// serveStreams serves the exchanges of an accepted data connection until it fails or expires.
func serveStreams(c *connection, handler StreamHandler) {
	for {
		request, err := awaitRequest(c)
		if err != nil {
			_ = c.close(err)
			return
		}
		denial := protocol.Authorize(c.remote.Caller, request)
		if denial == nil && c.isRelayed() && c.remote.Role == protocol.RolePeer {
			denial = protocol.NewError(protocol.CodeDenied, "a handoff must not pass through a relay")
		}
		if denial == nil && !c.isRelayed() && c.endpoint.serveRelayRequest(c, request) {
			return
		}
		stream := newStream(c.endpoint.lifetime, c)
		if denial != nil {
			_ = stream.WriteMessage(denial) // The connection closes whatever the result.
		} else if IsHandoffOffer(request) {
			serveOffer(stream, request)
		} else if introduce, isIntroduce := request.(*protocol.Introduce); isIntroduce {
			serveIntroduce(stream, introduce)
		} else {
			handler(stream, request)
		}
		if !stream.isReleased {
			if stream.Flush() == nil {
				c.socket.discardInput()
			}
			stream.Close()
			return
		}
		c.endpoint.addIdleConnection(c)
	}
}

func awaitRequest(c *connection) (protocol.Message, error) {
	c.socket.stallTimeout = c.getIdleTimeout()
	for {
		var payload protocol.Payload
		kind, err := readRequestFrame(c.tls, c.remote.Caller, &payload)
		if err == nil {
			err = c.preventEviction()
		}
		switch {
		case err != nil:
			return nil, err
		case kind == frameMessage:
			return payload.Message, nil
		case kind != frameProbe:
			return nil, newUnexpectedFrameError(kind)
		}
		if err := c.transmitBytes(appendSignal(nil, frameProbe), maxRecordSize); err != nil {
			return nil, err
		}
	}
}

// preventEviction returns an error if the connection is already closed.
func (c *connection) preventEviction() error {
	c.endpoint.mutex.Lock()
	defer c.endpoint.mutex.Unlock()
	c.evict = nil
	return c.closeCause
}
