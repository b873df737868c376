package witness

import (
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/ledger/records"
	"custody/internal/core/ledger/stripes"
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
	reply.MayBecomeDecodable = r.mayBecomeReadable(state.GetRecords().FindObject(id), r.findFormerCopyBound())
	for index := range reply.Stripes {
		completeLayout(r.table.Peers, &reply.Stripes[index], func(shard protocol.ObjectID) bool { return shard == id })
	}
	return reply
}

// mayReturn reports whether a copy is undamaged, and on a peer that is not retired.
func (r *reader) mayReturn(shard *records.Object) bool {
	return shard.Damage == protocol.CodeOK && !r.table.Peers.IsRetired(r.leader.GetLedger().GetRecords().GetHolder(shard))
}

func (r *reader) findFormerCopyBound() protocol.FormerCopyBound {
	return protocol.FindFormerCopyBound(r.leader.GetLedger().GetStripes().ListFormerHolders(), r.table.Peers.IsRetired)
}

// mayBecomeReadable reports whether the peers that are not retired have enough other shards of document, or may have its former copy.
func (r *reader) mayBecomeReadable(document *records.Object, bound protocol.FormerCopyBound) bool {
	return bound.MayHaveFormerCopy(document.Label.Version) || r.leader.GetLedger().GetStripes().IsDecodableFrom(document, r.mayReturn)
}

// countAwaitingDocuments sets AwaitingShardsCount in loads. It reads the records only if some copy is damaged or on a retired holder.
func (r *reader) countAwaitingDocuments(loads []protocol.HolderLoad, excluded stripes.Exclusion) {
	table, stored, affected := r.leader.GetLedger().GetStripes(), r.leader.GetLedger().GetRecords(), map[protocol.PeerID]*protocol.HolderLoad{}
	for index, load := range loads {
		if load.DamagedCount > 0 || load.ObjectCount > 0 && r.table.Peers.IsRetired(load.Holder) {
			affected[load.Holder] = &loads[index]
		}
	}
	bound := r.findFormerCopyBound()
	if len(affected) == 0 || table.GetStripeCount() == 0 && bound == 0 {
		return
	}
	isAvailable := func(shard *records.Object) bool {
		return table.GetAvailability(shard) == stripes.Available && !excluded.HasHolder(stored.GetHolder(shard))
	}
	for document := range stored.IterateObjectsOf(func(holder protocol.PeerID) bool { return affected[holder] != nil }) {
		isGone := !document.Label.Object.IsParity() && document.Damage != protocol.CodeUnrecovered && !r.mayReturn(document)
		if isGone && !table.IsDecodableFrom(document, isAvailable) && r.mayBecomeReadable(document, bound) {
			affected[stored.GetHolder(document)].AwaitingShardsCount++
		}
	}
}

func (c leaderContext) getDerivation(encoder protocol.PeerID, transfer protocol.TransferID) protocol.Message {
	// The encoder may have been recruited since its offer, and not know that yet.
	if c.leader.GetGroupConfig().HasPeer(encoder) {
		return protocol.NewError(protocol.CodeIneligible, "encoder %s is a witness of group %d", encoder, c.group)
	}
	state := c.leader.GetLedger()
	jobs, err := state.GetStripes().ListJobs(encoder, transfer)
	for index, job := range jobs {
		completeLayout(c.table.Peers, &jobs[index].Stripe, func(shard protocol.ObjectID) bool {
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
