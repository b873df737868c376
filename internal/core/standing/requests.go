package standing

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// proxyCount is the number of peers with which a revoked peer stays in contact. Few suffice, and a seized disk shows their addresses.
	proxyCount = 3
	// maxProxiedCount and maxHeldCount bound the memory of the requests that a peer passes on, and of those that wait for a check.
	maxProxiedCount = 256
	maxHeldCount    = 1024
	// maxProxyTimeout covers a holder's longest request, and keeps a caller from occupying one of maxProxiedCount for longer.
	maxProxyTimeout = 8 * time.Second
)

func (m *Monitor) handleGetView(request reactor.Request, query *protocol.GetView) {
	m.detectPause()
	if caller := request.Caller; caller.Role != protocol.RolePeer && !caller.IsRestricted() && query.ConfirmsLease {
		m.confirmLease(func(isConnected bool) { m.sendView(request, query, isConnected) })
	} else {
		m.sendView(request, query, m.isConnected())
	}
}

func (m *Monitor) sendView(request reactor.Request, query *protocol.GetView, isConnected bool) {
	switch caller := request.Caller; {
	case caller.IsRestricted():
		request.Reply(m.getRevocation(caller, query))
	case m.isRevoked():
		request.Reply(m.newRevokedError())
	default:
		view, refusal := m.table.GetView(caller, query)
		if refusal != nil {
			request.Reply(refusal)
			return
		}
		view.IsConnected = isConnected && (caller.Role == protocol.RolePeer || !m.isUnverified())
		request.Reply(view)
	}
}

func (m *Monitor) interceptGroupRequest(request reactor.Request, message *protocol.GroupRequest, next func(reactor.Request, *protocol.GroupRequest)) {
	m.detectPause()
	if m.isResuming && len(m.heldRequests) < maxHeldCount {
		// A refusal would send the caller to further witnesses, and so add to the overload that may have caused the pause.
		m.heldRequests = append(m.heldRequests, func() { m.interceptGroupRequest(request, message, next) })
		if m.current.hasEnded {
			m.startCheck()
		}
		return
	}
	if needsContacts(request.Caller) || needsContacts(message.Origin) {
		request = request.MapReply(func(reply protocol.Message) protocol.Message { return m.addContacts(message, reply) })
	}
	switch {
	case m.isRevoked(): // The request was held during the check that showed it.
		request.Reply(protocol.NewError(protocol.CodeNotWitness, "peer %s is revoked", m.reactor.Self))
	case request.Caller.IsRestricted():
		m.proxyRevokedRequest(request, message)
	case !m.isAdmitted:
		request.Reply(protocol.NewError(protocol.CodeNotWitness, "peer %s is checking that it still belongs to the archive", m.reactor.Self))
	case message.MayProxy && !m.table.Routes.GetGroupConfig(message.Group).HasPeer(m.reactor.Self):
		m.proxyLocate(request, message)
	case !m.isConnected() || m.isUnverified():
		next(request.MapReply(markIsolated), message)
	default:
		next(request, message)
	}
}

func (m *Monitor) releaseRequests() {
	held := m.heldRequests
	m.heldRequests, m.isResuming = nil, false
	for _, resumeRequest := range held {
		m.reactor.Defer(resumeRequest)
	}
}

func markIsolated(reply protocol.Message) protocol.Message {
	if original, isResponse := reply.(*protocol.GroupResponse); isResponse && !original.IsUnanswered() {
		response := *original
		response.IsIsolated = true
		return &response
	}
	return reply
}

// needsContacts reports whether caller is a client without the directory.
func needsContacts(caller protocol.Caller) bool {
	return caller.Role&^(protocol.RolePeer|protocol.RoleAdministrator) != 0 && !caller.IsRestricted()
}

// addContacts tells a client how to reach the peers that a GroupResponse names.
func (m *Monitor) addContacts(request *protocol.GroupRequest, reply protocol.Message) protocol.Message {
	original, isResponse := reply.(*protocol.GroupResponse)
	if !isResponse {
		return reply
	}
	response := *original
	response.Contacts = m.table.Peers.AppendContacts(response.Contacts, protocol.ListNamedPeers(response.Body.Message)...)
	if response.Route.Position > request.KnownRoute && request.Origin.ID == 0 {
		response.Contacts = m.table.Peers.AppendWitnessContacts(response.Contacts, response.Route)
	}
	return &response
}

// proxyLocate saves a client that has just started the request for a route, and the handshake with a witness.
func (m *Monitor) proxyLocate(request reactor.Request, message *protocol.GroupRequest) {
	if _, isLocate := message.Body.Message.(*protocol.Locate); !isLocate {
		request.Reply(protocol.NewError(protocol.CodeDenied, "only a witness accepts %s", protocol.GetMessageName(message.Body.Message)))
		return
	}
	if denial := protocol.Authorize(request.Caller, message.Body.Message); denial != nil { // The witness sees only this peer.
		request.Reply(denial)
		return
	}
	if route := m.table.Routes.GetGroupConfig(message.Group); m.isMajorityAbsent(route) {
		request.Reply(&protocol.GroupResponse{Applied: route.Position, Route: route, Body: protocol.Operation{Message: &protocol.Location{LacksLeader: true}}})
		return
	}
	m.proxyRequest(request, protocol.Caller{}, message, func(response *protocol.GroupResponse) {
		response.Leader, response.Route = m.router.GetLeader(message.Group), m.table.Routes.GetGroupConfig(message.Group)
	})
}

func (m *Monitor) isMajorityAbsent(route protocol.GroupConfig) bool {
	absentCount := 0
	for _, member := range route.Members {
		if !member.IsLearner && (m.table.Peers.IsAbsent(member.Peer) || m.table.Peers.IsRetired(member.Peer)) {
			absentCount++
		}
	}
	return absentCount > route.CountVoters()/2
}

// proxyRevokedRequest asks a group in the name of a revoked peer, which learns neither its members nor their addresses.
func (m *Monitor) proxyRevokedRequest(request reactor.Request, message *protocol.GroupRequest) {
	if denial := m.table.Orders.AuthorizeGroupRequest(request.Caller, message.Body.Message); denial != nil {
		request.Reply(denial)
		return
	}
	if !m.table.Orders.MayProxyRevoked(m.reactor.Self, request.Caller, message.Body.Message) {
		request.Reply(protocol.NewError(protocol.CodeNotWitness, "peer %s is not the receiver of a salvage of %s", m.reactor.Self, request.Caller.ID))
		return
	}
	m.proxyRequest(request, request.Caller, message, func(response *protocol.GroupResponse) { response.Leader = m.reactor.Self })
}

func (m *Monitor) proxyRequest(request reactor.Request, origin protocol.Caller, message *protocol.GroupRequest, complete func(*protocol.GroupResponse)) {
	if m.proxiedCount == maxProxiedCount {
		request.Reply(protocol.NewError(protocol.CodeNotWitness, "peer %s is passing on its limit of %d requests", m.reactor.Self, maxProxiedCount))
		return
	}
	m.proxiedCount++
	proxied := protocol.GroupRequest{Group: message.Group, Origin: origin, Body: message.Body, Timeout: min(message.Timeout, maxProxyTimeout)}
	proxied.IsForBaseClient = message.IsFromBaseClient(request.Caller)
	m.router.SendRequest(proxied, func(body protocol.Message, err error) {
		m.proxiedCount--
		if protocol.IsBaseClientRefusal(err) {
			body = protocol.ErrBaseClient
		} else if err != nil {
			// The text of a failed dial has an address.
			body = protocol.NewError(protocol.GetCode(err), "group %d refused the request: %s", message.Group, protocol.GetCode(err))
		}
		response := &protocol.GroupResponse{Applied: m.router.GetApplied(message.Group), Body: protocol.Operation{Message: body}}
		complete(response)
		request.Reply(response)
	})
}
