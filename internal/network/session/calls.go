package session

import (
	"context"
	"fmt"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// defaultCallTimeout applies if the context has no deadline. It also bounds the retries of a cancelled group call.
const defaultCallTimeout = 30 * time.Second

var errClosed = protocol.NewError(protocol.CodeUnreachable, "the connection to the archive is closed")

// Call sends a request to a peer once and waits for the reply, until ctx ends or, if it has no deadline, for 30 s.
// Without a reply the error has CodeUnreachable, and also matches the error of ctx if that has ended.
func Call[Reply protocol.Message](ctx context.Context, s *Session, peer protocol.PeerID, request protocol.Message) (Reply, error) {
	return awaitResult(ctx, s, func() *protocol.Error { return newUnresponsivePeerError(peer) }, func(done func(Reply, error)) {
		s.ensurePeerIsKnown(peer, func() {
			if ctx.Err() != nil {
				return
			}
			reactor.Call(s.host.Reactor, peer, request, getTimeout(ctx), func(reply Reply, err error) {
				s.refreshIfUnreachable(err)
				done(reply, err)
			})
		})
	})
}

// CallGroup sends a command or query to a group, possibly several times, until ctx ends or, if it has no deadline,
// for 30 s. Without an answer the error has CodeNoMajority, and also matches the error of ctx if that has ended.
// A command may then still take effect.
func CallGroup[Reply protocol.Message](ctx context.Context, s *Session, group protocol.GroupID, body protocol.Message) (Reply, error) {
	for {
		reply, err := awaitResult(ctx, s, func() *protocol.Error { return newUnresponsiveGroupError(group) }, func(done func(Reply, error)) {
			routing.Call(s.router, group, body, min(getTimeout(ctx), defaultCallTimeout), done)
		})
		if _, hasDeadline := ctx.Deadline(); !hasDeadline || protocol.GetCode(err) != protocol.CodeNoMajority || getContextError(ctx) != nil {
			return reply, err
		}
	}
}

// OpenStream starts an exchange with a peer on a data connection, which is aborted when ctx ends.
func (s *Session) OpenStream(ctx context.Context, peer protocol.PeerID) (*transport.Stream, error) {
	if s.self.Role != protocol.RoleAdministrator {
		return s.host.Endpoint.OpenStream(ctx, peer)
	}
	if s.self.Role == protocol.RoleAdministrator {
		if err := s.awaitCompletion(ctx, func(done func(error)) { s.ensurePeerIsKnown(peer, func() { done(nil) }) }); err != nil {
			return nil, err
		}
	}
	stream, err := s.host.Endpoint.OpenStream(ctx, peer)
	if err != nil {
		s.host.Run(func() { s.refreshIfUnreachable(err) })
	}
	return stream, err
}

// ensurePeerIsKnown runs done at once, unless an administrator must first pull the directory for the peer's address.
// Other clients get each address with the reply that names the peer.
func (s *Session) ensurePeerIsKnown(peer protocol.PeerID, done func()) {
	if _, isKnown := s.table.Peers.GetPeer(peer); isKnown || s.self.Role != protocol.RoleAdministrator {
		done()
	} else {
		s.router.RefreshSoon(func(error) { done() })
	}
}

func (s *Session) refreshIfUnreachable(err error) {
	if protocol.GetCode(err) == protocol.CodeUnreachable && s.self.Role == protocol.RoleAdministrator {
		s.router.RefreshSoon(nil)
	}
}

func (s *Session) awaitCompletion(ctx context.Context, start func(done func(error))) error {
	_, err := awaitResult(ctx, s, newDirectoryTimeoutError, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// awaitResult runs start as an event and waits until it calls done. If ctx ends first, the error wraps that of describeTimeout.
func awaitResult[Value any](
	ctx context.Context, s *Session, describeTimeout func() *protocol.Error, start func(done func(Value, error)),
) (Value, error) {
	type result struct {
		value Value
		err   error
	}
	var zero Value
	results := make(chan result, 1)
	if ctx.Err() == nil {
		s.host.Run(func() { start(func(value Value, err error) { results <- result{value, err} }) })
	}
	select {
	case outcome := <-results:
		if cause := getContextError(ctx); cause != nil && protocol.GetCode(outcome.err) == describeTimeout().Code {
			return zero, fmt.Errorf("%w: %w", outcome.err, cause)
		}
		return outcome.value, outcome.err
	case <-ctx.Done():
		return zero, fmt.Errorf("%w: %w", describeTimeout(), ctx.Err())
	case <-s.host.GetStopSignal():
		return zero, errClosed
	}
}

// getContextError also reports a deadline that has passed before the timer of ctx has fired.
func getContextError(ctx context.Context) error {
	if getTimeout(ctx) <= 0 {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

func getTimeout(ctx context.Context) time.Duration {
	if deadline, exists := ctx.Deadline(); exists {
		return time.Until(deadline)
	}
	return defaultCallTimeout
}

func newUnresponsivePeerError(peer protocol.PeerID) *protocol.Error {
	return protocol.NewError(protocol.CodeUnreachable, "peer %s did not reply", peer)
}

func newUnresponsiveGroupError(group protocol.GroupID) *protocol.Error {
	return protocol.NewError(protocol.CodeNoMajority, "group %d has no reachable witness majority", group)
}

func newDirectoryTimeoutError() *protocol.Error {
	return protocol.NewError(protocol.CodeUnreachable, "no peer sent the directory")
}
