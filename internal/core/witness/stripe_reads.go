package witness

import (
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// These queries reveal member keys or admit columns, so each runs after a ReadIndex round.

func (r *reader) getStripes(id protocol.ObjectID) protocol.Message {
	if err := ledger.CheckDocumentID(id); err != nil {
		return err
	}
	state := r.leader.GetLedger()
	record, err := state.GetProtectedRecord(id)
	if err != nil {
		return err
	}
	reply := &protocol.ObjectStripes{Record: record, Stripes: state.GetStripes().ListLayouts(id)}
	reply.MayBecomeDecodable = state.GetStripes().IsDecodableFrom(state.GetRecords().FindObject(id), func(shard *records.Object) bool {
		return shard.Damage == protocol.CodeOK && !r.table.Peers.IsRetired(state.GetRecords().GetHolder(shard))
	})
	for index := range reply.Stripes {
		completeLayout(r.table.Peers, &reply.Stripes[index], func(shard protocol.ObjectID) bool { return shard == id })
	}
	return reply
}

func (r *reader) getDerivation(encoder protocol.PeerID, transfer protocol.TransferID) protocol.Message {
	// The encoder may have been recruited since its offer, and not know that yet.
	if r.leader.GetGroupConfig().HasPeer(encoder) {
		return protocol.NewError(protocol.CodeIneligible, "encoder %s is a witness of group %d", encoder, r.group)
	}
	state := r.leader.GetLedger()
	jobs, err := state.GetStripes().ListJobs(encoder, transfer)
	for index, job := range jobs {
		completeLayout(r.table.Peers, &jobs[index].Stripe, func(shard protocol.ObjectID) bool {
			return slices.ContainsFunc(job.Outputs, func(output protocol.Label) bool { return output.Object == shard })
		})
	}
	return selectReply(&protocol.Derivation{History: state.GetTimeline().GetTimelineID(protocol.Position(transfer)), Jobs: jobs}, err)
}

// completeLayout adds what only the directory knows. It marks the absent holders, which the ledger may not have marked yet.
// It omits the shards of a holder that serves no columns, unless the caller computes them and so needs their keys.
func completeLayout(peers *directory.Peers, layout *protocol.StripeLayout, isOutput func(protocol.ObjectID) bool) {
	layout.Shards = slices.DeleteFunc(layout.Shards, func(shard protocol.ShardLocation) bool {
		return lacksColumnSupport(peers, shard.Holder) && !isOutput(shard.Label.Object)
	})
	for index := range layout.Shards {
		if shard := &layout.Shards[index]; peers.IsAbsent(shard.Holder) || peers.IsRetired(shard.Holder) {
			shard.IsUnavailable = true
		}
	}
}

// lacksColumnSupport reports whether the directory shows that holder would close the connection on a ColumnRequest.
func lacksColumnSupport(peers *directory.Peers, holder protocol.PeerID) bool {
	record, isKnown := peers.GetPeer(holder)
	return isKnown && !record.IsExpired() && record.GetSupportedFormat() < protocol.GetRequiredFormat(&protocol.ColumnRequest{})
}

// confirmColumns checks the requester again, because the holder may not have learned of its revocation.
func (r *reader) confirmColumns(holder protocol.PeerID, query *protocol.ConfirmColumns) protocol.Message {
	if count := len(query.Columns); count > protocol.MaxBatchCount {
		return protocol.NewError(protocol.CodeInvalid, "request names %d columns, expected at most %d", count, protocol.MaxBatchCount)
	}
	if denial := r.table.Orders.AuthorizeGroupRequest(query.Requester, &protocol.ColumnRequest{Columns: query.Columns}); denial != nil {
		return denial
	}
	return selectReply(r.leader.GetLedger().ConfirmColumns(holder, query))
}
