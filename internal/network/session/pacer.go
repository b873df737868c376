package session

import (
	"context"

	"custody/internal/core/reactor"
	"custody/internal/network/fanout"
	"custody/internal/protocol"
)

// GetPacer returns the Pacer of this session's link.
func (s *Session) GetPacer() *fanout.Pacer { return s.pacer }

// RunPacedCall is Pacer.RunCall for a request that has a reply. It replaces call.Send by send, and ends when the Session is closed.
func RunPacedCall[Reply any](ctx context.Context, s *Session, call fanout.Call, send func(context.Context) (Reply, error)) (reply Reply, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	call.Send = func(ctx context.Context) (err error) {
		reply, err = send(ctx)
		return err
	}
	err = s.pacer.RunCall(ctx, call)
	if err != nil && s.lifetime.Err() != nil {
		return reply, errClosed
	}
	return reply, err
}

// linkProber implements fanout.Prober.
type linkProber struct{ session *Session }

func (p linkProber) ListRecentSenders() (peers []protocol.PeerID) {
	p.session.host.Run(func() { peers = p.session.host.Reactor.ListRecentSenders() })
	return peers
}

// SendPing makes no peer suspect by its timeout, because it tests the link and not the peer.
func (p linkProber) SendPing(peer protocol.PeerID) bool {
	s := p.session
	_, err := awaitResult(context.Background(), s, func() *protocol.Error { return newUnresponsivePeerError(peer) }, func(done func(*protocol.Done, error)) {
		reactor.CallInBackground(s.host.Reactor, peer, &protocol.Ping{}, defaultCallTimeout, done)
	})
	return protocol.GetCode(err) != protocol.CodeUnreachable // A refusal is an answer too.
}
