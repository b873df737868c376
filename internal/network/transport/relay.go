package transport

import (
	"sync"
	"time"

	"custody/internal/protocol"
)

const (
	// maxAttachmentCount suffices while at least 3% of the peers are dialable.
	maxAttachmentCount = 64
	// Below minRelayUplink bytes per second, a peer relays only for those that find no other.
	minRelayUplink = 10e6 / 8
	// maxSpliceCount bounds the connections that a relay carries, and maxTargetSpliceCount those to one peer.
	maxSpliceCount       = 1024
	maxTargetSpliceCount = 256
	// legKeepAliveDelay is the idle time after which the kernel probes a leg of a splice.
	legKeepAliveDelay = 15 * time.Second
)

// attachedPeer is a relay's side of an attachment. Its mutable fields belong to the Endpoint's mutex.
type attachedPeer struct {
	*connection
	writeMutex     sync.Mutex
	legs           chan *connection // One is spare, so that a splice need not wait for a new one. It is closed with the attachment.
	spliceCount    int
	hasAlternative bool
}

// serveRelayRequest reports whether request is for a relay, and if so takes ownership of the connection.
func (e *Endpoint) serveRelayRequest(c *connection, request protocol.Message) bool {
	var serve func() error
	switch request := request.(type) {
	case *protocol.AttachRelay:
		serve = func() error { return e.serveAttachment(c, request) }
	case *protocol.OfferRelayLeg:
		serve = func() error { return e.acceptLeg(c) }
	case *protocol.Splice:
		serve = func() error { return e.serveSplice(c, request.Target) }
	default:
		return false
	}
	if err := serve(); err != nil {
		if c.transmitMessage(protocol.ConvertError(err)) == nil {
			c.socket.discardInput()
		}
		_ = c.close(err)
	}
	return true
}

// serveAttachment returns the reason for a refusal, or nil once it has closed the connection.
func (e *Endpoint) serveAttachment(c *connection, request *protocol.AttachRelay) error {
	attached := &attachedPeer{connection: c, legs: make(chan *connection, maxTargetSpliceCount), hasAlternative: request.HasAlternative}
	c.socket.stallTimeout = attachmentTimeout
	// No other message may precede the reply.
	attached.writeMutex.Lock()
	if err := e.addAttachment(attached); err != nil {
		return err
	}
	defer e.removeAttachment(attached)
	err := c.transmitMessage(&protocol.Done{})
	attached.writeMutex.Unlock()
	for err == nil {
		if kind, err := readRequestFrame(c.tls, c.remote.Caller, &protocol.Payload{}); err != nil || kind != frameProbe {
			break
		}
		attached.writeMutex.Lock()
		err = c.transmitBytes(appendSignal(nil, frameProbe), maxRecordSize)
		attached.writeMutex.Unlock()
	}
	return nil
}

func (e *Endpoint) addAttachment(attached *attachedPeer) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isSlowRelay && attached.hasAlternative {
		return protocol.NewError(protocol.CodeOverloaded, "the uplink of peer %s is too slow for a relay", e.config.Identity.ID)
	}
	if previous := e.attachments[attached.remote.ID]; previous != nil {
		previous.closeLocked(errClosed)
	} else if len(e.attachments) >= maxAttachmentCount {
		return protocol.NewError(protocol.CodeOverloaded, "peer %s relays for its limit of %d peers", e.config.Identity.ID, maxAttachmentCount)
	}
	e.attachments[attached.remote.ID] = attached
	return nil
}

// UpdateUplink takes the uplink's bytes per second, or 0 if it has no known limit. While that is too slow for a relay, each call
// ends one attachment that has an alternative. A peer thus seldom loses both of its relays at once.
func (e *Endpoint) UpdateUplink(uplink int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSlowRelay = uplink > 0 && uplink < minRelayUplink
	for _, attached := range e.attachments {
		if e.isSlowRelay && attached.hasAlternative {
			attached.closeLocked(errClosed)
			return
		}
	}
}

func (e *Endpoint) removeAttachment(attached *attachedPeer) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.attachments[attached.remote.ID] == attached {
		delete(e.attachments, attached.remote.ID)
	}
	attached.closeLocked(errClosed)
	close(attached.legs)
	for leg := range attached.legs {
		leg.closeLocked(errClosed)
	}
}

func (e *Endpoint) findAttachmentLocked(peer protocol.PeerID) (*attachedPeer, error) {
	if attached := e.attachments[peer]; attached != nil {
		return attached, nil
	}
	return nil, protocol.NewError(protocol.CodeUnreachable, "peer %s is not attached to relay %s", peer, e.config.Identity.ID)
}

func (a *attachedPeer) sendMessage(message protocol.Message) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.transmitMessage(message); err != nil {
		return a.close(err)
	}
	return nil
}

func (e *Endpoint) acceptLeg(c *connection) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	attached, err := e.findAttachmentLocked(c.remote.ID)
	if err != nil {
		return err
	}
	select {
	case attached.legs <- c:
		return nil
	default:
		return protocol.NewError(protocol.CodeOverloaded, "peer %s has its limit of %d spare legs", c.remote.ID, cap(attached.legs))
	}
}

// serveSplice returns the reason for a refusal, or nil once it has closed the connection.
func (e *Endpoint) serveSplice(c *connection, target protocol.PeerID) error {
	if target == e.config.Identity.ID && c.remote.Role == protocol.RolePeer {
		c.prepareForSplice()
		e.ServeConnection(newTunnel(c))
		return nil
	}
	attached, err := e.admitSplice(target)
	if protocol.GetCode(err) == protocol.CodeUnreachable {
		return e.serveHairpinSplice(c, target, err)
	}
	if err != nil {
		return err
	}
	defer func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.spliceCount--
		attached.spliceCount--
	}()
	if err := attached.sendMessage(&protocol.RelayLegDemand{}); err != nil {
		return err
	}
	select {
	case leg, isAttached := <-attached.legs:
		if isAttached {
			e.spliceConnections(c, leg)
			return nil
		}
	case <-time.After(e.config.DialTimeout):
	}
	return protocol.NewError(protocol.CodeUnreachable, "peer %s did not connect to relay %s", target, e.config.Identity.ID)
}

func (e *Endpoint) admitSplice(target protocol.PeerID) (*attachedPeer, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	attached, err := e.findAttachmentLocked(target)
	if err != nil {
		return nil, err
	}
	if e.spliceCount >= maxSpliceCount || attached.spliceCount >= maxTargetSpliceCount {
		return nil, protocol.NewError(protocol.CodeOverloaded, "the relay carries %d connections, %d of them to peer %s", e.spliceCount, attached.spliceCount, target)
	}
	e.spliceCount++
	attached.spliceCount++
	return attached, nil
}

func (c *connection) prepareForSplice() {
	// The ends close an idle connection, so the relay need only detect that one has vanished.
	c.socket.stallTimeout = 0
	_ = c.socket.SetDeadline(time.Time{}) // If the socket is closed, the next read fails too.
	c.socket.enableKeepAlive(legKeepAliveDelay)
	// The sender sees no progress while its last bytes wait here.
	c.socket.limitUnsentBytes(shapedUnsentSize)
}

// spliceConnections forwards both directions until one has ended and the other has had time for its last bytes.
func (e *Endpoint) spliceConnections(first, second *connection) {
	for _, c := range []*connection{first, second} {
		c.prepareForSplice()
		c.socket.meter.setClass(classBulk)
		c.socket.writeTimeout = 2 * e.config.StallTimeout
		defer func() { _ = c.close(errClosed) }()
	}
	ended := make(chan struct{}, 2)
	go e.forwardBytes(first, second, ended)
	go e.forwardBytes(second, first, ended)
	<-ended
	select {
	case <-ended:
	case <-time.After(lingerTimeout):
	}
}

func (e *Endpoint) forwardBytes(source, destination *connection, ended chan<- struct{}) {
	err := destination.transmitMessage(&protocol.Done{})
	for chunk := make([]byte, maxRecordSize); err == nil; {
		length, _ := source.tls.Read(chunk) // crypto/tls returns an error again, without bytes.
		if length == 0 {
			break
		}
		e.traffic.relayedByteCount.Add(uint64(length))
		err = destination.transmitBytes(chunk[:length], maxRecordSize)
	}
	_ = destination.socket.closeWrite()
	ended <- struct{}{}
}

// serveIntroduce is the StreamHandler of an Introduce.
func serveIntroduce(stream *Stream, request *protocol.Introduce) {
	var reply protocol.Message = &protocol.Done{}
	if err := stream.endpoint.passIntroduction(stream.remote.ID, request); err != nil {
		reply = protocol.ConvertError(err)
	}
	stream.class = classControl
	if stream.WriteMessage(reply) == nil {
		stream.Release()
	}
}

func (e *Endpoint) passIntroduction(caller protocol.PeerID, request *protocol.Introduce) error {
	e.mutex.Lock()
	attached, err := e.findAttachmentLocked(request.Target)
	e.mutex.Unlock()
	if err != nil {
		return err
	}
	return attached.sendMessage(&protocol.Introduction{Caller: caller, Port: request.Introduction.Port})
}
