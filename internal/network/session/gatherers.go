package session

import (
	"context"
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// SignDelegation completes a delegation in the name of the session's credential.
func (s *Session) SignDelegation(delegation protocol.Delegation) protocol.Delegation {
	delegation.SignedAt = protocol.NewTimestamp(time.Now())
	delegation.Certificate, delegation.Signature = s.identity.SignMessage(delegation.GetSignedBytes())
	return delegation
}

// ListGatherers returns the contacts that have offered to gather. It returns none if no comparison of views succeeds.
func (s *Session) ListGatherers(ctx context.Context) []protocol.PeerID {
	gatherers, err := awaitResult(ctx, s, newDirectoryTimeoutError, s.router.ListGatherers)
	if err != nil {
		return nil
	}
	return gatherers
}

// SelectUnconnectedGroups returns those of groups to whose leader the session has no connection.
func (s *Session) SelectUnconnectedGroups(groups []protocol.GroupID) (unconnected []protocol.GroupID) {
	s.host.Run(func() { unconnected = slices.DeleteFunc(slices.Clone(groups), s.router.IsLeaderConnected) })
	return unconnected
}

// GatherRecords returns only a reply on which the client can rely, as CallGroup does. send makes the call to the request's gatherer.
func (s *Session) GatherRecords(ctx context.Context, request *protocol.GatherRecords, send func() (*protocol.GatheredRecords, error)) (*protocol.GatheredRecords, error) {
	var requestedAt reactor.Instant
	s.host.Run(func() { requestedAt = s.host.Reactor.GetNow() })
	reply, err := send()
	if err != nil {
		return nil, err
	}
	return reply, s.awaitCompletion(ctx, func(done func(error)) {
		s.router.AcceptGathered(request.Delegation.Gatherer, request.Groups, reply, requestedAt, done)
	})
}
