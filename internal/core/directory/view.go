package directory

import (
	"encoding/binary"
	"math"
	"slices"

	"custody/internal/protocol"
)

const (
	// SampleSize is the number of peers that SamplePeers returns from a large table.
	SampleSize = 16
	// sampledWitnessCount of them are witnesses if possible: they tend to run for long.
	// The others keep the sample independent of the witnesses, which can all be lost together.
	sampledWitnessCount = 11
)

// SamplePeers returns dialable peers that follow origin on the ring of IDs and are neither expired nor retired. Equal tables give
// equal results. Absent peers count, because a few peers that are cut off report all others as absent.
func (t *Table) SamplePeers(origin protocol.PeerID) []protocol.PeerID {
	var witnesses, others []protocol.PeerID
	for id := range t.Peers.IterateRing(origin) {
		switch {
		case id == origin || t.Peers.IsRetired(id) || t.Peers.IsOutboundOnly(id) || t.Peers.isExpired(id):
		case len(witnesses) < sampledWitnessCount && t.Routes.GetReplicaCount(id) > 0:
			witnesses = append(witnesses, id)
		case len(others) < SampleSize:
			others = append(others, id)
		}
		if len(witnesses) == sampledWitnessCount && len(witnesses)+len(others) >= SampleSize {
			break
		}
	}
	return append(witnesses, others[:min(len(others), SampleSize-len(witnesses))]...)
}

func (p *Peers) isExpired(id protocol.PeerID) bool {
	if !p.IsAbsent(id) {
		return false
	}
	record, _ := p.GetPeer(id)
	return record.IsExpired()
}

// GetMonitors returns up to count candidates for a group's monitors: the first eligible peers outside its route on the
// ring of peer IDs, from a hash of the group. It adds up to formerCount peers before the last of them that only their absence
// or a fault excludes, because the table of an earlier leader may have lacked that report.
// Most absences in a split are never reported, so up to formerCount peers that isSuspect selects are included but not counted.
func (t *Table) GetMonitors(group protocol.GroupID, count, formerCount int, isSuspect func(protocol.PeerID) bool) []protocol.PeerID {
	route := t.Routes.GetGroupConfig(group)
	var monitors, suspects, former []protocol.PeerID
	for id := range t.Peers.IterateRing(getRingStart(group)) {
		switch {
		case len(monitors) >= count:
			return slices.Concat(monitors, suspects, former)
		case route.HasPeer(id):
		case t.Peers.IsEligible(id) && len(suspects) < formerCount && isSuspect(id):
			suspects = append(suspects, id)
		case t.Peers.IsEligible(id):
			monitors = append(monitors, id)
		case len(former) < formerCount && !t.Peers.IsEvacuating(id) && !t.Orders.IsRevoked(id):
			former = append(former, id)
		}
	}
	return slices.Concat(monitors, suspects, former)
}

func getRingStart(group protocol.GroupID) protocol.PeerID {
	return protocol.PeerID(hashBytes(binary.BigEndian.AppendUint32(nil, uint32(group))))
}

// AppendContacts adds what a client may learn about each known peer, unless contacts already has it: its record without
// failure domain, state, fault, absence and software version. A retired peer has the state PeerLeft, no address and the highest revision.
// An outbound-only peer has no address either, and is followed by its relays.
func (p *Peers) AppendContacts(contacts []protocol.PeerRecord, peers ...protocol.PeerID) []protocol.PeerRecord {
	isListed := map[protocol.PeerID]bool{}
	for _, contact := range contacts {
		isListed[contact.ID] = true
	}
	for queue := slices.Clip(peers); len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if id == 0 || isListed[id] {
			continue
		}
		isListed[id] = true
		if p.IsRetired(id) {
			contacts = append(contacts, protocol.PeerRecord{ID: id, Revision: math.MaxInt64, State: protocol.PeerLeft})
		} else if record, isKnown := p.GetPeer(id); isKnown && !record.IsExpired() {
			record.Fault, record.AbsentSince = protocol.RefusalNone, 0
			record.Domain, record.State, record.SoftwareVersion = "", protocol.PeerActive, ""
			if record.Reachability.IsOutboundOnly {
				record.Address, record.Reachability.SecondAddress = "", ""
			}
			contacts, queue = append(contacts, record), append(queue, record.Reachability.Relays[:]...)
		}
	}
	return contacts
}

// AppendWitnessContacts is AppendContacts for the members of routes.
func (p *Peers) AppendWitnessContacts(contacts []protocol.PeerRecord, routes ...protocol.GroupConfig) []protocol.PeerRecord {
	var peers []protocol.PeerID
	for _, route := range routes {
		for _, member := range route.Members {
			peers = append(peers, member.Peer)
		}
	}
	return p.AppendContacts(contacts, peers...)
}

// GetView returns the reply to a GetView of caller. IsConnected is left to the peer.
func (t *Table) GetView(caller protocol.Caller, request *protocol.GetView) (*protocol.View, *protocol.Error) {
	if len(request.Groups) > protocol.MaxViewGroupCount || len(request.Peers) > protocol.MaxViewPeerCount {
		return nil, protocol.NewError(protocol.CodeInvalid, "request names %d groups and %d peers, expected at most %d and %d",
			len(request.Groups), len(request.Peers), protocol.MaxViewGroupCount, protocol.MaxViewPeerCount)
	}
	if len(request.KnownRoutes) > t.archive.GroupCount {
		return nil, protocol.NewError(protocol.CodeInvalid, "request names %d routes, expected at most %d", len(request.KnownRoutes), t.archive.GroupCount)
	}
	view := t.Orders.GetSettings().createView()
	view.AuthorityRevocationCount = len(t.Orders.effects.revokedByAuthority)
	if caller.Role != protocol.RolePeer && !request.OmitsContacts {
		view.Contacts = t.Peers.AppendContacts(nil, slices.DeleteFunc(t.SamplePeers(caller.ID), t.Peers.IsAbsent)...)
	}
	if caller.GetScope() != "" && len(request.Groups) == 0 {
		t.Orders.addCollectionsToView(caller, view)
	}
	for route := range t.Routes.iterateKnown {
		if generation := route.Position.GetGeneration(); generation > 0 {
			view.Generations = append(view.Generations, protocol.GroupGeneration{Group: route.Group, Generation: generation})
		}
	}
	for _, group := range request.Groups {
		view.Routes = append(view.Routes, t.Routes.GetGroupConfig(group))
	}
	for _, known := range request.KnownRoutes {
		if position := t.Routes.GetGroupConfig(known.Group).Position; position > known.Position {
			view.NewerRoutes = append(view.NewerRoutes, protocol.GroupPosition{Group: known.Group, Position: position})
		}
	}
	view.Witnesses = t.Peers.AppendWitnessContacts(nil, view.Routes...)
	for _, peer := range request.Peers {
		if t.Peers.IsRetired(peer) {
			view.Retired = append(view.Retired, peer)
		}
	}
	return view, nil
}

// MergeContacts stores the result of AppendContacts. It is only for a table that never gossips: a client's or a revoked peer's.
func (p *Peers) MergeContacts(contacts []protocol.PeerRecord) {
	for _, contact := range contacts {
		p.MergePeer(contact)
	}
}

// ListRetiredContacts returns the peers that MergeContacts has stored as retired.
func (p *Peers) ListRetiredContacts() (peers []protocol.PeerID) {
	for index := range p.GetUnexpiredCount() {
		if record := p.GetPeerAt(index); isRetiredContact(record) {
			peers = append(peers, record.ID)
		}
	}
	return peers
}

func isRetiredContact(record protocol.PeerRecord) bool {
	return record.Revision == math.MaxInt64 && record.State == protocol.PeerLeft
}

// ResetRetiredContact replaces such a contact by a record that yields to every other.
func (p *Peers) ResetRetiredContact(id protocol.PeerID) {
	if previous, _ := p.GetPeer(id); isRetiredContact(previous) {
		record := protocol.PeerRecord{ID: id}
		p.storePeer(&record, false)
		p.feed.replaceDigest(getPeerBucket(id), hashPeer(&previous), hashPeer(&record))
	}
}
