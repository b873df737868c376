// Package gather lets a well-connected peer ask many groups or peers for a client, whose traffic then follows the size of the result. Invariants:
//
//  1. A target answers a gatherer only with what it would tell the client that has signed the delegation.
//  2. A gatherer reports only complete and ordinary answers. It omits all else, and the client asks those targets itself.
//     No refusal, damage or silence is therefore ever evaluated from a gatherer's position in the network.
package gather

import (
	"bytes"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

const (
	// maxGatherCount bounds the running requests of clients, and with them the memory of their results.
	maxGatherCount = 4
	// callSlotCount calls run at once. Each may cost a handshake, and one that is slower than callSlotTimeout lets another start.
	callSlotCount   = 128
	callSlotTimeout = time.Second
	callTimeout     = 5 * time.Second
	// A peer of a small archive gets each delegation once for every group, from several gatherers at a time.
	maxVerifiedCount = 16
	verifiedLifetime = time.Second
)

// Config holds the dependencies of the service.
type Config struct {
	Reactor *reactor.Reactor
	Table   *directory.Table
	Router  *routing.Router
	// VerifySignature returns the subject of an unexpired certificate of this archive whose key has signed message.
	VerifySignature func(certificate, message, signature []byte) (protocol.Caller, error)
}

type service struct {
	Config
	calls       *reactor.CallQueue
	gatherCount int
	verified    []verifiedDelegation // The latest first.
}

type verifiedDelegation struct {
	encoded    []byte
	signer     protocol.Caller
	verifiedAt reactor.Instant
}

// StartService makes a peer a gatherer, and a target of other gatherers. The handler of GetView must already be registered.
func StartService(config Config) {
	s := &service{Config: config, calls: config.Reactor.NewCallQueue(callSlotCount, callSlotTimeout)}
	reactor.Handle(s.Reactor, s.handleGatherRecords)
	reactor.Handle(s.Reactor, s.handleGatherPeerStatuses)
	reactor.Handle(s.Reactor, s.handleDelegatedRequest)
	reactor.Intercept(s.Reactor, func(request reactor.Request, query *protocol.GetView, next func(reactor.Request, *protocol.GetView)) {
		next(request.MapReply(s.announceService), query)
	})
}

// IsGatherer reports whether a peer supports the requests of this package, and has the link and the time for them.
func IsGatherer(table *directory.Table, id protocol.PeerID) bool {
	record, _ := table.Peers.GetPeer(id)
	return record.GetSupportedFormat() >= protocol.FormatVersioned && !record.HasSlowUplink() && !record.IsStopping() &&
		!record.Reachability.IsOutboundOnly && table.Peers.IsEligible(id)
}

func (s *service) announceService(reply protocol.Message) protocol.Message {
	if view, isView := reply.(*protocol.View); isView {
		view.IsGatherer = IsGatherer(s.Table, s.Reactor.Self)
	}
	return reply
}

func (s *service) handleDelegatedRequest(request reactor.Request, message *protocol.DelegatedRequest) {
	signer, err := s.verifyDelegation(&message.Delegation, request.Caller.ID)
	if err != nil {
		request.Reply(protocol.ConvertError(err))
		return
	}
	s.Reactor.Deliver(signer, protocol.Envelope{Call: 1, Body: protocol.Payload{Message: message.GetRequest()}}, func(reply protocol.Envelope) {
		request.Reply(reply.Body.Message)
	})
}

// verifyDelegation returns the client in whose name gatherer may ask.
func (s *service) verifyDelegation(delegation *protocol.Delegation, gatherer protocol.PeerID) (protocol.Caller, error) {
	if delegation.Gatherer != gatherer {
		return protocol.Caller{}, protocol.NewError(protocol.CodeInvalid, "the delegation is for peer %s, and not for %s", delegation.Gatherer, gatherer)
	}
	if age := s.Reactor.Clock.GetWallTime().Sub(delegation.SignedAt); age > protocol.DelegationLifetime || age < -protocol.DelegationLifetime {
		return protocol.Caller{}, protocol.NewError(protocol.CodeDenied, "the delegation has the age %s, expected at most %s: check the clocks", age, protocol.DelegationLifetime)
	}
	signer, err := s.findSigner(delegation)
	if err == nil && (signer.Role == protocol.RolePeer || s.Table.Orders.IsCallerRevoked(signer)) {
		err = protocol.NewError(protocol.CodeDenied, "%s is revoked or no client, and may not delegate", signer.ID)
	}
	return signer, err
}

func (s *service) findSigner(delegation *protocol.Delegation) (protocol.Caller, error) {
	encoded, now := protocol.Encode(delegation), s.Reactor.GetNow()
	s.verified = slices.DeleteFunc(s.verified, func(known verifiedDelegation) bool { return now-known.verifiedAt > verifiedLifetime })
	for _, known := range s.verified {
		if bytes.Equal(known.encoded, encoded) {
			return known.signer, nil
		}
	}
	signer, err := s.VerifySignature(delegation.Certificate, delegation.GetSignedBytes(), delegation.Signature)
	if err == nil {
		s.verified = slices.Insert(s.verified[:min(len(s.verified), maxVerifiedCount-1)], 0, verifiedDelegation{encoded, signer, now})
	}
	return signer, err
}

// admitGather returns the function that ends a client's request, or nil if it has refused that.
func (s *service) admitGather(request reactor.Request, delegation *protocol.Delegation, targetCount int) (reply func(protocol.Message)) {
	signer, err := s.verifyDelegation(delegation, s.Reactor.Self)
	switch {
	case err != nil:
	case signer.ID != request.Caller.ID:
		err = protocol.NewError(protocol.CodeDenied, "the delegation is signed by %s, and not by the caller %s", signer.ID, request.Caller.ID)
	case targetCount > protocol.MaxGatherTargetCount:
		err = protocol.NewError(protocol.CodeInvalid, "the request names %d targets, expected at most %d", targetCount, protocol.MaxGatherTargetCount)
	case s.gatherCount == maxGatherCount || !IsGatherer(s.Table, s.Reactor.Self):
		err = protocol.NewError(protocol.CodeOverloaded, "peer %s cannot gather now", s.Reactor.Self)
	default:
		s.gatherCount++
		return func(result protocol.Message) {
			s.gatherCount--
			request.Reply(result)
		}
	}
	request.Reply(protocol.ConvertError(err))
	return nil
}

// mayAsk reports whether a peer is worth a call. A retired one may be in hostile hands, and must get none.
func (s *service) mayAsk(id protocol.PeerID) bool {
	peers := s.Table.Peers
	return !peers.IsRetired(id) && !peers.IsAbsent(id) && peers.GetSupportedFormat(id) >= protocol.FormatVersioned
}

func (s *service) handleGatherPeerStatuses(request reactor.Request, query *protocol.GatherPeerStatuses) {
	reply := s.admitGather(request, &query.Delegation, len(query.Peers))
	if reply == nil {
		return
	}
	result, calls := &protocol.GatheredPeerStatuses{}, s.newRound()
	for _, peer := range query.Peers {
		if s.mayAsk(peer) {
			callTarget(calls, peer, &protocol.DelegatedRequest{Delegation: query.Delegation}, func(status *protocol.PeerStatus, err error) {
				if err == nil && status.Record.ID == peer {
					result.Statuses = append(result.Statuses, *status)
				}
			})
		}
	}
	calls.awaitEnd(func() { reply(result) })
}
