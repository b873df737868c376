package client

import (
	"context"
	"slices"
	"sync"

	"custody/internal/protocol"
)

// maxGatheredRecordCount records take about twice the bytes of a handshake with a witness. A group with more is cheaper to ask directly.
const maxGatheredRecordCount = 32

// gatherGroups lets contacts list those of groups for which the client would need a handshake, and returns the groups that remain.
func (s *scan) gatherGroups(ctx context.Context, groups []GroupID, reportFailure func(GroupID, error)) (remaining []GroupID) {
	unconnected := s.client.session.SelectUnconnectedGroups(groups)
	if len(unconnected) < protocol.MinGatherTargetCount {
		return groups
	}
	callContext, cancel := context.WithTimeout(ctx, s.client.options.Timeout)
	defer cancel()
	var mutex sync.Mutex
	var pages []*protocol.RecordPage
	isListed, gatherers := map[GroupID]bool{}, s.client.session.ListGatherers(callContext)
	// Each pass gives the groups of the gatherers that have failed, and those beyond the limit of a request, to the others.
	for len(unconnected) > 0 && len(gatherers) > 0 {
		var workers sync.WaitGroup
		asked, share := gatherers, min((len(unconnected)+len(gatherers)-1)/len(gatherers), protocol.MaxGatherTargetCount)
		assigned := unconnected[:min(len(unconnected), share*len(gatherers))]
		gatherers, unconnected = nil, slices.Clone(unconnected[len(assigned):])
		for index, part := range slices.Collect(slices.Chunk(assigned, share)) {
			workers.Go(func() {
				reply, err := s.askGatherer(callContext, asked[index], part)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					unconnected = append(unconnected, part...)
					return
				}
				pages = append(pages, &reply.Page)
				for offset, group := range part {
					isListed[group] = reply.Routes[offset] != 0
				}
				if slices.ContainsFunc(part, func(group GroupID) bool { return isListed[group] }) {
					gatherers = append(gatherers, asked[index])
				}
			})
		}
		workers.Wait()
	}
	for _, page := range pages {
		// The zero ID of a directory stands for group 0, which at worst is counted as one more incomplete group.
		entries := s.openPage(page, func(id ObjectID, err error) { reportFailure(id.GetGroup(s.client.groupCount), err) })
		if s.options.Stranded {
			continue // Each holder has confirmed its copy.
		}
		if err := s.deliverEntries(ctx, groups[0], entries); err != nil {
			reportFailure(groups[0], err)
		}
	}
	return slices.DeleteFunc(slices.Clone(groups), func(group GroupID) bool { return isListed[group] })
}

func (s *scan) askGatherer(ctx context.Context, gatherer PeerID, groups []GroupID) (*protocol.GatheredRecords, error) {
	delegation := protocol.Delegation{Gatherer: gatherer, Query: s.query}
	delegation.Query.MaxRecordCount = maxGatheredRecordCount
	request := &protocol.GatherRecords{Delegation: s.client.session.SignDelegation(delegation), Groups: groups, ChecksCopies: s.checker != nil}
	reply, err := s.client.session.GatherRecords(ctx, request, func() (*protocol.GatheredRecords, error) {
		return callResponsivePeer[*protocol.GatheredRecords](ctx, s.client, gatherer, ObjectID{}, request)
	})
	if err != nil {
		return nil, err
	}
	// The administrator who revokes a peer knows it before the gatherer does.
	if slices.ContainsFunc(reply.Page.Records, func(record protocol.Record) bool { return s.client.IsPeerRetired(record.GetHolder()) }) && request.ChecksCopies {
		return nil, protocol.NewError(CodeHolderRevoked, "gatherer %s has asked a revoked holder", gatherer)
	}
	return reply, nil
}
