package witness

import (
	"custody/internal/core/ledger"
	"custody/internal/core/multiraft"
	"custody/internal/protocol"
)

// answerLocally returns the reply to a query that any witness may answer from its own replica, or nil if the leader must.
func (s *Service) answerLocally(replica *multiraft.Replica, caller protocol.Caller, query protocol.Message) protocol.Message {
	switch query := query.(type) {
	case *protocol.ReadReplica:
		return s.reportObjects(replica, query.Objects)
	case *protocol.Locate:
		if query.NeedsLeader() {
			return nil
		}
		leader := replica.GetLeaderPeer()
		if leader == 0 {
			return &protocol.Location{LacksLeader: true}
		}
		if conflict, isKnown := replica.FindLastConflict(query.Object); leader != s.reactor.Self && (conflict != 0 || !isKnown) {
			return nil
		}
		return s.locateWithHints(getLedger(replica), caller, query.Object)
	default:
		return nil
	}
}

// locateWithHints answers from a state that no majority has confirmed, so the reply must have no key.
func (s *Service) locateWithHints(state *ledger.Ledger, caller protocol.Caller, id protocol.ObjectID) *protocol.Location {
	location, _ := locateObject(state, id)
	_, isMissing := state.GetStripes().FindMissingHolder(location.Holder)
	location.IsHolderAbsent = isMissing || s.table.Peers.IsAbsent(location.Holder) || s.table.Peers.IsRetired(location.Holder)
	// A peer must not learn from one object where the other shards of its stripe are.
	if location.IsStriped && (location.IsHolderAbsent || location.Damage != protocol.CodeOK) && protocol.Authorize(caller, &protocol.GetStripes{Object: id}) == nil {
		location.StripeHints = state.GetStripes().ListLayouts(id)
		for layoutIndex := range location.StripeHints {
			layout := &location.StripeHints[layoutIndex]
			completeLayout(s.table.Peers, layout, func(shard protocol.ObjectID) bool { return shard == id })
			for index := range layout.Shards {
				layout.Shards[index].Key = protocol.MemberKey{}
			}
		}
	}
	return &location
}

func (s *Service) reportObjects(replica *multiraft.Replica, objects []protocol.ObjectID) protocol.Message {
	if len(objects) > protocol.MaxReplicaReadCount {
		return protocol.NewError(protocol.CodeInvalid, "request names %d objects, expected at most %d", len(objects), protocol.MaxReplicaReadCount)
	}
	state := getLedger(replica)
	report := &protocol.ReplicaReport{Replica: replica.GetID(), Applied: state.GetApplied(), Objects: make([]protocol.ObjectReport, len(objects))}
	report.Voters = make([]protocol.ReplicaID, 0, len(state.GetGroupConfig().Members))
	for _, member := range state.GetGroupConfig().Members {
		if !member.IsLearner {
			report.Voters = append(report.Voters, member.Replica)
		}
	}
	for index, id := range objects {
		conflict, isKnown := replica.FindLastConflict(id)
		if !isKnown {
			return protocol.NewError(protocol.CodeNotWitness, "witness %s is catching up with group %d", s.reactor.Self, state.GetGroupConfig().Group)
		}
		// A restored log lacks the change of a known route. The caller may not know that route.
		if known := s.table.Routes.GetGroupConfig(state.GetGroupConfig().Group).Position; known > report.Applied {
			conflict = max(conflict, known)
		}
		location, refusal := locateObject(state, id)
		report.Objects[index] = protocol.ObjectReport{Location: location, LastConflict: conflict}
		if refusal != nil {
			report.Objects[index].Refusal = *refusal
		}
	}
	return report
}

// locateObject returns an empty Location beside any error.
func locateObject(state *ledger.Ledger, id protocol.ObjectID) (protocol.Location, *protocol.Error) {
	if err := ledger.CheckDocumentID(id); err != nil {
		return protocol.Location{}, err
	}
	record, err := state.GetRecord(id)
	isStriped := err == nil && state.GetRecords().FindObject(id).Stripe != 0
	return protocol.Location{Holder: record.GetHolder(), Copy: record.Label.GetRef(), Tag: record.Label.GetTag(), Damage: record.Damage, IsStriped: isStriped}, err
}
