package gather

import (
	"cmp"
	"maps"
	"slices"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxResultSize bounds a reply, which passes a volunteer's uplink and must reach a slow client within its timeout.
	maxResultSize = 256 << 10
	// maxWitnessCount witnesses of a group are asked in turn, while they fail.
	maxWitnessCount = 3
)

// recordGather is one running GatherRecords.
type recordGather struct {
	*service
	query    *protocol.GatherRecords
	listings []groupListing // In the order of query.Groups.

	directories      []protocol.SealedName
	directoryIndexes map[string]int
	size             int // Of the records and directories.
}

type groupListing struct {
	route       protocol.Position // Zero unless the listing is complete.
	records     []protocol.Record
	directories []directoryCount
}

type directoryCount struct{ index, documentCount int32 }

func (s *service) handleGatherRecords(request reactor.Request, query *protocol.GatherRecords) {
	reply := s.admitGather(request, &query.Delegation, len(query.Groups))
	if reply == nil {
		return
	}
	g := &recordGather{service: s, query: query, listings: make([]groupListing, len(query.Groups)), directoryIndexes: map[string]int{}}
	calls := s.newRound()
	for index, group := range query.Groups {
		g.requestPage(calls, index, protocol.ObjectID{}, s.rankWitnesses(group))
	}
	calls.awaitEnd(func() { g.checkCopies(func() { reply(g.buildResult()) }) })
}

// rankWitnesses prefers a witness that needs no handshake, and then the leader.
func (s *service) rankWitnesses(group protocol.GroupID) (witnesses []protocol.PeerID) {
	members := s.Table.Routes.GetGroupConfig(group).Members
	for _, index := range s.Reactor.Random.Perm(len(members)) {
		if member := members[index]; !member.IsLearner && s.mayAsk(member.Peer) {
			witnesses = append(witnesses, member.Peer)
		}
	}
	getCost := func(peer protocol.PeerID) (cost int) {
		for _, isCostly := range []bool{s.Reactor.IsSuspect(peer), !s.Reactor.IsConnected(peer), peer != s.Router.GetLeader(group)} {
			if cost *= 2; isCostly {
				cost++
			}
		}
		return cost
	}
	slices.SortStableFunc(witnesses, func(left, right protocol.PeerID) int { return cmp.Compare(getCost(left), getCost(right)) })
	return witnesses[:min(len(witnesses), maxWitnessCount)]
}

func (g *recordGather) requestPage(calls *round, index int, start protocol.ObjectID, witnesses []protocol.PeerID) {
	if len(witnesses) == 0 {
		return
	}
	group, listing := g.query.Groups[index], &g.listings[index]
	request := &protocol.DelegatedRequest{Delegation: g.query.Delegation, Group: group, Start: start, Timeout: callTimeout}
	callTarget(calls, witnesses[0], request, func(response *protocol.GroupResponse, err error) {
		var page *protocol.RecordPage
		if err == nil {
			page, err = protocol.CastReply[*protocol.RecordPage](response.Body.Message, nil)
		}
		if err != nil {
			g.requestPage(calls, index, start, witnesses[1:])
			return
		}
		// The client compares the route with its own knowledge. This peer knows every generation that has opened, unless it is revoked.
		route := min(response.Route.Position, response.Applied)
		if response.IsIsolated || route < g.Table.Routes.GetGroupConfig(group).Position || page.Incomplete || slices.ContainsFunc(page.Records, g.isUnusual) {
			return
		}
		g.Router.SuggestLeader(group, response.Leader)
		g.addPage(listing, page)
		switch maxRecordCount := g.query.Delegation.Query.MaxRecordCount; {
		case g.size > maxResultSize || page.HasMore && len(listing.records) >= maxRecordCount:
			calls.endEarly() // Names are spread evenly, so the other groups have as many.
		case page.HasMore:
			g.requestPage(calls, index, page.Next, witnesses)
		default:
			listing.route = route
		}
	})
}

// isUnusual reports whether the client must list the group itself. Only it can check the chunks of a manifest.
func (g *recordGather) isUnusual(record protocol.Record) bool {
	link, _ := protocol.CutManifestLink(record.Attributes)
	return len(record.Name) == 0 || record.Damage != protocol.CodeOK || link.IsManifest() && g.query.ChecksCopies
}

func (g *recordGather) addPage(listing *groupListing, page *protocol.RecordPage) {
	listing.records = append(listing.records, page.Records...)
	for index := range page.Records {
		g.size += page.Records[index].Msgsize()
	}
	for offset, directory := range page.Directories {
		index, isKnown := g.directoryIndexes[string(directory)]
		if !isKnown {
			index, g.size = len(g.directories), g.size+len(directory)
			g.directoryIndexes[string(directory)], g.directories = index, append(g.directories, directory)
		}
		listing.directories = append(listing.directories, directoryCount{int32(index), int32(page.GetDocumentCount(offset))})
	}
}

// checkCopies omits each group with a copy that its holder does not confirm.
func (g *recordGather) checkCopies(done func()) {
	if !g.query.ChecksCopies {
		done()
		return
	}
	copies, owners, unconfirmedCounts := map[protocol.PeerID][]protocol.CopyRef{}, map[protocol.ObjectID]int{}, make([]int, len(g.listings))
	for index, listing := range g.listings {
		if listing.route != 0 {
			unconfirmedCounts[index] = len(listing.records)
			for _, record := range listing.records {
				copies[record.GetHolder()], owners[record.Label.Object] = append(copies[record.GetHolder()], record.Label.GetRef()), index
			}
		}
	}
	calls := g.newRound()
	for _, holder := range slices.Sorted(maps.Keys(copies)) {
		if !g.mayAsk(holder) {
			continue
		}
		callTarget(calls, holder, &protocol.DelegatedRequest{Delegation: g.query.Delegation, Copies: copies[holder]}, func(absent *protocol.AbsentCopies, err error) {
			for _, ref := range copies[holder] {
				if err == nil && !slices.Contains(absent.Copies, ref) {
					unconfirmedCounts[owners[ref.Object]]--
				}
			}
		})
	}
	calls.awaitEnd(func() {
		for index, count := range unconfirmedCounts {
			if count != 0 {
				g.listings[index].route = 0
			}
		}
		done()
	})
}

func (g *recordGather) buildResult() *protocol.GatheredRecords {
	result, documentCounts := &protocol.GatheredRecords{}, make([]int, len(g.directories))
	page := &result.Page
	for _, listing := range g.listings {
		result.Routes = append(result.Routes, listing.route)
		if listing.route != 0 {
			page.Records = append(page.Records, listing.records...)
			for _, directory := range listing.directories {
				documentCounts[directory.index] += int(directory.documentCount)
			}
		}
	}
	for index, count := range documentCounts {
		if count > 0 {
			page.Directories, page.DocumentCounts = append(page.Directories, g.directories[index]), append(page.DocumentCounts, count)
		}
	}
	result.Contacts = g.Table.Peers.AppendContacts(nil, protocol.ListNamedPeers(page)...)
	return result
}
