package witness

import (
	"custody/internal/core/directory"
	"custody/internal/core/ledger"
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
	for _, layout := range reply.Stripes {
		markAbsentHolders(r.table.Peers, layout.Shards)
	}
	return reply
}

func (r *reader) getDerivation(encoder protocol.PeerID, transfer protocol.TransferID) protocol.Message {
	state := r.leader.GetLedger()
	jobs, err := state.GetStripes().ListJobs(encoder, transfer)
	for _, job := range jobs {
		markAbsentHolders(r.table.Peers, job.Stripe.Shards)
	}
	return selectReply(&protocol.Derivation{History: state.GetTimeline().GetTimelineID(protocol.Position(transfer)), Jobs: jobs}, err)
}

// markAbsentHolders adds what the directory knows before the ledger has marked those holders.
func markAbsentHolders(peers *directory.Peers, shards []protocol.ShardLocation) {
	for index := range shards {
		if shard := &shards[index]; peers.IsAbsent(shard.Holder) || peers.IsRetired(shard.Holder) {
			shard.IsUnavailable = true
		}
	}
}

// confirmColumns checks the requester again, because the holder may not have learned of its revocation.
func (r *reader) confirmColumns(holder protocol.PeerID, query *protocol.ConfirmColumns) protocol.Message {
	if count := len(query.Columns); count > protocol.MaxBatchCount {
		return protocol.NewError(protocol.CodeInvalid, "request names %d columns, expected at most %d", count, protocol.MaxBatchCount)
	}
	if denial := r.table.Orders.AuthorizeGroupRequest(query.Requester, &protocol.ColumnRequest{}); denial != nil {
		return denial
	}
	return selectReply(r.leader.GetLedger().ConfirmColumns(holder, query))
}
