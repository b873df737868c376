package stripes

import (
	"iter"
	"slices"

	"custody/internal/core/ledger/records"
	"custody/internal/protocol"
)

// This file has the only queries that reveal keys.

// buildLayout includes the key of each member that revealsKey accepts. It omits the unrecovered records, which nobody may read or decode.
func (t *Table) buildLayout(s *Stripe, revealsKey func(*records.Object) bool) protocol.StripeLayout {
	layout := protocol.StripeLayout{ID: s.ID, Length: s.Length, ColumnSlots: s.ColumnSlots, CutSlots: s.CutSlots}
	for shard := range t.IterateShards(s) {
		if shard.Damage == protocol.CodeUnrecovered {
			continue
		}
		location := protocol.ShardLocation{Label: shard.Label, Holder: t.records.GetHolder(shard), IsUnavailable: t.GetAvailability(shard) != Available}
		if id := shard.Label.Object; !id.IsParity() && revealsKey(shard) {
			location.Key = s.getColumn(id.GetSlot()).key
		}
		layout.Shards = append(layout.Shards, location)
	}
	return layout
}

// listShards returns the staged versions of a stripe with their keys, for its encoder.
func (g Staging) listShards(s *Stripe) (shards []protocol.ShardLocation) {
	for slot := range s.StagedSlots.IterateSlots() {
		version, _ := g.findColumn(s, slot)
		shards = append(shards, protocol.ShardLocation{Label: version.GetLabel(), Holder: version.GetHolder(), Key: s.getColumn(slot).key})
	}
	return shards
}

// ListLayouts returns the encoded stripes of a recorded document, the newest first, with only that document's keys.
func (t *Table) ListLayouts(id protocol.ObjectID) (layouts []protocol.StripeLayout) {
	document := t.records.FindObject(id)
	for s := range t.IterateStripesOf(document) {
		if s.IsEncoded {
			layouts = append(layouts, t.buildLayout(s, func(member *records.Object) bool { return member == document }))
		}
	}
	return layouts
}

// ListJobs returns the work that remains of a pending derivation of encoder, with all keys of its stripes.
func (t *Table) ListJobs(encoder protocol.PeerID, id protocol.TransferID) (jobs []protocol.DerivationJob, err *protocol.Error) {
	pending, err := t.ledger.Transfers.FindDerivation(encoder, id)
	if err != nil {
		return nil, err
	}
	for index, stripe := range pending.Stripes {
		if pending.Codes[index] != protocol.CodeOK {
			continue
		}
		s := t.FindStripe(stripe)
		if len(jobs) == 0 || jobs[len(jobs)-1].Stripe.ID != stripe {
			layout := t.buildLayout(s, func(*records.Object) bool { return true })
			layout.Shards = append(GetStaging(t).listShards(s), layout.Shards...)
			layout.Fillers = slices.DeleteFunc(t.listColumns(s), func(planned protocol.ColumnPlan) bool { return planned.Version != 0 })
			jobs = append(jobs, protocol.DerivationJob{Stripe: layout})
		}
		job := &jobs[len(jobs)-1]
		job.Outputs = append(job.Outputs, getOutputLabel(pending, index, s))
	}
	return jobs, nil
}

// GrantColumns answers the query of holder. A peer as the requester gets only the stripes of its own pending derivation,
// and a client only those with a member in its scope.
func (t *Table) GrantColumns(holder protocol.PeerID, query *protocol.ConfirmColumns) (*protocol.ColumnGrants, *protocol.Error) {
	isEncoder := query.Requester.Role == protocol.RolePeer
	if isEncoder {
		if _, err := t.ledger.Transfers.FindDerivation(query.Requester.ID, query.Transfer); err != nil {
			return nil, err
		}
	}
	reply := &protocol.ColumnGrants{Grants: make([]protocol.ColumnGrant, len(query.Columns))}
	for index, ref := range query.Columns {
		switch s := t.FindStripe(ref.Stripe); {
		case s == nil:
			reply.Grants[index].Code = protocol.CodeNotFound
		case isEncoder && t.derivations[s.ID] != query.Transfer, !hasMemberInScope(t.IterateShards(s), query.Requester.GetScope()):
			reply.Grants[index].Code = protocol.CodeDenied
		default:
			reply.Grants[index] = t.grantColumn(holder, s, ref.Object, isEncoder)
		}
	}
	return reply, nil
}

func hasMemberInScope(shards iter.Seq[*records.Object], scope protocol.Scope) bool {
	if scope == "" {
		return true
	}
	for shard := range shards {
		if id := shard.Label.Object; !id.IsParity() && scope.HasObject(id) {
			return true
		}
	}
	return false
}

func (t *Table) grantColumn(holder protocol.PeerID, s *Stripe, id protocol.ObjectID, isEncoder bool) protocol.ColumnGrant {
	shard := t.GetMember(s, id.GetSlot())
	if id.IsParity() {
		shard = t.GetRow(s, id.GetSlot())
	}
	var label protocol.Label
	var shardHolder protocol.PeerID
	switch version, isStaged := GetStaging(t).findColumn(s, id.GetSlot()); {
	case isStaged && isEncoder && version.GetLabel().Object == id: // No client may read it.
		label, shardHolder = version.GetLabel(), version.GetHolder()
	case shard == nil || shard.Label.Object != id && !id.IsMemberAlias():
		return protocol.ColumnGrant{Code: protocol.CodeNotFound}
	case shard.Damage != protocol.CodeOK:
		return protocol.ColumnGrant{Code: shard.Damage}
	default:
		label, shardHolder = shard.Label, t.records.GetHolder(shard)
	}
	grant := protocol.ColumnGrant{Holder: shardHolder, Copy: label.GetRef(), StripeLength: s.Length}
	if !id.IsParity() {
		grant.StripeLength *= int64(s.GetPieceCount())
	}
	if !id.IsParity() && grant.Holder == holder {
		grant.Key = s.getColumn(id.GetSlot()).key
	}
	return grant
}
