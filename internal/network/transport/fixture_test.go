package transport

import (
	"io"
	"sync"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = 30 * time.Second

func receiveValue[Value any](t testing.TB, channel <-chan Value) Value {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %s", *new(Value), testTimeout)
		panic("unreachable")
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for deadline := time.Now().Add(testTimeout); !condition(); <-ticker.C {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

type testArchive struct {
	t              testing.TB
	authority      *identity.Authority
	addresses      sync.Map // From protocol.PeerID to string.
	reachabilities sync.Map // From protocol.PeerID to protocol.Reachability.
}

func newTestArchive(t testing.TB) *testArchive {
	return &testArchive{t: t, authority: testassert.RequireValue(identity.CreateAuthority())}
}

// testEndpoint echoes each call except GetCertificate, which it answers with the caller's standing.
// For a Ping, and for an Offer with ChecksGroup, it passes the function that replies to heldReplies.
type testEndpoint struct {
	*Endpoint
	archive     *testArchive
	id          protocol.PeerID
	revokedIDs  sync.Map
	arrivals    chan protocol.Envelope // Replies and notifications.
	heldReplies chan func()
	disconnects chan error
}

func (a *testArchive) createEndpoint(id protocol.PeerID, role protocol.Role, options Options) *testEndpoint {
	return a.createEndpointWithLifetime(id, role, options, time.Hour)
}

func (a *testArchive) createEndpointWithLifetime(id protocol.PeerID, role protocol.Role, options Options, lifetime time.Duration) *testEndpoint {
	credentials := testassert.RequireValue(a.authority.Issue(protocol.Caller{ID: id, Role: role}, time.Now().Add(lifetime)))
	e := &testEndpoint{
		archive: a, id: id,
		arrivals: make(chan protocol.Envelope, 1024), heldReplies: make(chan func(), 1), disconnects: make(chan error, 1024),
	}
	e.Endpoint = New(Config{
		Options:  options,
		Identity: testassert.RequireValue(identity.Load(credentials)),
		GetRecord: func(peer protocol.PeerID) protocol.PeerRecord {
			value, _ := a.addresses.Load(peer)
			address, _ := value.(string)
			value, _ = a.reachabilities.Load(peer)
			reachability, _ := value.(protocol.Reachability)
			return protocol.PeerRecord{ID: peer, Address: address, Reachability: reachability}
		},
		IsRevoked:        e.isRevoked,
		Deliver:          e.deliverEnvelopes,
		ReportDisconnect: func(_ protocol.PeerID, cause error) { e.disconnects <- cause },
	})
	a.t.Cleanup(e.Close)
	return e
}

func (a *testArchive) startPeer(id protocol.PeerID, options Options) *testEndpoint {
	return a.createEndpoint(id, protocol.RolePeer, options).startServing(echoStream)
}

func (a *testArchive) createClient(options Options) *testEndpoint {
	return a.createEndpoint(100, protocol.RoleWriter, options)
}

func (e *testEndpoint) startServing(handler StreamHandler) *testEndpoint {
	listener := testassert.RequireValue(Listen("127.0.0.1:0"))
	e.archive.addresses.Store(e.id, listener.Addr().String())
	e.Serve(listener, handler)
	return e
}

func (e *testEndpoint) getAddress() string { return e.config.GetRecord(e.id).Address }

func (e *testEndpoint) isRevoked(remote protocol.Caller) bool {
	_, isRevoked := e.revokedIDs.Load(remote.ID)
	return isRevoked
}

func (e *testEndpoint) deliverEnvelopes(remote Remote, envelopes []protocol.Envelope, sendReply func(protocol.Envelope)) {
	defer e.Flush()
	for _, envelope := range envelopes {
		reply := protocol.Envelope{Call: envelope.Call, IsReply: true, Body: envelope.Body}
		if envelope.IsReply || envelope.Call == 0 {
			e.arrivals <- envelope
		} else if isReplyHeld(envelope.Body.Message) {
			e.heldReplies <- func() { sendReply(reply); e.Flush() }
		} else if _, isQuery := envelope.Body.Message.(*protocol.GetCertificate); isQuery {
			reply.Body.Message = &protocol.PeerCertificate{Certificate: []byte(remote.Standing.String())}
			sendReply(reply)
		} else {
			sendReply(reply)
		}
	}
}

func isReplyHeld(request protocol.Message) bool {
	_, isPing := request.(*protocol.Ping)
	offer, isOffer := request.(*protocol.Offer)
	return isPing || isOffer && offer.ChecksGroup
}

func (e *testEndpoint) sendMessage(peer protocol.PeerID, call uint64, message protocol.Message) {
	e.Send(peer, protocol.Envelope{Call: call, Body: protocol.Payload{Message: message}})
	e.Flush()
}

// callEcho returns nil after the reply, or the cause of a disconnect.
func (e *testEndpoint) callEcho(peer protocol.PeerID) error {
	e.sendMessage(peer, 1, &protocol.Done{})
	select {
	case <-e.arrivals:
		return nil
	case err := <-e.disconnects:
		return err
	case <-time.After(testTimeout):
		return protocol.NewError(protocol.CodeInternal, "neither a reply nor a disconnect")
	}
}

func (e *testEndpoint) getConnectionCount() int {
	statistics := e.GetStatistics()
	return statistics.InboundCount + statistics.OutboundCount
}

// echoStream returns the Length bytes that follow a ReadRequest.
func echoStream(stream *Stream, request protocol.Message) {
	body := make([]byte, request.(*protocol.ReadRequest).Length)
	if _, err := io.ReadFull(stream, body); err == nil && stream.WriteMessage(&protocol.Done{}) == nil {
		_, _ = stream.Write(body)
		stream.Release()
	}
}
